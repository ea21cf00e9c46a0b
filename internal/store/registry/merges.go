package registry

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/segment"
)

// RunMerges keeps the number of segments in each table logarithmic, and at one in the tables of a sealed bucket. It
// runs on the leader, and the other replicas only copy its output. It returns the first error.
func (s *Shard) RunMerges(ctx context.Context) error {
	// The tables of the buckets before mergedTo need no further merge.
	for mergedTo := model.Time(0); ; {
		var change *segmentChange
		var seen ShardState
		err := s.Read(func(snapshot *Snapshot) {
			seen, change = snapshot.State, snapshot.selectMerge(mergedTo, s.getIndexPeriod())
			if change == nil {
				mergedTo = s.getSealedBucket(&seen)
			}
		})
		if err == nil && change != nil {
			err = s.mergeSegments(ctx, change)
		} else if err == nil {
			err = s.WaitUntil(ctx, func(state *ShardState) bool {
				return state.SegmentVersion != seen.SegmentVersion || s.getSealedBucket(state) > mergedTo
			})
		}
		if err != nil {
			return err
		}
	}
}

// getSealedBucket returns the start of the first bucket that is not sealed in state.
func (s *Shard) getSealedBucket(state *ShardState) model.Time {
	return s.machine.settings.GetBucket(state.GetSealedTo()).From
}

// selectMerge returns the smallest merge that a table of a bucket from the given start on needs, or nil.
func (s *tableSnapshot) selectMerge(from model.Time, indexPeriod time.Duration) (selected *segmentChange) {
	selectedSize := 0
	s.scanRows(newKey(manifestTable).addTime(from), newKey(manifestTable).getEnd(), func(rowKey, value *decoder) bool {
		change := &segmentChange{Table: tableID{Bucket: rowKey.readTime(), Table: table(rowKey.readBytes(1)[0])}}
		s.decodeValue(value.data, &change.Replaced)
		if change.Table == traceIndex {
			change.Replaced = selectIndexMerge(change.Replaced, indexPeriod)
		} else if change.Table.Bucket >= s.settings.GetBucket(s.State.GetSealedTo()).From {
			change.Replaced = segment.SelectMerge(change.Replaced)
		}
		size := 0
		for _, input := range change.Replaced {
			size += input.Size
		}
		if len(change.Replaced) > 1 && (selected == nil || size < selectedSize) {
			selected, selectedSize = change, size
		}
		return true
	})
	return selected
}

// getIndexPeriod returns the time that one segment of the trace index covers at most: a day by default.
func (s *Shard) getIndexPeriod() time.Duration {
	const periodsPerRetention = 7
	return max(s.view.GetState().Limits.Retention/periodsPerRetention, s.machine.settings.Bucket)
}

// selectIndexMerge is segment.SelectMerge within the current period, or returns all segments of an earlier one. So no
// merge exceeds a period, and a period's entries are deleted soon after they expire. A segment belongs to the period of
// the newest bucket that it or an older segment has.
func selectIndexMerge(segments []segment.Segment, period time.Duration) []segment.Segment {
	var finished []segment.Segment
	first, end := 0, model.Time(0)
	for index, current := range segments {
		if bucket := getNewestBucket(current); bucket >= end {
			if finished == nil && index-first > 1 {
				finished = segments[first:index]
			}
			first, end = index, bucket.Truncate(period).Add(period)
		}
	}
	if selected := segment.SelectMerge(segments[first:]); selected != nil {
		return selected
	}
	return finished
}

// mergePart marks a command of a merge.
type mergePart struct {
	_ struct{} `cbor:",toarray"`
	// Output is the ID of the merged segment.
	Output         []byte
	IsContinuation bool
}

// acceptMergePart returns false if part continues a merge that another has superseded. A shard runs one merge at a
// time, so the first part of each deletes the rows of an interrupted one.
func (m *machine) acceptMergePart(part *mergePart, isLast bool) bool {
	if unfinished := m.State.UnfinishedSegment; part.IsContinuation && !bytes.Equal(unfinished, part.Output) {
		return false
	} else if !part.IsContinuation && unfinished != nil {
		m.batch.DeleteRange(unfinished, key(unfinished).getEnd())
	}
	if m.State.UnfinishedSegment = part.Output; isLast {
		m.State.UnfinishedSegment = nil
	}
	return true
}

// merge is the progress of mergeSegments.
type merge struct {
	*segmentChange
	writer  *Writer
	builder *segment.Builder
	// nextKey is the first key that has not been read, and unreadCount the number of such entries.
	nextKey     []byte
	unreadCount int
}

// mergeSegments sets change.Added to the merge of change.Replaced, and commits change. It holds one command at a time
// in memory, and no snapshot while it waits for the replicas.
func (s *Shard) mergeSegments(ctx context.Context, change *segmentChange) error {
	m := merge{segmentChange: change, writer: s.NewWriter(0)}
	var newestBucket model.Time
	for _, input := range change.Replaced {
		newestBucket, m.unreadCount = max(newestBucket, getNewestBucket(input)), m.unreadCount+input.EntryCount
	}
	m.builder = change.Table.newBuilder(newestBucket, rand.Uint64(), m.writer.rows.addRow)
	m.writer.merge = &mergePart{Output: m.builder.GetID()}
	for hasMore := true; hasMore; {
		if err := s.Read(func(snapshot *Snapshot) { hasMore = m.copyEntries(snapshot) }); err != nil {
			return err
		}
		if !hasMore {
			change.Added = m.builder.Finish()
		}
		if err := m.writer.Flush(ctx); err != nil {
			return err
		}
	}
	return m.writer.proposeRows(ctx, m.writer.rows.current, &update{Segments: []segmentChange{*change}})
}

// copyEntries adds entries to the builder until the writer has a full command. It returns false at the end, and if
// an input has expired, in which case the commit deletes the output.
func (m *merge) copyEntries(s *Snapshot) (hasMore bool) {
	if m.findReplaced(s.listSegments(m.Table)) < 0 {
		return false
	}
	s.useSegments(m.Table, m.Replaced, func(t segment.Table) error {
		entries := t.NewIterator(m.nextKey)
		for entries.Advance() {
			if hasMore = len(m.writer.rows.full) > 0; hasMore {
				m.nextKey = slices.Clone(entries.Key)
				return nil
			}
			m.unreadCount -= len(entries.Values)
			if value, isRetained := s.combineValues(m.Table.Table, entries.Key, nil, entries.Values); isRetained {
				m.builder.AddEntry(entries.Key, value)
			}
		}
		if entries.Err == nil && m.unreadCount != 0 {
			return fmt.Errorf("table %q lacks %d entries: %w", m.Table.Table, m.unreadCount, segment.ErrDamaged)
		}
		return entries.Err
	})
	return hasMore
}
