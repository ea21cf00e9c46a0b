package assembly

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

const (
	maxRequestQueries = 4096
	lookupTimeout     = 15 * time.Second
	retryDelay        = 200 * time.Millisecond
	// targetPageSize bounds one round of VisitLinkTargets to 16 MiB at 256 partitions.
	targetPageSize = 4096
)

// Client looks traces and links up at the owners of their partitions. It is safe for concurrent use.
//
// Every method retries until each owner has assembled the requested range, so an empty result is
// final. A method fails only with the error of its context or with ErrReleased.
type Client struct {
	view      state.View
	transport *transport.Transport
}

// NewClient returns a client that finds partition owners through view.
func NewClient(view state.View, peers *transport.Transport) *Client {
	return &Client{view: view, transport: peers}
}

// LookupWindows returns, for each of ids, its windows that opened in starts, in ascending order.
// It blocks until every window that opened before starts.To has closed.
func (c *Client) LookupWindows(ctx context.Context, ids []model.TraceID, starts model.TimeRange) ([][]Window, error) {
	settings := &c.view.GetState().Settings
	decode := func(data []byte, _ *Continuation) ([]Window, error) { return decodeWindows(settings, data) }
	return runLookup(ctx, c, windowsMethod, lookupRequest[model.TraceID]{Range: starts, Queries: ids},
		model.TraceID.GetPartition, decode)
}

// ListIncomingLinks returns, for each of queries, at most pageSize links that arrived in arrivals.
// It blocks until every span that arrived before arrivals.To has been read.
func (c *Client) ListIncomingLinks(
	ctx context.Context, queries []LinkQuery, arrivals model.TimeRange, pageSize int,
) ([]LinkPage, error) {
	request := lookupRequest[LinkQuery]{Range: arrivals, PageSize: pageSize, Queries: queries}
	return runLookup(ctx, c, incomingMethod, request, LinkQuery.getPartition, decodeLinkPage)
}

// VisitLinkTargets passes to visit, in batches, those link targets of the windows that opened in starts which satisfy
// isSelected. A target may be repeated. Calls of isSelected are concurrent with each other, but none is with a call of
// visit. An error of visit ends the lookup.
// It blocks until every window that opened before starts.To has closed.
func (c *Client) VisitLinkTargets(
	ctx context.Context, starts model.TimeRange, isSelected func(model.TraceID) bool,
	visit func(targets []model.TraceID) error,
) error {
	decode := func(data []byte, next *Continuation) (targetPage, error) {
		return targetPage{targets: appendTraceIDs(nil, data, isSelected), next: next}, nil
	}
	request := lookupRequest[targetQuery]{Range: starts, PageSize: targetPageSize, Queries: c.listPartitionQueries()}
	for len(request.Queries) > 0 {
		pages, err := runLookup(ctx, c, targetsMethod, request, targetQuery.getPartition, decode)
		if err != nil {
			return err
		}
		var targets []model.TraceID
		var unfinished []targetQuery
		for index, page := range pages {
			targets = append(targets, page.targets...)
			if page.next != nil {
				unfinished = append(unfinished, targetQuery{Partition: request.Queries[index].Partition, Next: *page.next})
			}
		}
		if len(targets) > 0 {
			if err := visit(targets); err != nil {
				return err
			}
		}
		request.Queries = unfinished
	}
	return nil
}

// SampleLinks returns the target and the source, alternately, of the links that arrived in arrivals. Each partition
// contributes at most its share of limit. It blocks like ListIncomingLinks.
func (c *Client) SampleLinks(ctx context.Context, arrivals model.TimeRange, limit int) ([]model.TraceID, error) {
	queries := c.listPartitionQueries()
	request := lookupRequest[targetQuery]{Range: arrivals, PageSize: limit / len(queries), Queries: queries}
	pages, err := runLookup(ctx, c, sampleMethod, request, targetQuery.getPartition, decodeTraceIDs)
	return slices.Concat(pages...), err
}

func (c *Client) listPartitionQueries() (queries []targetQuery) {
	for partition := range c.view.GetState().Settings.PartitionCount {
		queries = append(queries, targetQuery{Partition: model.Partition(partition)})
	}
	return queries
}

// ExplainTrace returns the windows of id that its owner still knows. It waits only for an owner
// that is replaying the partition.
func (c *Client) ExplainTrace(ctx context.Context, id model.TraceID) (TraceState, error) {
	states, err := runLookup(ctx, c, explainMethod, lookupRequest[model.TraceID]{Queries: []model.TraceID{id}},
		model.TraceID.GetPartition, decodeValue[TraceState])
	if err != nil {
		return TraceState{}, err
	}
	return states[0], nil
}

func (q LinkQuery) getPartition(partitionCount int) model.Partition {
	return q.Target.GetPartition(partitionCount)
}

func (q targetQuery) getPartition(int) model.Partition { return q.Partition }

// lookup is one call of a Client method.
type lookup[Query, Answer any] struct {
	*Client
	method       lookupMethod[Query]
	request      lookupRequest[Query]
	getPartition func(query Query, partitionCount int) model.Partition
	// decode must not retain data.
	decode  func(data []byte, next *Continuation) (Answer, error)
	answers []Answer
}

