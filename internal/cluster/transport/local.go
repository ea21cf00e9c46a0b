package transport

import (
	"context"
	"fmt"
	"sync"

	"flowdedup/internal/platform/bufferpool"
)

// localCall is a call of the transport's own node. responses has room for the response.
type localCall struct {
	// handlerContext is Transport.lifetime or derived from it.
	handlerContext context.Context
	request        *frame
	responses      chan *frame
}

// SetOwnAddress makes the calls to address on BulkLane bypass the network. In a cluster of three, those
// are a third of the reads. It must precede the first call.
func (t *Transport) SetOwnAddress(address string) { t.ownAddress = address }

type localCallKey struct{}

// IsLocalCall reports whether ctx is that of a handler whose response does not cross the network.
func IsLocalCall(ctx context.Context) bool { return ctx.Value(localCallKey{}) != nil }

// callLocally returns when ctx ends, even if the handler is blocked on a disk.
func (t *Transport) callLocally(ctx context.Context, request *frame) (*frame, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// The caller may reuse its parts while the handler still runs.
	var data []byte
	for _, part := range request.attachment.Parts {
		data = bufferpool.Append(data, part)
	}
	request.attachment = Attachment{Data: data}
	request.setTimeout(ctx)
	call := localCall{handlerContext: t.lifetime, request: request, responses: make(chan *frame, 1)}
	if request.isCancellable {
		var cancel context.CancelFunc
		call.handlerContext, cancel = context.WithCancel(t.lifetime)
		defer cancel()
	}
	select {
	case t.localCalls <- call:
	case <-t.lifetime.Done():
		return nil, fmt.Errorf("%w: %w", ErrNotSent, t.lifetime.Err())
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case response := <-call.responses:
		return response, response.getError()
	case <-t.lifetime.Done():
		return nil, t.lifetime.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serveLocalCalls returns after Close, once its handlers have returned.
func (t *Transport) serveLocalCalls() {
	var calls sync.WaitGroup
	defer calls.Wait()
	slots := make(chan struct{}, maxCallsPerConnection)
	for {
		select {
		case call := <-t.localCalls:
			slots <- struct{}{}
			calls.Add(1)
			t.startTask(func() {
				defer calls.Done()
				response := t.answerRequest(context.WithValue(call.handlerContext, localCallKey{}, true), call.request)
				response.attachment = Attachment{Data: joinParts(response.attachment.Parts)}
				call.responses <- response
				<-slots
			})
		case <-t.lifetime.Done():
			return
		}
	}
}

// joinParts concatenates the parts of a response and takes over their memory.
func joinParts(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size == 0 {
		return nil
	} else if len(parts) == 1 {
		return parts[0]
	}
	data := bufferpool.Get(size)[:0]
	for _, part := range parts {
		data = append(data, part...)
		bufferpool.Put(part)
	}
	return data
}
