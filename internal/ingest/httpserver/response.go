package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http2/hpack"

	"flowdedup/internal/platform/bufferpool"
)

// Response is a complete response. The server adds Content-Length, Date and Connection.
type Response struct {
	Status      int
	ContentType string
	// Headers must have valid names and values.
	Headers          []hpack.HeaderField
	Body             []byte
	ClosesConnection bool
}

// writeResponse answers the current request in one write.
func (c *connection) writeResponse(response Response) {
	const usualHeadSize = 512
	c.current.hasResponse, c.isLastRequest = true, c.isLastRequest || response.ClosesConnection
	output := bufferpool.Get(usualHeadSize + len(response.Body))[:0]
	output = append(output, "HTTP/1.1 "...)
	output = append(strconv.AppendInt(output, int64(response.Status), 10), ' ')
	output = append(output, http.StatusText(response.Status)...)
	output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), int64(len(response.Body)), 10)
	output = time.Now().UTC().AppendFormat(append(output, "\r\nDate: "...), http.TimeFormat)
	if response.ContentType != "" {
		output = append(append(output, "\r\nContent-Type: "...), response.ContentType...)
	}
	for _, field := range response.Headers {
		output = append(append(append(append(output, "\r\n"...), field.Name...), ": "...), field.Value...)
	}
	if c.isLastRequest {
		output = append(output, "\r\nConnection: close"...)
	}
	output = append(output, "\r\n\r\n"...)
	if !c.head.isHEAD {
		output = append(output, response.Body...)
	}
	c.socket.Send(output)
	bufferpool.Put(output)
}

// routedCall runs a result of Config.Route on its own goroutine. It implements Call and http.ResponseWriter.
type routedCall struct {
	bytes.Buffer
	handler http.Handler
	request *http.Request
	caller  Caller
	header  http.Header
	status  int
}

func (*routedCall) IsWaiting() bool          { return false }
func (*routedCall) Resume(error) error       { return nil }
func (*routedCall) AppendData([]byte) error  { return nil }
func (*routedCall) Fail(error) Response      { return Response{Status: http.StatusBadRequest} }
func (c *routedCall) Header() http.Header    { return c.header }
func (c *routedCall) WriteHeader(status int) { c.status = cmp.Or(c.status, status) }

func (c *routedCall) EndBody() {
	go func() {
		c.header = http.Header{}
		c.handler.ServeHTTP(c, c.request.Clone(context.Background()))
		response := Response{Status: cmp.Or(c.status, http.StatusOK), Body: c.Bytes()}
		c.header.Del("Content-Length")
		for name, values := range c.header {
			for _, value := range values {
				response.Headers = append(response.Headers, hpack.HeaderField{Name: name, Value: value})
			}
		}
		c.caller.SendResponse(response)
	}()
}
