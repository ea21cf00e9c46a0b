package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// maxDiscardedSize bounds what is read of a failed request's body before its connection is closed.
const maxDiscardedSize = 256 << 20

// inputState is the part of the input that comes next.
type inputState uint8

const (
	atHead inputState = iota
	// inData is for a body of a known size, and for the content of a chunk.
	inData
	atChunkSize
	atChunkEnd
	atTrailers
	// afterBody lasts until the response is sent.
	afterBody
	// afterEnd discards all input.
	afterEnd
)

// exchange is one request and its response. It implements Caller.
type exchange struct {
	connection *connection
	// call is nil after the request has failed or was dispatched.
	call                       Call
	isWaiting, hasResponse     bool
	missingSize, discardedSize int64
}

// readInput consumes input, and keeps what must wait for admission or for the previous response.
func (c *connection) readInput(input []byte) {
	for hasMore := true; hasMore && !c.isHoldingInput(); {
		var err error
		hasMore, err = c.readPart(&input)
		if err != nil {
			c.failFraming(err)
		}
	}
	if len(input) > 0 && c.state != afterEnd {
		c.held = append(c.held, input...)
	}
}

func (c *connection) isHoldingInput() bool {
	return c.state == afterBody || c.state != afterEnd && c.current != nil && c.current.isWaiting
}

// readPart returns false if the next part needs more input.
func (c *connection) readPart(input *[]byte) (hasMore bool, err error) {
	switch {
	case c.state == afterEnd:
		return false, nil
	case c.state == inData:
		return c.readData(input)
	case c.state == atHead && c.lines.partial == nil:
		*input = bytes.TrimLeft(*input, "\r\n")
		if len(*input) > 0 && !httpguts.IsTokenRune(rune((*input)[0])) {
			return false, errors.New("this port serves HTTP/1.1, and the input is not a request")
		}
	}
	lines, err := c.lines.takeLines(input, c.state == atHead)
	switch {
	case lines == nil:
		return false, err
	case c.state == atHead:
		err = c.beginRequest(lines)
	case c.state == atChunkSize:
		err = c.beginChunk(lines)
	case c.state == atTrailers && string(lines) == "\r\n":
		c.endBody()
	case c.state == atTrailers:
		err = checkTrailer(lines)
	case string(lines) == "\r\n":
		c.state = atChunkSize
	default:
		err = errors.New("a chunk of the request body does not end with CRLF")
	}
	return true, err
}

func (c *connection) beginRequest(text []byte) (err error) {
	if !c.head.matchText(text) {
		c.head, err = parseHead(text)
		if err != nil {
			return err
		}
		if c.head.route == nil && c.config.Route != nil {
			c.head.route = c.config.Route(c.head.request)
		}
	}
	current := &exchange{connection: c, missingSize: max(c.head.bodySize, 0)}
	c.current, c.state, c.deadline = current, inData, time.Now().Add(c.config.TransferTimeout)
	c.isLastRequest = c.isLastRequest || c.head.closesConnection
	if c.head.bodySize < 0 {
		c.state = atChunkSize
	}
	if c.head.route != nil {
		current.call = &routedCall{handler: c.head.route, request: c.head.request, caller: current}
	} else {
		current.call, err = c.handler.StartCall(c.head.request, c.head.bodySize, current)
	}
	c.continueCall(err)
	return nil
}

// continueCall follows Handler.StartCall and Call.Resume, and takes their error.
func (c *connection) continueCall(err error) {
	c.current.isWaiting = err == nil && c.current.call.IsWaiting()
	switch {
	case err != nil:
		c.isLastRequest = c.isLastRequest || c.head.expectsContinue // The client may or may not send the body.
		c.failCall(err)
	case c.head.expectsContinue && !c.current.isWaiting:
		c.socket.Send([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
}

func (c *connection) beginChunk(line []byte) error {
	content, hasCRLF := bytes.CutSuffix(line, []byte("\r\n"))
	digits, _, _ := bytes.Cut(content, []byte{';'})
	size, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, 63)
	if err != nil || !hasCRLF || bytes.IndexByte(content, '\r') >= 0 {
		return fmt.Errorf("the request body has the invalid chunk size %.20q", line)
	}
	c.state, c.current.missingSize = inData, int64(size)
	if size == 0 {
		c.state = atTrailers
	}
	return nil
}

// checkTrailer accepts only a line that a proxy cannot take for the end of the request, or for the start of the next.
func checkTrailer(line []byte) error {
	content, hasCRLF := strings.CutSuffix(string(line), "\r\n")
	name, value, hasColon := strings.Cut(content, ":")
	if !hasCRLF || !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return fmt.Errorf("the request body has the invalid trailer %.20q", line)
	}
	return nil
}

func (c *connection) readData(input *[]byte) (hasEnded bool, err error) {
	current := c.current
	data := (*input)[:min(int64(len(*input)), current.missingSize)]
	*input, current.missingSize = (*input)[len(data):], current.missingSize-int64(len(data))
	if current.call == nil {
		current.discardedSize += int64(len(data))
	} else if len(data) > 0 {
		if err := current.call.AppendData(data); err != nil {
			c.failCall(err)
		}
	}
	switch {
	case current.discardedSize > maxDiscardedSize:
		return false, io.ErrUnexpectedEOF
	case current.missingSize > 0:
		return false, nil
	case c.head.bodySize < 0:
		c.state = atChunkEnd
	default:
		c.endBody()
	}
	return true, nil
}

func (c *connection) endBody() {
	current := c.current
	if current.hasResponse {
		c.endExchange()
		return
	}
	call := current.call
	c.state, c.deadline, current.call = afterBody, time.Time{}, nil
	c.calls.Add(1)
	call.EndBody()
}

// failCall answers the current request, whose remaining body is then discarded.
func (c *connection) failCall(cause error) {
	call := c.current.call
	c.current.call, c.current.isWaiting = nil, false
	c.writeResponse(call.Fail(cause))
}

// failFraming ends a connection whose next request cannot be located.
func (c *connection) failFraming(cause error) {
	c.isLastRequest = true
	switch {
	case c.current == nil:
		status := http.StatusBadRequest
		if errors.Is(cause, errHeadTooLarge) {
			status = http.StatusRequestHeaderFieldsTooLarge
		}
		c.current, c.head = new(exchange), head{}
		c.writeResponse(Response{Status: status, ContentType: "text/plain", Body: []byte(cause.Error() + "\n")})
	case c.current.call != nil:
		c.failCall(cause)
	}
	c.current, c.state, c.deadline = nil, afterEnd, time.Now().Add(lingerTimeout)
}

// IsAbandoned asks the socket too, because its end may not have been read yet.
func (e *exchange) IsAbandoned() bool {
	c := e.connection
	return c.hasInputEnded.Load() || c.monitored != nil && c.monitored.IsClosedByPeer()
}

// EndWait implements Caller.
func (e *exchange) EndWait(refusal error) {
	c := e.connection
	c.calls.Go(func() {
		c.mutex.Lock()
		defer c.settleAndUnlock()
		if e.call != nil {
			c.continueCall(e.call.Resume(refusal))
			c.readHeldInput()
		}
	})
}

// SendResponse implements Caller.
func (e *exchange) SendResponse(response Response) {
	c := e.connection
	defer c.calls.Done()
	c.mutex.Lock()
	defer c.settleAndUnlock()
	c.writeResponse(response)
	c.endExchange()
	c.readHeldInput()
}

func (c *connection) readHeldInput() {
	held := c.held
	c.held = nil
	c.readInput(held)
}
