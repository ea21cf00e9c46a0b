package assembly

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

const (
	// maxReusedItemCount bounds the runs and links for which a recycled workspace has room.
	maxReusedItemCount = 256 << 10
	// A step reads as many epochs as fit, at the rate of the step before it, in Config.MemoryBudget/stepSizeDivisor,
	// within [minStepSize, targetStepSize].
	targetStepSize    = 16 << 20
	minStepSize       = 4 << 20
	stepSizeDivisor   = 32
	initialStepLength = 8
	maxStepLength     = 16
	// A step calls every member, so in a large cluster it may read an epoch for every membersPerEpoch.
	membersPerEpoch = 8
	// bytesPerWorker is the size of indexes that justifies another goroutine.
	bytesPerWorker = 256 << 10
)

// step reads the epochs in [first, last] and passes them to the engines of partitions. The epochs
// between start, which is the partitions' next epoch, and first are empty.
type step struct {
	*Service
	state              *state.State
	series             *traffic.Table
	partitions         []*partition
	start, first, last model.Epoch
}

// stepResult is the outcome of a step for one partition.
type stepResult struct {
	progress
	outputs []*intervalOutput
	// err is the reason for which the checkpoint could not be restored.
	err error
}

func (s *step) run(ctx context.Context) {
	ids := make([]model.Partition, len(s.partitions))
	for index, p := range s.partitions {
		ids[index] = p.id
	}
	indexes, err := s.config.Indexes.ReadIndexes(ctx, s.first, s.last, ids)
	if errors.Is(err, stream.ErrTooLarge) {
		s.last = s.first
		indexes, err = s.config.Indexes.ReadIndexes(ctx, s.first, s.last, ids)
	}
	if err != nil {
		// After stream.ErrReleased, the scheduler restarts the replay once it has the newer watermark.
		_ = host.Sleep(ctx, retryDelay)
		s.publishResults(nil, 0)
		return
	}
	size := indexes.GetSize()
	s.metrics.indexBytes.Add(float64(size))
	results := s.processPartitions(indexes, 1+size/bytesPerWorker)
	indexes.Release()
	if slices.ContainsFunc(results, func(result stepResult) bool { return result.err != nil }) {
		// A disk error may persist.
		_ = host.Sleep(ctx, retryDelay)
	}
	stepSize := min(max(s.config.MemoryBudget/stepSizeDivisor, minStepSize), targetStepSize)
	nextLength := (s.last - s.first + 1) * model.Epoch(stepSize) / model.Epoch(size+1)
	lengthLimit := max(maxStepLength, model.Epoch(len(s.state.Members)/membersPerEpoch))
	s.publishResults(results, min(max(nextLength, 1), lengthLimit))
}

// processPartitions returns the result of each partition. It uses at most maxWorkers goroutines.
func (s *step) processPartitions(indexes Indexes, maxWorkers int) []stepResult {
	var rules []model.EpochRules
	for epoch := s.first; epoch <= s.last; epoch++ {
		rules = append(rules, s.state.GetEpochRules(epoch))
	}
	results := make([]stepResult, len(s.partitions))
	var startedCount atomic.Int32
	runWorker := func() {
		work := s.workspaces.Get()
		defer func() {
			if cap(work.unsortedRuns)+cap(work.linkTargets) <= maxReusedItemCount {
				s.workspaces.Put(work)
			}
		}()
		work.series = s.series
		for index := startedCount.Add(1) - 1; int(index) < len(results); index = startedCount.Add(1) - 1 {
			results[index] = s.processPartition(int(index), indexes, rules, work)
		}
	}
	var workers sync.WaitGroup
	for range min(maxWorkers, len(results), runtime.GOMAXPROCS(0)-1) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
	return results
}

// processPartition runs the engine of the partition at index. rules has an element for each epoch.
func (s *step) processPartition(index int, indexes Indexes, rules []model.EpochRules, work *workspace) stepResult {
	p := s.partitions[index]
	p.engineMutex.Lock()
	defer p.engineMutex.Unlock()
	if p.isDiscarded.Load() {
		return stepResult{}
	}
	if err := p.engine.restoreTables(s.yieldProcessor); err != nil {
		return stepResult{progress: progress{nextEpoch: p.engine.nextEpoch}, err: err}
	}
	p.engine.releaseBefore(getRetainedFrom(s.state))
	for epoch := s.first; epoch <= s.last; epoch++ {
		s.yieldProcessor()
		input := epochInput{epoch: epoch, rules: rules[epoch-s.first], slices: indexes.GetSlices(epoch, index)}
		if s.state.Settings.GetEpochStart(epoch) >= s.state.Version5From {
			input.streams = s.state.Streams
		}
		input.omitsLatePositions = s.state.Settings.GetEpochStart(epoch) < GetLatePositionsFrom(s.state)
		p.engine.processEpoch(input, work)
	}
	result := stepResult{progress: progress{nextEpoch: p.engine.nextEpoch}}
	result.outputs, result.completeTo = p.engine.takeOutputs()
	result.memorySize = p.engine.getMemorySize()
	return result
}

func (s *step) yieldProcessor() {
	if int64(s.start) == s.oldestOwnedEpoch.Load() {
		s.config.Gate.YieldToRequests()
	} else {
		s.config.Gate.YieldToDecisions()
	}
}

// publishResults ends the step. The results of all partitions become visible at once, so that their
// reports are combined. results is nil if the read failed.
func (s *step) publishResults(results []stepResult, nextLength model.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.partitions {
		p.isInStep, p.stepEnd = false, 0
	}
	for index, result := range results {
		p := s.partitions[index]
		p.progress, p.stepLength = result.progress, nextLength
		p.addOutputs(result.outputs)
		if result.err != nil {
			s.failPartition(p, result.err)
		}
	}
	s.progressed.NotifyAll()
	s.schedulerWakeup.NotifyOne()
}
