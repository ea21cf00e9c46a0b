// Package rejected remembers the traces of which service limits have rejected spans, in Bloom filters on the node that
// did. A shard's leader asks all nodes, so that it marks only those records as possibly partial.
package rejected

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bloom"
	"flowdedup/internal/platform/model"
)

const (
	// A node has up to maxFilterCount filters, each for a window plus minFilterPeriod or until it is full. While storing
	// is too far behind for that, the newest one fills up, and its false positives mark more traces.
	maxFilterCount  = 8
	minFilterPeriod = 10 * time.Second
	// filterKeySize is the bytes that bloom.NewFilter takes for each key.
	filterKeySize = 2
	maxFilterSize = 16 << 20

	rejectionsTimeout       = 2 * time.Second
	maxConcurrentRejections = 32
)

var rejectionsMethod = transport.Method[rejectionsRequest, rejectionsResponse]{Name: "materialize.Rejections"}

type rejectionsRequest struct{ Traces []model.TraceKey }

type rejectionsResponse struct {
	Process model.Process
	// Indexes lists the traces of which Process may have rejected a span.
	Indexes []int
}

// rejectionFilter has the IDs of the traces with spans that were rejected in times.
type rejectionFilter struct {
	bloom.Filter
	times    model.TimeRange
	keyCount int
}

// needsSuccessor reports whether further IDs belong in a new filter. A filter is kept for about two windows after its
// last ID. A full one lasts its share of that time, so that a flood does not leave all further IDs to the last filter.
func (f *rejectionFilter) needsSuccessor(now model.Time, window time.Duration) bool {
	if f.keyCount >= len(f.Filter)/filterKeySize {
		return now.Sub(f.times.From) >= (2*window+minFilterPeriod)/(maxFilterCount-1)
	}
	return now.Sub(f.times.From) > window+minFilterPeriod
}

// Config configures a Tracker.
type Config struct {
	Metadata state.View
	// Budget bounds the bytes of the filters.
	Budget int64
	// Transport may be nil if no service is limited.
	Transport *transport.Transport
	Process   model.Process
}

// Tracker remembers what this node has rejected, until the traces are stored.
type Tracker struct {
	config  Config
	mutex   sync.Mutex
	filters []rejectionFilter
}

// NewTracker registers the peer method.
func NewTracker(config Config) *Tracker {
	r := &Tracker{config: config}
	if config.Transport != nil {
		rejectionsMethod.Handle(config.Transport, r.handleRejections)
	}
	return r
}

// releaseFilters requires mutex.
func (r *Tracker) releaseFilters(state *state.State) {
	r.filters = slices.DeleteFunc(r.filters, func(filter rejectionFilter) bool {
		return state.GetNearRange(filter.times).To < state.Cursor
	})
}

// RecordTraces must precede the answer that rejects spans of the traces with ids.
func (r *Tracker) RecordTraces(ids []model.TraceID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.config.Metadata.GetState()
	r.releaseFilters(state)
	now, count := r.config.Metadata.GetTime(), len(r.filters)
	if count == 0 || count < maxFilterCount && r.filters[count-1].needsSuccessor(now, state.Settings.Window) {
		keyCount := int(min(r.config.Budget/maxFilterCount, maxFilterSize) / filterKeySize)
		r.filters = append(r.filters, rejectionFilter{Filter: bloom.NewFilter(keyCount), times: model.TimeRange{From: now}})
	}
	newest := &r.filters[len(r.filters)-1]
	newest.times.To, newest.keyCount = now+1, newest.keyCount+len(ids)
	for index := range ids {
		newest.AddHash(xxh3.Hash(ids[index][:]))
	}
}

func (r *Tracker) handleRejections(_ context.Context, request *rejectionsRequest) (*rejectionsResponse, error) {
	state := r.config.Metadata.GetState()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseFilters(state)
	response := &rejectionsResponse{Process: r.config.Process}
	for index, trace := range request.Traces {
		hash, near := xxh3.Hash(trace.ID[:]), state.GetNearRange(model.TimeRange{From: trace.Start, To: trace.Start + 1})
		if slices.ContainsFunc(r.filters, func(filter rejectionFilter) bool {
			return filter.times.Overlaps(near) && filter.MayContain(hash)
		}) {
			response.Indexes = append(response.Indexes, index)
		}
	}
	return response, nil
}

// FindIntact returns those of traces of which no live member of state has rejected a span. It returns none if a member
// does not answer.
func (r *Tracker) FindIntact(
	ctx context.Context, state *state.State, traces []model.TraceKey,
) map[model.TraceKey]bool {
	var mutex sync.Mutex
	intact := make(map[model.TraceKey]bool, len(traces))
	for _, trace := range traces {
		intact[trace] = true
	}
	ctx, cancel := context.WithTimeout(ctx, rejectionsTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentRejections)
	for _, member := range state.Members {
		if member.IsDown || len(traces) == 0 {
			continue
		}
		calls.Go(func() error {
			response, err := rejectionsMethod.Call(ctx, r.config.Transport, member.GetPeer(), &rejectionsRequest{traces})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil || response.Process != member.Process {
				clear(intact)
				return nil
			}
			for _, index := range response.Indexes {
				delete(intact, traces[index])
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return intact
}