// runLookup returns one answer for each query of request.
func runLookup[Query, Answer any](
	ctx context.Context, client *Client, method lookupMethod[Query], request lookupRequest[Query],
	getPartition func(query Query, partitionCount int) model.Partition, decode func([]byte, *Continuation) (Answer, error),
) ([]Answer, error) {
	call := lookup[Query, Answer]{client, method, request, getPartition, decode, make([]Answer, len(request.Queries))}
	if err := call.routeQueries(ctx, call.sortByPartition()); err != nil {
		return nil, err
	}
	return call.answers, nil
}

// sortByPartition returns the indexes of the queries in an order in which an owner reads each block once.
func (l *lookup[Query, Answer]) sortByPartition() []int {
	queries, partitionCount := l.request.Queries, l.view.GetState().Settings.PartitionCount
	indexes, starts := make([]int, len(queries)), make([]int32, partitionCount+1)
	for _, query := range queries {
		starts[int(l.getPartition(query, partitionCount))+1]++
	}
	for partition := range partitionCount {
		starts[partition+1] += starts[partition]
	}
	for index, query := range queries {
		next := &starts[l.getPartition(query, partitionCount)]
		indexes[*next] = index
		*next++
	}
	return indexes
}

// routeQueries gets the answers to the queries at indexes from their current owners, in parallel.
func (l *lookup[Query, Answer]) routeQueries(ctx context.Context, indexes []int) error {
	for len(indexes) > 0 {
		state := l.view.GetState()
		indexesByOwner := map[model.NodeID][]int{}
		for _, index := range indexes {
			owner := l.getOwner(state, index)
			indexesByOwner[owner] = append(indexesByOwner[owner], index)
		}
		indexes = nil
		var mutex sync.Mutex
		group, groupContext := errgroup.WithContext(ctx)
		for owner, owned := range transport.PaceFanOut(groupContext, indexesByOwner) {
			group.Go(func() error {
				unanswered, err := l.queryOwner(groupContext, owner, owned)
				mutex.Lock()
				defer mutex.Unlock()
				indexes = append(indexes, unanswered...)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// queryOwner sends the queries at indexes to owner for as long as it answers. If it stops,
// queryOwner waits for retryDelay and returns the indexes that are left.
func (l *lookup[Query, Answer]) queryOwner(ctx context.Context, owner model.NodeID, indexes []int) ([]int, error) {
	for len(indexes) > 0 {
		batch := indexes[:min(len(indexes), maxRequestQueries)]
		response, err := l.callOwner(ctx, owner, batch)
		if err == nil && response.IsReleased {
			return nil, fmt.Errorf("%s from %s: %w", l.method.Name, l.request.Range.From, ErrReleased)
		}
		var answerCount int
		if err == nil {
			answerCount, err = l.decodeAnswers(response, batch)
		}
		if err != nil {
			if contextErr := host.Sleep(ctx, retryDelay); contextErr != nil {
				return nil, errors.Join(contextErr, err)
			}
			break
		}
		indexes = indexes[answerCount:]
	}
	return indexes, nil
}

// decodeAnswers stores the answers of response to a prefix of the queries at indexes, and returns their number.
func (l *lookup[Query, Answer]) decodeAnswers(response *lookupResponse, indexes []int) (int, error) {
	defer bufferpool.Put(response.Data)
	answers, err := response.splitAnswers(len(indexes))
	if err == nil && len(answers) == 0 {
		return 0, errBehind
	}
	for offset := 0; offset < len(answers) && err == nil; offset++ {
		l.answers[indexes[offset]], err = l.decode(answers[offset], response.Next[offset])
	}
	return len(answers), err
}

// callOwner makes one call. It cancels the call when one of the queried partitions leaves owner.
func (l *lookup[Query, Answer]) callOwner(
	ctx context.Context, owner model.NodeID, indexes []int,
) (*lookupResponse, error) {
	request := l.request
	request.Queries = make([]Query, len(indexes))
	for offset, index := range indexes {
		request.Queries[offset] = l.request.Queries[index]
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	state, changed := l.view.WatchState()
	peer := state.GetPeer(owner)
	watcher.Go(func() {
		for notify.Wait(ctx, changed) == nil {
			state, changed = l.view.WatchState()
			if slices.ContainsFunc(indexes, func(index int) bool { return l.getOwner(state, index) != owner }) {
				cancel()
			}
		}
	})
	if peer.Address == "" {
		return nil, fmt.Errorf("partition owner %q has no address", owner)
	}
	return l.method.Call(ctx, l.transport, peer, &request)
}

// getOwner returns the node that answers the query at index, or "" before the first placement.
func (l *lookup[Query, Answer]) getOwner(state *state.State, index int) model.NodeID {
	if len(state.Partitions) == 0 {
		return ""
	}
	return state.Partitions[l.getPartition(l.request.Queries[index], len(state.Partitions))].Owner
}
