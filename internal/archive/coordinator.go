package archive

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// maxRunningPeriodCount limits the periods whose uploads overlap. They share the link to the store.
const maxRunningPeriodCount = 4

// periodContent says which objects a complete period has.
type periodContent int

const (
	ownObjects periodContent = iota
	inheritedObjects
	noObjects
)

// periodResult is the end of an attempt to complete a period.
type periodResult struct {
	period   model.TimeRange
	writerID uint64
	content  periodContent
	err      error
}

// coordinator works in passes, each of which tries every pending period once.
type coordinator struct {
	*Service
	// tried has the periods that the pass has started. running and failed are indexed by the start of a period.
	tried           []model.TimeRange
	running, failed map[model.Time]bool
	takesNewest     bool
	// The next period waits for the latest, which was started at latestStartTime, for at most the length of a period.
	latest          model.TimeRange
	latestStartTime time.Time
}

// isCoordinator is false after a restore until the incarnation has its own state.Archive.WriterID.
func (s *Service) isCoordinator(current *state.State) bool {
	return s.CheckURL(current) == nil && slices.Index(current.Archive.Nodes, s.config.Node) == 0 &&
		(current.Archive.IncarnationID == s.status.IncarnationID || !current.AllowsFormat(model.FormatVersion7))
}

func (s *Service) runCoordinator(ctx context.Context) {
	c := &coordinator{Service: s, running: map[model.Time]bool{}, failed: map[model.Time]bool{}}
	results, ticker := make(chan periodResult, maxRunningPeriodCount), time.NewTicker(passInterval)
	defer ticker.Stop()
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for ctx.Err() == nil {
		select {
		case result := <-results:
			c.recordResult(result)
		case <-ticker.C:
			if _, isPending := c.selectPeriod(s.config.View.GetState()); !isPending {
				c.tried = nil
			}
		case <-ctx.Done():
			return
		}
		current := s.config.View.GetState()
		if !s.isCoordinator(current) {
			s.setFailure(&s.status.Failure, nil)
		} else if period, isPending := c.selectPeriod(current); isPending && c.mayStartPeriod() {
			c.tried, c.running[period.From], c.takesNewest = model.AddRange(c.tried, period), true, !c.takesNewest
			c.latest, c.latestStartTime = period, time.Now()
			attempts.Go(func() {
				content, err := s.completePeriod(ctx, current, period)
				results <- periodResult{period, current.Archive.WriterID, content, err}
			})
		}
	}
}

func (c *coordinator) mayStartPeriod() bool {
	return len(c.running) < maxRunningPeriodCount &&
		(!c.running[c.latest.From] || time.Since(c.latestStartTime) >= c.latest.To.Sub(c.latest.From))
}

// selectPeriod returns the next period of the pass. The oldest is the most urgent, but alternates with the newest,
// because a store that is too slow for all periods would otherwise get only those that are given up during the upload.
func (c *coordinator) selectPeriod(current *state.State) (_ model.TimeRange, isPending bool) {
	if current.Archive == nil {
		return model.TimeRange{}, false
	}
	excluded := c.tried
	for start := range c.running {
		excluded = model.AddRange(excluded, current.GetArchivePeriod(start))
	}
	for _, uploaded := range c.status.Uploaded {
		if c.status.WriterID == current.Archive.WriterID {
			excluded = model.AddRange(excluded, uploaded)
		}
	}
	finalTo := current.Settings.GetCheckpointInterval(current.Reported).From
	from, to := current.Archive.Cursor, current.GetArchivePeriod(finalTo).From
	for _, periods := range excluded { // No two are adjacent.
		if periods.Contains(from) {
			from = periods.To
		}
		if periods.Contains(to - 1) {
			to = periods.From
		}
	}
	if c.takesNewest {
		return current.GetArchivePeriod(to - 1), from < to
	}
	return current.GetArchivePeriod(from), from < to
}

