package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/bloom"
	"flowdedup/internal/platform/model"
)

// concurrentObjectCount is the number of index objects that one search reads at a time.
const concurrentObjectCount = 64

// groupQuery has the trace IDs that a search needs from the index objects of one group.
type groupQuery struct {
	group int
	// hashes has the filter hash of each ID, by section.
	hashes map[int]map[model.TraceID]uint64
	// filterIndexes has the entries of those sections' filters, in ascending order.
	filterIndexes []int
}

func listGroupQueries(current *state.State, ids []model.TraceID) (queries []*groupQuery) {
	byGroup := map[int]*groupQuery{}
	for _, id := range ids {
		partition := int(id.GetPartition(current.Settings.PartitionCount))
		group, section := partition/groupSize, partition%groupSize*sectionsPerPartition+getSection(&id)
		if byGroup[group] == nil {
			byGroup[group] = &groupQuery{group: group, hashes: map[int]map[model.TraceID]uint64{}}
			queries = append(queries, byGroup[group])
		}
		query := byGroup[group]
		if query.hashes[section] == nil {
			query.hashes[section] = map[model.TraceID]uint64{}
			query.filterIndexes = append(query.filterIndexes, countSections(current, group)+section)
		}
		query.hashes[section][id] = getFilterHash(&id)
	}
	for _, query := range queries {
		slices.Sort(query.filterIndexes)
	}
	return queries
}

// readIndex returns the records of the IDs of query in an uploaded period.
func (s *Service) readIndex(
	ctx context.Context, current *state.State, period model.TimeRange, query *groupQuery,
) (records assembly.Records, err error) {
	name := newObject(current, period).selectGroup(query.group).getName(current)
	defer func() { s.recordFailure(name, period, err) }()
	var sections []int
	err = s.visitSections(ctx, name, query.filterIndexes, func(index int, filter []byte, _ int64) {
		section := index - countSections(current, query.group)
		for hash := range maps.Values(query.hashes[section]) {
			if len(filter) > 0 && bloom.Filter(filter).MayContain(hash) {
				sections = append(sections, section)
				break
			}
		}
	})
	if err != nil || len(sections) == 0 {
		return nil, err
	}
	err = s.visitSections(ctx, name, sections, func(index int, section []byte, _ int64) {
		hashes := query.hashes[index]
		for id, record := range assembly.Records(section).IterateRecords {
			if _, isSought := hashes[*id]; isSought {
				records = append(records, record...)
			}
		}
	})
	return records, err
}

// searchPeriods calls read, concurrently, for each of queries and each period that overlaps timeRange and that has
// objects. It joins the results in order of time.
func searchPeriods(
	ctx context.Context, current *state.State, timeRange model.TimeRange, queries []*groupQuery,
	read func(context.Context, model.TimeRange, *groupQuery) (assembly.Records, error),
) (records assembly.Records, _ error) {
	var mutex sync.Mutex
	results := map[model.Time]assembly.Records{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentObjectCount)
	absent := current.Archive.ListAbsent()
	for start := timeRange.From; start < timeRange.To && ctx.Err() == nil; start = current.GetArchivePeriod(start).To {
		period := current.GetArchivePeriod(start)
		if slices.ContainsFunc(absent, period.Overlaps) {
			continue
		}
		for _, query := range queries {
			reads.Go(func() error {
				result, err := read(ctx, period, query)
				mutex.Lock()
				defer mutex.Unlock()
				results[period.From] = append(results[period.From], result...)
				return err
			})
		}
	}
	isCancelled := ctx.Err()
	if err := cmp.Or(reads.Wait(), isCancelled); err != nil {
		return nil, err
	}
	for _, start := range slices.Sorted(maps.Keys(results)) {
		records = append(records, results[start]...)
	}
	return records, nil
}

