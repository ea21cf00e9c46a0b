package registry

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// maxRowsSize is the size in bytes at which rows continue in another command. It bounds the time for
// which one worker's traces delay the commands of another.
const maxRowsSize = 1 << 20

// Representative is the stored trace of a winning claim.
type Representative struct {
	Record            RecordKey
	Trace             StoredTrace
	IsComplete        bool
	HasExternalParent bool
	SpanCount         int
	// LinkTargets and Shape are not retained.
	LinkTargets []model.TraceID
	Shape       []byte
}

// rowBuffer collects rows as the beginnings of commands of kind updateCommand.
type rowBuffer struct {
	full    [][]byte
	current []byte
	// isAtomic keeps all further rows in current.
	isAtomic bool
}

func newRowBuffer() rowBuffer { return rowBuffer{current: []byte{formatVersion, byte(updateCommand)}} }

func (b *rowBuffer) addRow(rowKey, value []byte) {
	if !b.isAtomic && len(b.current)+len(rowKey)+len(value) > maxRowsSize {
		b.full = append(b.full, b.current)
		b.current = []byte{formatVersion, byte(updateCommand)}
	}
	b.current = bufferpool.Resize(b.current, len(b.current)+2*integerSize+len(rowKey)+len(value))[:len(b.current)]
	b.current = append(append(appendVarints(b.current, uint64(len(rowKey)), uint64(len(value))), rowKey...), value...)
}

// Writer prepares the rows for one batch of tasks on the leader, so that the replicas only copy them.
// Nothing that it writes is readable before Commit. It must be discarded after Commit or an error.
type Writer struct {
	shard          *Shard
	required       []TaskID
	rows           rowBuffer
	blocks         blockBuffer
	traces, shapes packWriter
	// entries belongs to the compact traces, and encodedTrace holds the last of them.
	entries      packWriter
	encodedTrace []byte
	records      []*Record
	// merge, unless nil, describes the next command of the merge that uses the writer.
	merge *mergePart
	// flushResult, unless nil, receives the result of the flush that StartFlush has started.
	flushResult chan error
	// The remaining fields belong to registerPacks.
	packQueue             Queue
	registered            *unfinishedPacks
	hasCheckedPredecessor bool
}

// NewWriter returns a Writer for traces that opened at or before newestStart. Its commands fail
// unless the required tasks exist, so of two writers for the same task, only one takes effect.
func (s *Shard) NewWriter(newestStart model.Time, required ...TaskID) *Writer {
	w := &Writer{shard: s, required: required, rows: newRowBuffer(), packQueue: DirectLinks}
	if len(required) > 0 {
		w.packQueue = required[0].Queue
	}
	w.traces, w.shapes = newPackWriter(&w.blocks, newestStart), newPackWriter(&w.blocks, newestStart)
	w.entries = packWriter{blocks: &w.blocks, block: blockID{pack: w.traces.block.pack.getEntryPack()}}
	w.traces.sharedOffsets, w.entries.sharedOffsets = map[xxh3.Uint128]int{}, map[xxh3.Uint128]int{}
	return w
}

// NewLargeMemberWriter is NewWriter for large linked traces, which are written concurrently with other link work.
func (s *Shard) NewLargeMemberWriter(newestStart model.Time) *Writer {
	w := s.NewWriter(newestStart)
	w.packQueue = DeferredIndirectLinks
	return w
}

// LaneCount is the number of Writers that a shard can have for LargeClaims at a time.
const LaneCount = 4

// SetLane precedes all other calls of a Writer for LargeClaims. Concurrent ones need distinct lanes below LaneCount.
func (w *Writer) SetLane(lane int) {
	const lanePackQueues Queue = 112 // No task has these.
	if lane > 0 {
		w.packQueue = lanePackQueues + Queue(lane)
	}
}

