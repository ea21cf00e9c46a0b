package query

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// ErrNotJoined is the error of a route that needs Clients before SetClients.
var ErrNotJoined = errors.New("this node has not joined the cluster")

// Request is the state of one read request. Its methods run on the request's goroutine.
type Request struct {
	*Clients
	RequestMemory
	Metadata   Metadata
	Gate       *priority.Gate
	Parameters *Parameters
	// State includes every change that was committed before the request began.
	State   *state.State
	Decoder shape.Decoder
	handler *Handler
	// timer cancels the request after readTimeout without progress.
	timer *time.Timer
}

// ReadRouter adds the read routes of one package to Handler. Reader is that package's state of a request.
type ReadRouter[Reader any] struct {
	Handler   *Handler
	NewReader func(Request) *Reader
	// HasPlainErrors makes the body of an error text instead of JSON.
	HasPlainErrors bool
}

// HandleStream adds a route whose body stream writes.
func (r ReadRouter[Reader]) HandleStream(pattern string, stream func(*Reader, context.Context, *ResponseStream) error) {
	r.handleRoute(pattern, r.adaptStream(stream))
}

// HandleJSON adds a route whose body is the result of get in JSON.
func (r ReadRouter[Reader]) HandleJSON(pattern string, get func(*Reader, context.Context) (any, error)) {
	r.handleRoute(pattern, r.adaptGetter(get))
}

// HandleSharedJSON is HandleJSON for a costly result that depends only on the URL. Concurrent requests may share it.
func (r ReadRouter[Reader]) HandleSharedJSON(pattern string, get func(*Reader, context.Context) (any, error)) {
	r.handleRoute(pattern, r.Handler.sharedRuns.shareRoute(r.adaptGetter(get)))
}

func (r ReadRouter[Reader]) handleRoute(pattern string, serve Route) {
	r.Handler.HandleRoute(pattern, func(request *http.Request, output *ResponseStream) error {
		output.hasPlainErrors = r.HasPlainErrors
		return serve(request, output)
	})
}

func (r ReadRouter[Reader]) adaptStream(stream func(*Reader, context.Context, *ResponseStream) error) Route {
	return r.Handler.adaptStreamer(func(ctx context.Context, request Request, output *ResponseStream) error {
		return stream(r.NewReader(request), ctx, output)
	})
}

func (r ReadRouter[Reader]) adaptGetter(get func(*Reader, context.Context) (any, error)) Route {
	return r.adaptStream(func(reader *Reader, ctx context.Context, output *ResponseStream) error {
		response, err := get(reader, ctx)
		if err != nil {
			return err
		}
		return output.AppendJSON(response)
	})
}

func (h *Handler) adaptStreamer(stream func(context.Context, Request, *ResponseStream) error) Route {
	return func(request *http.Request, output *ResponseStream) error {
		clients := h.clients.Load()
		if clients == nil {
			return ErrNotJoined
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		output.readTimer = time.AfterFunc(readTimeout, func() {
			if !output.isWriting.Load() {
				cancel()
			}
		})
		defer output.readTimer.Stop()
		ctx = registry.WithProgress(ctx, func() { output.readTimer.Reset(readTimeout) })
		account := h.config.Budget.Requests.OpenAccount()
		defer account.Close()
		ctx, output.account = readbudget.WithAccount(ctx, account), account
		// The node's own copy can be of any age after a pause or a partition.
		state, err := h.config.Metadata.FetchState(ctx)
		if err == nil {
			output.readTimer.Reset(readTimeout)
			err = stream(ctx, Request{
				Clients: clients, RequestMemory: RequestMemory{account: account}, Metadata: h.config.Metadata,
				Gate: h.config.Gate, Parameters: newParameters(request), State: state, handler: h, timer: output.readTimer,
			}, output)
		}
		if err != nil && ctx.Err() != nil && request.Context().Err() == nil {
			return fmt.Errorf("no answer within %s: %w", readTimeout, err)
		}
		return err
	}
}

// RunRequest calls read with a Request for the node's own work. It has no Parameters, and the node's copy of the state.
func (h *Handler) RunRequest(ctx context.Context, read func(context.Context, *Request) error) error {
	clients := h.clients.Load()
	if clients == nil {
		return ErrNotJoined
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(readTimeout, cancel)
	defer timer.Stop()
	account := h.config.Budget.Requests.OpenAccount()
	defer account.Close()
	r := &Request{
		Clients: clients, RequestMemory: RequestMemory{account: account}, Metadata: h.config.Metadata,
		Gate: h.config.Gate, State: h.config.Metadata.GetState(), handler: h, timer: timer,
	}
	return read(registry.WithProgress(readbudget.WithAccount(ctx, account), r.RecordProgress), r)
}

// GetTime allows for a clock that has stood still, as that of a suspended machine does until its next heartbeat.
func (r *Request) GetTime() model.Time { return max(r.Metadata.GetTime(), r.State.Time) }

// Fork returns a copy of r for another goroutine, with a decoder of its own and no reserved memory.
func (r *Request) Fork() Request {
	forked := *r
	forked.RequestMemory, forked.Decoder = RequestMemory{account: r.account}, shape.Decoder{}
	return forked
}

// GetErasures returns the erasures, for a read of spans from outside the shards.
func (r *Request) GetErasures() *erasure.Set { return r.handler.erasures.GetSet(r.State.Erasures, 0) }

// RecordProgress restarts the request's timeout.
func (r *Request) RecordProgress() { r.timer.Reset(readTimeout) }

// RunUnqueuedRead calls read, which asks every shard for little and so does not wait for the read budget.
func (r *Request) RunUnqueuedRead(ctx context.Context, read func() error) error {
	if err := r.handler.unqueuedSlots.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("this node is at its limit of %d concurrent lookups: %w", maxUnqueuedReads, err)
	}
	defer r.handler.unqueuedSlots.Release(1)
	defer r.RecordProgress()
	r.Gate.YieldToRequests()
	return read()
}

// RunOnShards calls run for all shards concurrently and returns the first error.
func (r *Request) RunOnShards(ctx context.Context, run func(context.Context, model.Shard) error) error {
	return r.RunUnqueuedRead(ctx, func() error { return r.Registry.RunOnShards(ctx, run) })
}

// FindTrace returns the memberships of the stored windows of ids.
func (r *Request) FindTrace(ctx context.Context, ids ...model.TraceID) (memberships []registry.Membership, err error) {
	err = r.RunUnqueuedRead(ctx, func() error {
		memberships, err = r.Registry.FindTrace(ctx, ids...)
		return err
	})
	return memberships, err
}
