package registry

import (
	"context"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// CountRows returns the number of rows in each table that has any, by the first byte of its keys.
func (s *Snapshot) CountRows() map[string]int {
	counts := map[string]int{}
	s.recordError(s.reader.Scan(nil, nil, func(rowKey, _ []byte) (bool, error) {
		counts[string(rowKey[:1])]++
		return true, nil
	}))
	return counts
}

// CountSegments returns the number of segments in the table that has the most.
func (s *Snapshot) CountSegments() (maxCount int) {
	s.scanPrefix(newKey(manifestTable), func(rowKey, _ *decoder) bool {
		id := tableID{Bucket: rowKey.readTime(), Table: table(rowKey.readBytes(1)[0])}
		maxCount = max(maxCount, len(s.listSegments(id)))
		return true
	})
	return maxCount
}

// CountUnlistedRows returns the number of rows of segments that are in no manifest: the output of unfinished merges.
func (s *Snapshot) CountUnlistedRows() (count int) {
	isListed := map[string]bool{}
	s.scanPrefix(newKey(manifestTable), func(rowKey, _ *decoder) bool {
		for _, listed := range s.listSegments(tableID{Bucket: rowKey.readTime(), Table: table(rowKey.readBytes(1)[0])}) {
			isListed[string(listed.ID[1:])] = true
		}
		return true
	})
	s.scanPrefix(newKey(segmentTable), func(rowKey, _ *decoder) bool {
		if !isListed[string(rowKey.readBytes(2*integerSize))] {
			count++
		}
		return true
	})
	return count
}

// CommitAround is Commit with a call of interrupt between its read of the flows and its last command.
func (w *Writer) CommitAround(ctx context.Context, outcome Outcome, interrupt func()) error {
	body, err := w.prepareUpdate(ctx, outcome)
	if err != nil {
		return err
	}
	interrupt()
	return w.proposeRows(ctx, w.rows.current, body)
}

// FindFirstWhole returns the result of findFirstWhole for a stored flow, and the number of rows that it has read.
func (s *Snapshot) FindFirstWhole(id model.Fingerprint, state *state.State) (firstWhole model.Time, rowCount int) {
	flows := []Flow{{Fingerprint: id, FirstSeen: allBuckets}}
	s.inheritFlows(flows)
	s.rowCount = 0
	firstWhole = s.findFirstWhole(&flows[0], state)
	return firstWhole, s.rowCount
}

// GetIndexSize returns the bytes of the shape index.
func (s *Shard) GetIndexSize() int { return s.getIndexVersion().size }

// BeginStep reports whether the read may continue.
func (s *Snapshot) BeginStep() bool {
	s.recordError(s.reader.BeginStep())
	return s.err == nil
}

// RecordError fails the read.
func (s *Snapshot) RecordError(err error) { s.recordError(err) }

// FindLostParts reports which of the shape and the representative of record no replica has.
func (s *Snapshot) FindLostParts(record RecordKey) (isShapeLost, isTraceLost bool) {
	header := s.GetHeader(record)
	isLost := func(location Location) bool { return s.CatchLostBlock(func() { s.readDataList([]Location{location}) }) }
	return isLost(header.shapeLocation), isLost(header.location)
}