// PutTrace copies the link targets and the TracesData of a trace, and returns their location.
func (w *Writer) PutTrace(linkTargets []model.TraceID, data []byte) Location {
	return w.traces.writeContent(linkTargets, data)
}

// ExtendTrace appends data to the trace at location, which is the writer's last, and flushes the writer.
func (w *Writer) ExtendTrace(ctx context.Context, location *Location, data []byte) error {
	for part := range slices.Chunk(data, maxRowsSize) {
		w.traces.writeBytes(part)
		if err := w.Flush(ctx); err != nil {
			return err
		}
	}
	location.size += len(data)
	return nil
}

// PutRepresentative adds the record of a claim that is in one of the writer's required tasks.
func (w *Writer) PutRepresentative(r Representative) {
	w.putUnresolvedLinks(r.Record, r.LinkTargets)
	w.putRecord(r)
}

// PutLargeRepresentative is PutRepresentative for any number of links. It flushes the writer.
func (w *Writer) PutLargeRepresentative(ctx context.Context, r Representative) error {
	const linksPerFlush = 16 << 10
	for targets := range slices.Chunk(r.LinkTargets, linksPerFlush) {
		w.putUnresolvedLinks(r.Record, targets)
		if err := w.Flush(ctx); err != nil {
			return err
		}
	}
	w.putRecord(r)
	return nil
}

func (w *Writer) putUnresolvedLinks(record RecordKey, targets []model.TraceID) {
	for _, target := range targets {
		w.rows.addRow(getUnresolvedKey(record, target), key{}.addInteger(1))
	}
}

func (w *Writer) putRecord(r Representative) {
	w.records = append(w.records, &Record{Key: r.Record, Header: Header{
		IsComplete: r.IsComplete, HasExternalParent: r.HasExternalParent,
		Representative: r.Trace.TraceKey, SpanCount: r.SpanCount,
		MemberCount: 1, UnresolvedCount: len(r.LinkTargets), Shape: slices.Clone(r.Shape),
		location: r.Trace.Location, shapeLocation: w.shapes.writeContent(nil, r.Shape), task: w.required[0].getNextID(),
	}})
}

// StartFlush proposes the full blocks in the background, unless an earlier call still does. It does not block, and
// returns the error of that earlier call. WaitForFlush must follow before the writer is discarded.
func (w *Writer) StartFlush(ctx context.Context) error {
	isRunning := w.flushResult != nil && len(w.flushResult) == 0
	if isRunning || len(w.blocks.full) == 0 {
		return nil
	}
	if err := w.WaitForFlush(); err != nil {
		return err
	}
	fullBlocks, result := w.blocks.full, make(chan error, 1)
	w.blocks.full, w.flushResult = nil, result
	go func() { result <- w.proposeFullBlocks(ctx, fullBlocks, true) }()
	return nil
}

// WaitForFlush returns the result of the flush that StartFlush has started, if any.
func (w *Writer) WaitForFlush() error {
	result := w.flushResult
	if result == nil {
		return nil
	}
	w.flushResult = nil
	return <-result
}

// proposeFullBlocks takes the isPartial of registerPacks.
func (w *Writer) proposeFullBlocks(ctx context.Context, blocks []consensus.AttachedRows, isPartial bool) error {
	if err := w.registerPacks(ctx, isPartial); err != nil {
		return err
	}
	return w.shard.proposeBlocks(ctx, blocks)
}

// Flush proposes the full commands, which bounds the writer's memory.
func (w *Writer) Flush(ctx context.Context) error {
	if err := w.WaitForFlush(); err != nil {
		return err
	}
	fullBlocks, fullRows := w.blocks.full, w.rows.full
	w.blocks.full, w.rows.full = nil, nil
	if err := w.proposeFullBlocks(ctx, fullBlocks, len(fullBlocks)+len(fullRows) > 0); err != nil {
		return err
	}
	for _, rows := range fullRows {
		if err := w.proposeRows(ctx, rows, &update{}); err != nil {
			return err
		}
	}
	return nil
}

