package checkpoint

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	fetchTimeout = 30 * time.Second
	// fetchRetryDelay follows a call that has brought no segment.
	fetchRetryDelay = 500 * time.Millisecond
	// maxUnwrittenSize is the size of the unwritten segments at which fetching waits for the disk.
	maxUnwrittenSize = 64 << 20
)

// callKey identifies a sequence of calls. Backfills have their own, because they are paced.
type callKey struct {
	source     model.NodeID
	isBackfill bool
}

// fetchState is the progress of fetching one partition.
type fetchState struct {
	// call is the running call that asks for the partition. Its source is empty if there is none.
	call callKey
	// attemptCount selects the source. It increases when one fails or lacks a requested range.
	attemptCount int
	// exhausted lists the sources that have nothing further of the checkpoint of version.
	exhausted []model.NodeID
	version   state.CheckpointVersion
}

// mayHaveMore reports whether source has yet to answer that it has nothing further.
func (f *fetchState) mayHaveMore(source model.NodeID) bool {
	return !slices.Contains(f.exhausted, source)
}

// selectSources returns those of sources to ask. A holder that is evicted or marked down may still answer, so it is
// asked for an incomplete checkpoint once no live node may have more.
func (f *fetchState) selectSources(current *state.State, sources []model.NodeID, isIncomplete bool) []model.NodeID {
	live := slices.DeleteFunc(slices.Clone(sources), func(node model.NodeID) bool { return !current.IsLive(node) })
	if isIncomplete && !slices.ContainsFunc(live, f.mayHaveMore) {
		return sources
	}
	return live
}

// fetcher copies the segments that the metadata requires of this node and that it has not built itself.
type fetcher struct {
	*Store
	tasks sync.WaitGroup

	// fetchMutex guards the remaining fields.
	fetchMutex sync.Mutex
	partitions []fetchState
	// calls holds the function that cancels each running call.
	calls map[callKey]context.CancelFunc
}

func newFetcher(store *Store) *fetcher {
	partitionCount := store.config.Catalog.GetState().Settings.PartitionCount
	return &fetcher{Store: store, partitions: make([]fetchState, partitionCount), calls: map[callKey]context.CancelFunc{}}
}

func (f *fetcher) run(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := f.config.Catalog.WatchState()
		if lost := f.startCalls(ctx, state); len(lost) > 0 {
			f.reportLoss(ctx, state.GetCheckpointVersion(), lost)
		}
		select {
		case <-changed:
		case <-f.fetchWakeup:
		case <-ctx.Done():
		}
	}
	f.tasks.Wait()
}

func (f *fetcher) reportLoss(ctx context.Context, version state.CheckpointVersion, lost []model.Partition) {
	f.config.Logger.Error("no node has a complete checkpoint", "partition", lost[0], "count", len(lost))
	if err := f.config.Catalog.DiscardCheckpoints(ctx, version); err != nil {
		f.config.Logger.Warn("cannot discard the checkpoints", "error", err)
	} else if isRecorded := f.config.Catalog.GetState().GetCheckpointVersion() == version; isRecorded {
		f.addLostPartitions(lost)
	}
}

// startCalls starts a call for each callKey that has none and that some partition needs. It returns the partitions that
// this node owns and cannot assemble, because every source has been asked for their checkpoints in vain.
func (f *fetcher) startCalls(ctx context.Context, state *state.State) (lost []model.Partition) {
	f.fetchMutex.Lock()
	defer f.fetchMutex.Unlock()
	requests, hasSpace := map[callKey]*readRequest{}, f.config.CheckSpace() == nil
	for index := range state.Checkpoints {
		partition, fetch := model.Partition(index), &f.partitions[index]
		missing, isUrgent := f.listMissing(state, partition, hasSpace)
		isIncomplete := len(missing) > 0 && missing[0].From < state.CheckpointTime
		if source := fetch.call.source; source != "" {
			if !state.IsLive(source) &&
				!slices.Contains(fetch.selectSources(state, f.listSources(state, partition), isIncomplete), source) {
				f.calls[fetch.call]()
			}
			continue
		}
		if len(missing) == 0 {
			continue
		}
		if version := state.GetCheckpointVersion(); version != fetch.version {
			fetch.version, fetch.exhausted = version, nil
		}
		sources := f.listSources(state, partition)
		if isUrgent && isIncomplete && !slices.ContainsFunc(sources, fetch.mayHaveMore) && !f.IsLost(partition) {
			lost = append(lost, partition)
		}
		sources = fetch.selectSources(state, sources, isIncomplete)
		if len(sources) == 0 {
			continue
		}
		key := callKey{sources[fetch.attemptCount%len(sources)], isIncomplete && !isUrgent}
		if !state.IsLive(key.source) {
			// The node may follow another history by now, which shares only the segments that it has reported to this one.
			missing.removeRange(model.TimeRange{From: state.CheckpointTime, To: math.MaxInt64})
		}
		if f.calls[key] == nil {
			if requests[key] == nil {
				requests[key] = &readRequest{IsBackfill: key.isBackfill}
			}
			requests[key].Queries = append(requests[key].Queries, readQuery{Partition: partition, Missing: missing})
			fetch.call = key
		}
	}
	for key, request := range requests {
		callContext, cancel := context.WithTimeout(ctx, fetchTimeout)
		f.calls[key] = cancel
		f.tasks.Go(func() { f.runCall(callContext, state, key, request) })
	}
	return lost
}

