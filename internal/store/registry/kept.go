package registry

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// A kept trace is the representative of a kept record, which has a link group like the record of a flow, but no shape,
// no counts and no entry in the flow table. The Bucket of its key is keptOffset after the start of its bucket. So it
// expires with that bucket, while no read of the bucket's records finds it, and its groups have a budget of their own.

const keptOffset model.Time = 1

// PinnedLabel is the name under which pinned traces are listed. No rule has it.
const PinnedLabel = ""

// GetKeptKey returns the key of the kept record of trace. Its fingerprint is a hash of trace within the range of
// model.TraceKey.GetKeptShard.
func GetKeptKey(settings model.Settings, trace model.TraceKey) RecordKey {
	record := RecordKey{
		Bucket:      settings.GetBucket(trace.Start).From + keptOffset,
		Fingerprint: xxh3.Hash128(key{}.addTrace(trace)).Bytes(),
	}
	shard, count := uint64(trace.GetKeptShard(settings.ShardCount)), uint64(settings.ShardCount)
	binary.BigEndian.PutUint32(record.Fingerprint[:], uint32((shard<<32+count-1)/count))
	return record
}

// IsKept reports whether k is a result of GetKeptKey.
func (k RecordKey) IsKept(settings model.Settings) bool {
	return !k.IsProvisional() && k.Bucket-settings.GetBucket(k.Bucket).From == keptOffset
}

// getRoles returns Membership.IsRepresentative and Membership.IsKept for the first member of record.
func (s *rowSnapshot) getRoles(record RecordKey) (isRepresentative, isKept bool) {
	isKept = record.IsKept(s.settings)
	return !isKept, isKept
}

// PinSource is the place from which the kept record of a pin gets its spans.
type PinSource uint8

// The sources.
const (
	FromLogs PinSource = iota
	// FromOwnRecord needs no kept record, because the trace is already stored until its bucket expires.
	FromOwnRecord
	// FromGroup copies a linked trace that the logs have released. It needs model.FormatVersion7.
	FromGroup
)

// pin is the body of a pinCommand.
type pin struct {
	Trace model.TraceKey
	// IsStored stands for FromOwnRecord, and IsCopied for FromGroup.
	IsStored bool
	IsCopied bool `cbor:",omitempty"`
	// CountsFromClose starts the lookback at the close of the window. It needs model.FormatVersion7.
	CountsFromClose bool `cbor:",omitempty"`
}

// PinTrace lists trace under PinnedLabel and, unless source is FromOwnRecord, enqueues it. It returns false, and has no
// effect, if the bucket has expired, or if source is FromLogs and the spans may have been released.
func (c *Client) PinTrace(ctx context.Context, trace model.TraceKey, source PinSource) (isPinned bool, err error) {
	result, err := c.proposeCommand(ctx, trace.GetKeptShard(len(c.shards)), pinCommand, pin{
		Trace: trace, IsStored: source == FromOwnRecord, IsCopied: source == FromGroup,
		CountsFromClose: c.view.GetState().AllowsFormat(model.FormatVersion7),
	})
	return result.GrantedCount > 0, err
}

func (m *machine) pinTrace(body pin) commandResult {
	start, anchor := body.Trace.Start, max(body.Trace.Start, m.State.Progress.Cursor)
	recoverableFrom := anchor.Add(-m.settings.Lookback)
	if body.CountsFromClose {
		recoverableFrom = recoverableFrom.Add(-m.settings.Window)
	}
	switch rowKey := getLabelPrefix(PinnedLabel).addTrace(body.Trace); {
	case start < m.State.ExpiredBefore:
		return commandResult{}
	case m.hasRow(rowKey) && !body.IsCopied:
	case body.IsStored:
		m.batch.Set(rowKey, nil)
	case start < recoverableFrom && !body.IsCopied:
		return commandResult{}
	default:
		m.batch.Set(rowKey, nil)
		m.enqueueKeptTraces(anchor, []model.TraceKey{body.Trace})
	}
	return commandResult{GrantedCount: 1}
}

