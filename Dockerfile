FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-w -o /flowdedup ./cmd/flowdedup && mkdir /empty

FROM scratch
# The public authorities verify an export backend.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /flowdedup /usr/local/bin/flowdedup
COPY --from=build --chown=65532:65532 /empty /var/lib/flowdedup
USER 65532:65532
VOLUME /var/lib/flowdedup
EXPOSE 4317 4318 4380 4383
ENTRYPOINT ["/usr/local/bin/flowdedup"]
CMD ["serve", "--data-dir=/var/lib/flowdedup/data"]
