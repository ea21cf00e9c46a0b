package query

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

var errNotJoined = errors.New("this node has not joined the cluster")

// reader is the state of one read request. Its methods run on the request's goroutine.
type reader struct {
	*Clients
	requestMemory
	handler    *Handler
	parameters *parameters
	state      *metadata.State
	// timer cancels the request after readTimeout without progress.
	timer    *time.Timer
	decoder  shape.Decoder
	newFlows *newFlowCache
}

func (h *Handler) adaptStreamer(stream func(*reader, context.Context, *responseStream) error) route {
	return func(request *http.Request, output *responseStream) error {
		clients := h.clients.Load()
		if clients == nil {
			return errNotJoined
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
			err = stream(&reader{
				Clients: clients, requestMemory: requestMemory{account: account}, handler: h,
				parameters: newParameters(request), state: state, timer: output.readTimer,
				newFlows: &newFlowCache{shards: map[newFlowKey]*newFlowSet{}},
			}, ctx, output)
		}
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("no answer within %s: %w", readTimeout, err)
		}
		return err
	}
}

func (h *Handler) adaptGetter(get func(*reader, context.Context) (any, error)) route {
	return h.adaptStreamer(func(r *reader, ctx context.Context, output *responseStream) error {
		response, err := get(r, ctx)
		if err != nil {
			return err
		}
		return output.appendJSON(response)
	})
}

// getTime allows for a clock that has stood still, as that of a suspended machine does until its next heartbeat.
func (r *reader) getTime() model.Time { return max(r.handler.config.Metadata.GetTime(), r.state.Time) }

func (r *reader) recordProgress() { r.timer.Reset(readTimeout) }

// runUnqueuedRead calls read, which asks every shard for little and so does not wait for the read budget.
func (r *reader) runUnqueuedRead(ctx context.Context, read func() error) error {
	if err := r.handler.unqueuedSlots.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("this node is at its limit of %d concurrent lookups: %w", maxUnqueuedReads, err)
	}
	defer r.handler.unqueuedSlots.Release(1)
	defer r.recordProgress()
	r.handler.config.Gate.YieldToRequests()
	return read()
}

// runOnShards calls run for all shards concurrently and returns the first error.
func (r *reader) runOnShards(ctx context.Context, run func(context.Context, model.Shard) error) error {
	return r.runUnqueuedRead(ctx, func() error { return r.Registry.RunOnShards(ctx, run) })
}

func (r *reader) findTrace(ctx context.Context, ids ...model.TraceID) (memberships []registry.Membership, err error) {
	err = r.runUnqueuedRead(ctx, func() error {
		memberships, err = r.Registry.FindTrace(ctx, ids...)
		return err
	})
	return memberships, err
}