// Commit atomically creates the records and applies outcome. It fails if outcome.Links has an old version.
func (w *Writer) Commit(ctx context.Context, outcome Outcome) error {
	body, err := w.prepareUpdate(ctx, outcome)
	if err != nil {
		return err
	}
	return w.proposeRows(ctx, w.rows.current, body)
}

// prepareUpdate writes all but the last command, and returns the body of that one.
func (w *Writer) prepareUpdate(ctx context.Context, outcome Outcome) (*update, error) {
	w.traces.finishBlock()
	w.shapes.finishBlock()
	w.entries.finishBlock()
	if err := w.Flush(ctx); err != nil {
		return nil, err
	}
	body := &update{Time: w.shard.view.GetTime(), FinishedPacks: w.registered, Outcome: outcome}
	if links := outcome.Links; links != nil {
		links.PackNumber = w.traces.block.pack.number
		w.selectWatchFormat(links)
	}
	w.addArchiveWork(body)
	if len(w.records) == 0 {
		return body, nil
	}
	return body, w.shard.Read(func(snapshot *Snapshot) { w.addRecords(snapshot, body) })
}

func (w *Writer) addRecords(snapshot *Snapshot, body *update) {
	w.rows.isAtomic = true
	for _, records := range groupByBucket(w.records, func(record *Record) model.Time { return record.Key.Bucket }) {
		sortByFingerprint(records)
	}
	body.Representatives = make([]byte, 0, len(w.records)*memberSize)
	for _, record := range w.records {
		record.StoredAt = body.Time
		body.addRecord(record)
	}
	w.addRecordSegments(snapshot, body)
}

// addRecordSegments adds the segments of the records, which are in order of key, to the rows and to body.
func (w *Writer) addRecordSegments(snapshot *Snapshot, body *update) {
	if w.packQueue != KeptClaims {
		flows := snapshot.buildFlowSegment(w.records, body.Claims, w.shard.view.GetState(), w.rows.addRow)
		body.Segments, body.FirstRecords = append(body.Segments, flows), snapshot.selectFirstRecords(w.records)
	}
	indexEntries := make([]indexEntry, 0, len(w.records))
	var value []byte
	for bucket, records := range groupByBucket(w.records, func(record *Record) model.Time { return record.Key.Bucket }) {
		id := tableID{Bucket: bucket, Table: headerTable}
		builder := id.newBuilder(bucket, rand.Uint64(), w.rows.addRow)
		for _, record := range records {
			value = appendHeader(value[:0], &record.Header)
			builder.AddEntry(record.Key.Fingerprint[:], value)
			indexEntries = append(indexEntries, indexEntry{hash: hashTraceID(record.Representative.ID), record: record.Key})
		}
		body.Segments = append(body.Segments, segmentChange{Table: id, Added: builder.Finish()})
	}
	body.Segments = append(body.Segments, buildIndexSegment(indexEntries, rand.Uint64(), w.rows.addRow))
}

// appendUpdate completes the updateCommand that begins with rows, which it may recycle.
func appendUpdate(rows []byte, body *update) []byte {
	encoded := codec.Encode(body)
	return bufferpool.Append(bufferpool.Append(rows, encoded), key{}.addInteger(uint64(len(encoded))))
}

// proposeRows recycles rows.
func (w *Writer) proposeRows(ctx context.Context, rows []byte, body *update) error {
	body.Required, body.Merge = w.required, w.merge
	command := appendUpdate(rows, body)
	defer bufferpool.Put(command)
	if w.merge != nil {
		w.merge.IsContinuation = true
	} else {
		w.shard.writtenBytes.Add(int64(w.blocks.current.GetSize() + len(command)))
	}
	_, err := w.shard.proposeOwnCommand(ctx, w.blocks.current, command)
	w.blocks.current = consensus.AttachedRows{}
	return err
}
