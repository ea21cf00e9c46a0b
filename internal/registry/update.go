package registry

import (
	"context"
	"fmt"

	"flowdedup/internal/model"
)

// maxUpdateSize is the size in bytes at which a Writer proposes what it has collected. It bounds the
// time for which one worker's traces delay the commands of another.
const maxUpdateSize = 2 << 20

// Representative makes the record of a winning claim readable.
type Representative struct {
	_          struct{} `cbor:",toarray"`
	Member     Member
	HasLinks   bool
	IsComplete bool
	SpanCount  int
	Shape      []byte
}

// Growth adds stored traces, none of which is a member yet, to a group.
type Growth struct {
	_      struct{} `cbor:",toarray"`
	Record RecordKey
	Traces []model.TraceKey
	// LinkSources lists those of Traces that have links.
	LinkSources []model.TraceKey
	// BudgetedCount is the number of Traces to add to BucketSummary.BudgetedCount.
	BudgetedCount int
	IsTruncated   bool
}

// LinkUpdate is an atomic change by the link worker. Its fields apply in order.
type LinkUpdate struct {
	// Version must equal ShardState.LinkVersion, which proves that the groups are as the worker read them.
	Version uint64
	// Activated lists the first tasks of a queue of representatives. See TaskID.GetActivatedID.
	Activated []TaskID `cbor:",omitempty"`
	Growths   []Growth `cbor:",omitempty"`
	// Tasks are enqueued under new numbers.
	Tasks   []Task  `cbor:",omitempty"`
	Watches []Watch `cbor:",omitempty"`
	// Cursor raises ShardState.LinkCursor.
	Cursor model.Time `cbor:",omitempty"`
}

// Outcome is the part of a Writer's work that commits last, atomically.
type Outcome struct {
	Links *LinkUpdate `cbor:",omitempty"`
	// LossyBuckets lists the buckets in which to set MayHaveLostSpans.
	LossyBuckets []model.Time `cbor:",omitempty"`
	// Finished lists the tasks to delete.
	Finished []TaskID `cbor:",omitempty"`
}

// update is the body of an updateCommand.
type update struct {
	Time            model.Time
	TraceRows       []traceRow       `cbor:",omitempty"`
	Representatives []Representative `cbor:",omitempty"`
	Outcome
}

// Writer proposes the results of one worker in order, in commands of bounded size. After an error
// it must be discarded.
type Writer struct {
	shard   *Shard
	pending update
	size    int
}

// PutTrace stores the content of trace, unless the shard has it already.
func (w *Writer) PutTrace(ctx context.Context, trace model.TraceKey, linkTargets []model.TraceID, data []byte) error {
	for _, row := range encodeTrace(trace, linkTargets, data) {
		if err := w.reserveSpace(ctx, len(row.Key)+len(row.Value)); err != nil {
			return err
		}
		w.pending.TraceRows = append(w.pending.TraceRows, row)
	}
	return nil
}

// PutRepresentative creates a record, unless it exists. Its trace must be stored or passed to PutTrace.
func (w *Writer) PutRepresentative(ctx context.Context, representative Representative) error {
	err := w.reserveSpace(ctx, memberSize+len(representative.Shape))
	w.pending.Representatives = append(w.pending.Representatives, representative)
	return err
}

func (w *Writer) reserveSpace(ctx context.Context, size int) (err error) {
	if w.size+size > maxUpdateSize {
		err = w.Commit(ctx, Outcome{})
	}
	w.size += size
	return err
}

// Commit applies everything that w has collected, and then outcome. It fails if outcome.Links has
// an old version.
func (w *Writer) Commit(ctx context.Context, outcome Outcome) error {
	w.pending.Time, w.pending.Outcome = w.shard.view.GetTime(), outcome
	_, err := w.shard.proposeBody(ctx, updateCommand, &w.pending)
	w.pending, w.size = update{}, 0
	return err
}

func (m *machine) applyUpdate(body update) commandResult {
	if body.Links != nil && body.Links.Version != m.State.LinkVersion {
		return commandResult{
			Rejection: fmt.Sprintf("link version is %d, expected %d", body.Links.Version, m.State.LinkVersion),
		}
	}
	m.putTraceRows(body.TraceRows)
	m.createRecords(body.Representatives, true, body.Time)
	m.createRecords(body.Representatives, false, body.Time)
	if links := body.Links; links != nil {
		m.State.LinkVersion++
		m.activateTasks(links.Activated, body.Finished)
		m.growGroups(links.Growths, body.Time)
		for _, task := range links.Tasks {
			m.enqueueTasks(task)
		}
		m.putWatches(links.Watches)
		if links.Cursor > m.State.LinkCursor {
			m.deleteRows(watchTable, model.TimeRange{From: m.State.LinkCursor, To: links.Cursor})
			m.State.LinkCursor = links.Cursor
		}
	}
	for _, bucket := range body.LossyBuckets {
		m.editBucket(bucket).MayHaveLostSpans = true
	}
	m.deleteTasks(body.Finished)
	return commandResult{}
}