// PutKeptCopies adds the records of those of claims, from KeptClaims, whose traces a shard has, and returns the others.
func (c *Client) PutKeptCopies(ctx context.Context, writer *Writer, claims []Member) (missing []Member, _ error) {
	if len(claims) == 0 || !c.view.GetState().AllowsFormat(model.FormatVersion7) {
		return claims, nil
	}
	traces := make([]model.TraceKey, len(claims))
	for index, claim := range claims {
		traces[index] = claim.Trace
	}
	copies, err := c.CopyTraces(ctx, writer, traces, nil)
	for _, claim := range claims {
		if copied, isCopied := copies[claim.Trace]; isCopied {
			writer.PutRepresentative(Representative{
				Record: claim.Record, Trace: StoredTrace{TraceKey: claim.Trace, Location: copied.Location},
				SpanCount: copied.SpanCount, LinkTargets: copied.LinkTargets,
			})
		} else {
			missing = append(missing, claim)
		}
	}
	return missing, err
}

func (m *machine) enqueueKeptTraces(anchor model.Time, traces []model.TraceKey) {
	task := Task{ID: TaskID{Queue: KeptClaims, Anchor: anchor}}
	for _, trace := range traces {
		task.Members = append(task.Members, Member{Record: GetKeptKey(m.settings, trace), Trace: trace})
	}
	m.enqueueTasks(task)
}

// SelectUnstoredClaims returns the distinct ones of claims, from KeptClaims, whose records are neither stored nor
// expired. A trace can be claimed by rules and by a pin.
func (s *Snapshot) SelectUnstoredClaims(claims []Member) (selected []Member) {
	slices.SortFunc(claims, func(a, b Member) int { return a.Record.Compare(b.Record) })
	claims = slices.Compact(claims)
	records := make([]RecordKey, len(claims))
	for index, claim := range claims {
		records[index] = claim.Record
	}
	for index, header := range s.GetHeaders(records) {
		if header == nil && records[index].Bucket >= s.State.ExpiredBefore {
			selected = append(selected, claims[index])
		}
	}
	return selected
}

// checkKeptBuckets returns the reason for rejecting body, or "". The bucket of a pinned trace may be sealed, and so can
// expire while the trace is being stored.
func (m *machine) checkKeptBuckets(body *update) string {
	if len(body.Created) > 0 && body.Required[0].Queue == KeptClaims && body.Created[0].Start < m.State.ExpiredBefore {
		return fmt.Sprintf("the bucket of the kept records at %s has expired", body.Created[0].Start)
	}
	return ""
}

// getLabelPrefix returns the prefix of the rows of the traces that are kept for a rule's name or for PinnedLabel.
func getLabelPrefix(label string) key {
	return slices.Clip(append(append(newKey(keptLabelTable), byte(len(label))), label...))
}

// expireKeptLabels deletes the rows of the traces that opened before ShardState.ExpiredBefore, with one seek for each
// label.
func (m *machine) expireKeptLabels() {
	for lower := newKey(keptLabelTable); lower != nil; {
		var prefix key
		var oldest model.Time
		m.scanRows(lower, newKey(keptLabelTable).getEnd(), func(rowKey, _ *decoder) bool {
			prefix = getLabelPrefix(string(rowKey.readBytes(int(rowKey.readBytes(1)[0]))))
			oldest = rowKey.readTime()
			return false
		})
		if prefix == nil {
			return
		}
		if oldest < m.State.ExpiredBefore {
			m.batch.DeleteRange(prefix, prefix.addTime(m.State.ExpiredBefore))
		}
		lower = prefix.getEnd()
	}
}

// KeptQuery selects the last Limit traces of Label that are before Before and opened at or after From.
type KeptQuery struct {
	Label  string
	From   model.Time
	Before model.TraceKey
	Limit  int
}

var listKeptMethod = newReadMethod[KeptQuery, []model.TraceKey]("registry.ListKept")

// ListKeptTraces returns shard's traces for query, the newest first. Their records may not be stored yet.
func (c *Client) ListKeptTraces(ctx context.Context, shard model.Shard, query KeptQuery) ([]model.TraceKey, error) {
	return callShard(ctx, c, listKeptMethod, shard, query)
}

func (s *Snapshot) listKeptTraces(query KeptQuery) (traces []model.TraceKey) {
	prefix := getLabelPrefix(query.Label)
	if query.From > query.Before.Start {
		return nil
	}
	s.recordError(s.reader.ScanReverse(prefix.addTime(query.From), prefix.addTrace(query.Before),
		s.adaptVisitor(func(rowKey, _ *decoder) bool {
			rowKey.readBytes(len(prefix) - 1)
			traces = append(traces, rowKey.readTrace())
			return len(traces) < query.Limit
		})))
	return traces
}