// FindRecords returns the records of id in the periods that overlap timeRange, which must be within the archive and
// closed. Periods that the archive has missed are skipped, and those that are not uploaded yet are read from the
// checkpoints. It calls recordProgress, concurrently, for each period that it has read.
func (s *Service) FindRecords(
	ctx context.Context, current *state.State, id model.TraceID, timeRange model.TimeRange, recordProgress func(),
) (assembly.Records, error) {
	partition := id.GetPartition(current.Settings.PartitionCount)
	read := func(ctx context.Context, period model.TimeRange, query *groupQuery) (records assembly.Records, err error) {
		var checkpointError error
		if period.From >= current.Archive.Cursor {
			closed := model.TimeRange{From: period.From, To: min(period.To, timeRange.To)}
			records, checkpointError = s.config.Assembly.CopyRecords(ctx, partition, closed, &id)
		}
		if period.From < current.Archive.Cursor || checkpointError != nil {
			records, err = s.readIndex(ctx, current, period, query)
		}
		if err != nil {
			return nil, cmp.Or(checkpointError, err)
		}
		recordProgress()
		return records, nil
	}
	return searchPeriods(ctx, current, timeRange, listGroupQueries(current, []model.TraceID{id}), read)
}

// FindWindows returns the windows of ids that opened in starts, which must precede the archive's cursor, in ascending
// order. It skips missed periods and damaged objects. With a state.UnreadArchiveError, it returns the windows of the
// other objects.
func (s *Service) FindWindows(
	ctx context.Context, ids []model.TraceID, starts model.TimeRange,
) (map[model.TraceID][]assembly.Window, error) {
	current := s.config.View.GetState()
	if err := s.CheckURL(current); err != nil {
		return nil, err
	}
	// skippedTo has the end of the latest period whose index is unreadable or damaged, by group.
	call, skippedTo := s.newPartialRead(current), map[int]model.Time{}
	read := func(ctx context.Context, period model.TimeRange, query *groupQuery) (records assembly.Records, _ error) {
		target, isRead := newObject(current, period).selectGroup(query.group), false
		err := call.readObject(ctx, target, func() (err error) {
			records, err = s.readIndex(ctx, current, period, query)
			isRead = err == nil
			return err
		})
		if !isRead {
			call.mutex.Lock()
			defer call.mutex.Unlock()
			skippedTo[query.group] = max(skippedTo[query.group], period.To)
		}
		return records, err
	}
	starts.From = max(starts.From, current.Archive.From)
	records, err := searchPeriods(ctx, current, starts, listGroupQueries(current, ids), read)
	windows, hasLateSpans := map[model.TraceID][]assembly.Window{}, map[model.TraceID]bool{}
	for id, record := range records.IterateRecords {
		found, late := record.Decode(&current.Settings, starts)
		windows[*id] = append(windows[*id], found...)
		hasLateSpans[*id] = hasLateSpans[*id] || len(late) > 0
	}
	// The first late span of a later window can follow the searched periods.
	coveredTo := starts.To.Add(-2*current.Settings.Window - current.Settings.Lookback)
	for id, found := range windows {
		unreadTo := skippedTo[int(id.GetPartition(current.Settings.PartitionCount))/groupSize]
		for index, window := range found {
			found[index].MayHaveLateSpans = hasLateSpans[id] || window.Start >= coveredTo || window.Start < unreadTo
		}
	}
	if err != nil || len(call.unread) == 0 {
		return windows, err
	}
	periodsByGroup := map[int][]state.UnreadPeriod{}
	unread := &state.UnreadArchiveError{Periods: map[model.TraceID][]state.UnreadPeriod{}}
	for target, period := range call.unread {
		periodsByGroup[target.Group] = append(periodsByGroup[target.Group], period)
	}
	for _, id := range ids {
		if periods := periodsByGroup[int(id.GetPartition(current.Settings.PartitionCount))/groupSize]; periods != nil {
			unread.Periods[id] = periods
		}
	}
	return windows, unread
}