func (c *coordinator) recordResult(result periodResult) {
	cursor := c.config.View.GetState().Archive.Cursor
	delete(c.running, result.period.From)
	c.failed[result.period.From] = true
	maps.DeleteFunc(c.failed, func(start model.Time, _ bool) bool {
		return start < cursor || start == result.period.From && result.err == nil
	})
	if result.err != nil || len(c.failed) == 0 {
		c.setFailure(&c.status.Failure, result.err)
	}
	if result.err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := &c.status
	if status.WriterID != result.writerID {
		status.WriterID, status.Uploaded, status.Inherited, status.Empty = result.writerID, nil, nil, nil
	}
	addPeriod := func(ranges []model.TimeRange, isAdded bool) []model.TimeRange {
		if isAdded {
			ranges = model.AddRange(ranges, result.period)
		}
		return slices.DeleteFunc(slices.Clone(ranges), func(periods model.TimeRange) bool { return periods.To <= cursor })
	}
	status.Uploaded = addPeriod(status.Uploaded, true)
	status.Inherited = addPeriod(status.Inherited, result.content == inheritedObjects)
	status.Empty = addPeriod(status.Empty, result.content == noObjects)
}

// completePeriod ends when the period is given up. One without streams is from a stop of the cluster.
func (s *Service) completePeriod(
	ctx context.Context, current *state.State, period model.TimeRange,
) (periodContent, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.cancelUnless(ctx, cancel, func(latest *state.State) bool {
		return s.isCoordinator(latest) && latest.Archive.Cursor < period.To
	})
	first, last := getEpochs(current, period)
	streams := stream.ListStreams(current, first, last)
	if len(streams) > 0 || !current.AllowsFormat(model.FormatVersion7) {
		return ownObjects, s.uploadPeriod(ctx, current, period, streams)
	}
	if current.Archive.WriterID == 0 {
		return noObjects, nil
	}
	// Between a backup and its restore, the backup's incarnation may have uploaded traces, which stay readable.
	ctx, cancel = context.WithTimeout(ctx, getStallTimeout(period))
	defer cancel()
	for group := range countGroups(current) {
		index := object{Period: period, Group: group, WriterID: current.Archive.PreviousWriterID}
		if _, err := s.readRange(ctx, index.getName(current), 0, 1); errors.Is(err, fs.ErrNotExist) {
			return noObjects, s.checkMount(ctx, current, err)
		} else if err != nil && !isDamage(err) {
			return noObjects, err
		}
	}
	return inheritedObjects, nil
}

// uploadPeriod uploads the logs before the indexes, so that an index implies the logs of its period.
func (s *Service) uploadPeriod(
	ctx context.Context, current *state.State, period model.TimeRange, streams []*state.Stream,
) error {
	var uploads errgroup.Group
	base, written := newObject(current, period), make(chan object, len(streams)+countGroups(current))
	startUpload := func(target object, nodes []model.NodeID) {
		uploads.Go(func() error {
			isEmpty, err := s.delegateUpload(ctx, target, nodes)
			if !isEmpty && target != base {
				written <- target
			}
			return err
		})
	}
	for _, source := range streams {
		var holders []model.NodeID
		for _, held := range source.Copies {
			holders = append(holders, held.Node)
		}
		startUpload(base.selectStream(source.ID), holders)
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	periodNumber := int(period.From / (period.To - period.From))
	// Another node's object shows that this node's directory is the shared one. If none can write it, earlier ones must.
	isSoleUploader := s.haveOtherNodesFailed(current.Archive) && s.checkSharedStore(ctx, current) == nil
	for group := range countGroups(current) {
		nodes := current.Archive.Nodes
		if group == 0 && len(nodes) > 1 && !isSoleUploader {
			nodes = nodes[1:]
		}
		first := (periodNumber + group) % len(nodes)
		if isSoleUploader {
			first = 0
		}
		startUpload(base.selectGroup(group), slices.Concat(nodes[first:], nodes[:first]))
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	// A mount can have changed meanwhile, so all objects must be visible together with that other node's.
	close(written)
	for target := range written {
		uploads.Go(func() error { return s.checkVisibility(ctx, current, target) })
	}
	if isSoleUploader {
		uploads.Go(func() error { return s.checkSharedStore(ctx, current) })
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	return s.checkVisibility(ctx, current, base)
}

func countGroups(current *state.State) int {
	return (current.Settings.PartitionCount + groupSize - 1) / groupSize
}

func getEpochs(current *state.State, period model.TimeRange) (first, last model.Epoch) {
	return current.Settings.GetEpoch(period.From), current.Settings.GetEpoch(period.To - 1)
}