func (f *fetcher) listSources(current *state.State, partition model.Partition) []model.NodeID {
	return state.ExcludeNode(current.ListCheckpointSources(partition), f.config.Node)
}

// listMissing returns the ranges of partition to fetch now, and whether decisions wait for them.
func (s *Store) listMissing(
	state *state.State, partition model.Partition, hasSpace bool,
) (missing rangeSet, isUrgent bool) {
	assignment, standby, node := state.Partitions[partition], state.Checkpoints[partition].Standby, s.config.Node
	isHolder := node == assignment.Owner || node == assignment.Successor || node == standby
	if !isHolder {
		return nil, false
	}
	// Some owner has built every segment before state.Reported.
	required := model.TimeRange{
		From: state.GetCheckpointWatermark(), To: state.Settings.GetCheckpointInterval(state.Reported).From,
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isUrgent = s.waiting[partition] && assignment.Owner == node
	// Only assembly frees disk space, so an owner keeps what it needs in memory while writes fail.
	if s.unwrittenSize >= maxUnwrittenSize && (!isUrgent || !s.hasWriteFailed) || !isUrgent && !hasSpace {
		return nil, false
	}
	required.From = max(required.From, s.releasedBefore)
	return s.getCopy(partition).covered.listMissing(required), isUrgent
}

func (f *fetcher) runCall(ctx context.Context, state *state.State, key callKey, request *readRequest) {
	response, err := readMethod.Call(ctx, f.config.Transport, state.GetPeer(key.source), request)
	if err == nil {
		err = f.addResponse(response)
	}
	if err != nil || len(response.Segments) == 0 {
		f.config.Logger.Debug("fetched no checkpoint segment", "source", key.source, "error", err)
		_ = host.Sleep(ctx, fetchRetryDelay)
	} else if key.isBackfill {
		f.config.Gate.WaitForTransfer(ctx, int64(len(response.Data)))
	}
	f.fetchMutex.Lock()
	defer f.fetchMutex.Unlock()
	for index, query := range request.Queries {
		fetch := &f.partitions[query.Partition]
		if fetch.call = (callKey{}); err == nil && index >= response.AnsweredCount {
			continue
		}
		gap, isMissing := f.findGap(query)
		if isMissing {
			fetch.attemptCount++
		}
		// A node that is down may have a failed disk, so its answer proves no loss.
		if !isMissing || gap >= state.CheckpointTime {
			fetch.exhausted = nil
		} else if err == nil && state.IsLive(key.source) && fetch.mayHaveMore(key.source) {
			fetch.exhausted = append(fetch.exhausted, key.source)
		}
	}
	f.calls[key]()
	delete(f.calls, key)
	f.fetchWakeup.NotifyOne()
}

func (s *Store) addResponse(response *readResponse) error {
	data := response.Data
	for _, segment := range response.Segments {
		if segment.Size > len(data) {
			return fmt.Errorf("a segment of %d bytes exceeds the remaining %d of the response", segment.Size, len(data))
		}
		segment.location.Store(&location{data: data[:segment.Size]})
		data = data[segment.Size:]
		s.AddSegment(segment)
	}
	s.fetchedBytes.Add(float64(len(response.Data)))
	s.config.Fetched.NotifyOne()
	return nil
}

// findGap returns the first time of query that the store does not cover.
func (s *Store) findGap(query readQuery) (gap model.Time, isMissing bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, requested := range query.Missing {
		if missing := s.getCopy(query.Partition).covered.listMissing(requested); len(missing) > 0 {
			return missing[0].From, true
		}
	}
	return 0, false
}
