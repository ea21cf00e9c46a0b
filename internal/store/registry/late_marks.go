package registry

import (
	"context"
	"slices"
	"sort"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

var (
	hasLateMarkMethod     = method[model.TraceKey, bool]{Name: "registry.HasLateMark", Lane: transport.BulkLane}
	selectLateMarksMethod = newReadMethod[[]model.TraceKey, []model.TraceKey]("registry.SelectLateMarks")
)

// MarkLateTraces records that traces, which are members of the shard's groups, have late spans.
func (s *Shard) MarkLateTraces(ctx context.Context, traces []model.TraceKey) error {
	_, err := s.proposeOwnCommand(ctx, consensus.AttachedRows{}, encodeCommand(markLateCommand, traces))
	return err
}

// HasLateMark reports whether a shard has recorded that trace has late spans. A copy of trace can outlive the groups of
// that shard.
func (c *Client) HasLateMark(ctx context.Context, trace model.TraceKey) (bool, error) {
	hasMarks := make([]bool, len(c.shards))
	err := c.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) (err error) {
		hasMarks[shard], err = callShard(ctx, c, hasLateMarkMethod, shard, trace)
		return err
	})
	return slices.Contains(hasMarks, true), err
}

// SelectLateMarks is HasLateMark for many traces. It needs model.FormatVersion7.
func (c *Client) SelectLateMarks(ctx context.Context, traces []model.TraceKey) (map[model.TraceKey]bool, error) {
	hasMark := map[model.TraceKey]bool{}
	for chunk := range slices.Chunk(traces, maxKeysPerCall) {
		marked := make([][]model.TraceKey, len(c.shards))
		err := c.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) (err error) {
			marked[shard], err = callShard(ctx, c, selectLateMarksMethod, shard, chunk)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, trace := range slices.Concat(marked...) {
			hasMark[trace] = true
		}
	}
	return hasMark, nil
}

// PutCopiedLateMark keeps the late mark of a copied member until its group expires. It follows PutArchiveWork.
func (w *Writer) PutCopiedLateMark(member Member) {
	w.rows.addRow(getCopiedLateMarkKey(member), []byte{1})
}

func getCopiedLateMarkKey(member Member) key {
	return newKey(archiveCountTable).addTime(member.Record.Bucket).addTrace(member.Trace)
}

func (m *machine) markLateTraces(traces []model.TraceKey) commandResult {
	for _, trace := range traces {
		m.batch.Set(newKey(lateMarkTable).addTrace(trace), []byte{1})
	}
	return commandResult{}
}

func (s *Snapshot) hasLateMark(trace model.TraceKey) bool {
	return len(selectLateMarks(s, []model.TraceKey{trace})) > 0
}

func selectLateMarks(s *Snapshot, traces []model.TraceKey) (marked []model.TraceKey) {
	for index, placements := range s.LookupWindows(traces) {
		trace := traces[index]
		isMarkedCopy := func(p placement) bool {
			return p.Member.Trace == trace && s.getRow(getCopiedLateMarkKey(p.Member)) != nil
		}
		if s.getRow(newKey(lateMarkTable).addTrace(trace)) != nil || slices.ContainsFunc(placements, isMarkedCopy) {
			marked = append(marked, trace)
		}
	}
	return marked
}

// FindAddition returns a sequence before which all additions were stored before storedAt, within the skew between
// the clocks of successive leaders.
func (s *Snapshot) FindAddition(storedAt model.Time) uint64 {
	return uint64(sort.Search(int(s.State.NextSequence), func(sequence int) (isRecent bool) {
		s.scanChunks(newKey(additionTable), uint64(sequence), func(first uint64, chunk *decoder) bool {
			isRecent = first <= uint64(sequence) && chunk.readTime() >= storedAt
			return false
		})
		return isRecent
	}))
}

// VisitAddedTraces calls visit with the trace of each retained addition whose sequence is in [from, to).
func (s *Snapshot) VisitAddedTraces(from, to uint64, visit func(model.TraceKey)) {
	s.scanChunks(newKey(additionTable), from, func(sequence uint64, chunk *decoder) bool {
		chunk.readTime()
		for _, member := range chunk.readMembers() {
			if from <= sequence && sequence < to {
				visit(member.Trace)
			}
			sequence++
		}
		return sequence < to
	})
}
