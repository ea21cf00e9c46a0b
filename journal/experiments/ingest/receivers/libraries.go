package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"flowdedup/internal/bufferpool"
	"flowdedup/internal/ingest"
	"flowdedup/internal/otlp"
	"flowdedup/internal/summary"
)

var (
	scanner otlp.Scanner
	batches = sync.Pool{New: func() any { return new(summary.Batch) }}
)

func (a *appender) saveRequest(ctx context.Context, request []byte) (arrivalHeader string, err error) {
	batch := batches.Get().(*summary.Batch)
	defer batches.Put(batch)
	if _, err := scanner.Scan(request, a.rules, batch); err != nil {
		return "", err
	}
	arrival, err := a.Append(ctx, otlp.None, request, batch)
	return strconv.FormatInt(int64(arrival), 10), err
}

type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(any) (mem.BufferSlice, error) { return nil, nil }

func (rawCodec) Unmarshal(data mem.BufferSlice, target any) error {
	request := target.(*[]byte)
	*request = bufferpool.Get(data.Len())
	data.CopyTo(*request)
	return nil
}

func serveWithGRPCGo(listener net.Listener, appender *appender) error {
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.NumStreamWorkers(64),
		grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(64<<20))
	handle := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request []byte
		if err := decode(&request); err != nil {
			return nil, err
		}
		defer bufferpool.Put(request)
		arrival, err := appender.saveRequest(ctx, request)
		if err != nil {
			return nil, err
		}
		return struct{}{}, grpc.SetHeader(ctx, metadata.Pairs(ingest.ArrivalHeader, arrival))
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "opentelemetry.proto.collector.trace.v1.TraceService",
		Methods:     []grpc.MethodDesc{{MethodName: "Export", Handler: handle}},
	}, nil)
	return server.Serve(listener)
}

func serveWithNetHTTP(listener net.Listener, appender *appender) error {
	server := &http.Server{
		Protocols: new(http.Protocols),
		HTTP2:     &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 20, MaxReceiveBufferPerConnection: 4<<20 - 1},
	}
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var prefix [5]byte
		if _, err := io.ReadFull(request.Body, prefix[:]); err != nil {
			return
		}
		message := bufferpool.Get(min(int(binary.BigEndian.Uint32(prefix[1:])), otlp.MaxRequestSize))
		defer bufferpool.Put(message)
		if _, err := io.ReadFull(request.Body, message); err != nil {
			return
		}
		if arrival, err := appender.saveRequest(request.Context(), message); err == nil {
			writer.Header().Set("Content-Type", "application/grpc")
			writer.Header().Set(ingest.ArrivalHeader, arrival)
			_, _ = writer.Write(make([]byte, len(prefix)))
			writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
		}
	})
	return server.Serve(listener)
}
