package registry

import (
	"context"
	"slices"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

// Whether a flow is new is known only once all shards have stored the records that opened no later than its first one.
// Until then that record has the novelty PendingFlow, and is in a batch of first records, which holds the shard's
// cursor and so the sealing. The batches also have the first records of the incomplete shapes, for the shape index.

// Novelty tells whether a record announces its flow.
type Novelty uint8

// The values of Novelty. Only KnownFlow can change to PendingFlow, and only PendingFlow to NewFlow or SubsetFlow.
const (
	// NoNovelty is that of a record from before model.FormatVersion6, for which the marks decide.
	NoNovelty Novelty = iota
	// KnownFlow is that of a fragment, and of a flow's later records.
	KnownFlow
	PendingFlow
	NewFlow
	SubsetFlow
)

// Verdict is the final novelty of a record.
type Verdict struct {
	_      struct{} `cbor:",toarray"`
	Record RecordKey
	// SubsetOf is nil for a new flow.
	SubsetOf *model.Fingerprint
	// MayBePartial sets the mark Partial.
	MayBePartial bool
}

// BatchID identifies a batch of first records. Anchor is as in TaskID.
type BatchID struct {
	_      struct{} `cbor:",toarray"`
	Anchor model.Time
	Number uint64
}

func (id BatchID) getKey() key {
	return newKey(firstRecordTable).addTime(id.Anchor).addInteger(id.Number)
}

// Judgement is the body of a judgeCommand.
type Judgement struct {
	Verdicts []Verdict
	// Finished lists the batches that have no pending record after Verdicts.
	Finished []BatchID
}

// CommitJudgement applies judgement. A record keeps its first verdict.
func (s *Shard) CommitJudgement(ctx context.Context, judgement Judgement) error {
	_, err := s.proposeOwnCommand(ctx, consensus.AttachedRows{}, encodeCommand(judgeCommand, judgement))
	return err
}

// isEvidenceOfFlow reports whether the record counts for Flow.FirstWhole. A fragment can have the fingerprint of a flow
// with an external parent, which is then still new.
func (h *Header) isEvidenceOfFlow(isMarked bool) bool {
	return h.IsAnnounced() && (h.Novelty != NoNovelty || !isMarked)
}

// isFirstRecord reports whether record, which Flow.addRecord has completed, belongs in a batch of first records.
func isFirstRecord(record *Record) bool {
	return record.Novelty == PendingFlow || record.Novelty == KnownFlow && record.FirstSeen == record.Key.Bucket
}

// packFirstRecords returns those of records that isFirstRecord selects, as appendMembers does.
func packFirstRecords(records []*Record) (members []byte) {
	for _, record := range records {
		if isFirstRecord(record) {
			members = key(members).addRecord(record.Key).addTrace(record.Representative)
		}
	}
	return members
}

// firstRecords is a result of packFirstRecords, and the ShardState.ExpiredBefore at which the writer read the flows.
type firstRecords struct {
	_             struct{} `cbor:",toarray"`
	Members       []byte
	ExpiredBefore model.Time
}

// selectFirstRecords returns update.FirstRecords.
func (s *Snapshot) selectFirstRecords(records []*Record) *firstRecords {
	if !slices.ContainsFunc(records, func(record *Record) bool { return record.Novelty != NoNovelty }) {
		return nil
	}
	return &firstRecords{Members: packFirstRecords(records), ExpiredBefore: s.State.ExpiredBefore}
}

// completeFirstRecords returns the first records of body, which is not applied yet. It adds those whose flows have
// expired since the writer read them, because the shape index may have dropped these flows.
func (m *machine) completeFirstRecords(body *update) []byte {
	first := body.FirstRecords
	if first == nil {
		return nil
	}
	if first.ExpiredBefore == m.State.ExpiredBefore {
		return first.Members
	}
	isFirst := map[RecordKey]bool{}
	for _, member := range (&decoder{data: first.Members}).readMembers() {
		isFirst[member.Record] = true
	}
	members := (&decoder{data: body.Representatives}).readMembers()
	fingerprints := make([]model.Fingerprint, len(members))
	for index, member := range members {
		fingerprints[index] = member.Record.Fingerprint
	}
	var selected []Member
	for index, lifetime := range m.getLifetimes(fingerprints) {
		if lifetime.To == 0 || isFirst[members[index].Record] {
			selected = append(selected, members[index])
		}
	}
	return appendMembers(nil, selected)
}

// enqueueFirstRecords takes a result of packFirstRecords.
func (m *machine) enqueueFirstRecords(members []byte) {
	for chunk := range slices.Chunk(members, maxRowMembers*memberSize) {
		id := BatchID{Anchor: noAnchor, Number: m.takeTaskNumber()}
		for _, member := range (&decoder{data: chunk}).readMembers() {
			id.Anchor = min(id.Anchor, member.Trace.Start)
		}
		// The cursor may have passed the start of a record that gets its external parent from a repeat.
		id.Anchor = max(id.Anchor, m.State.Progress.Cursor)
		m.batch.Set(id.getKey(), chunk)
		if m.State.UnjudgedFrom == 0 || id.Anchor < m.State.UnjudgedFrom {
			m.State.UnjudgedFrom = id.Anchor
		}
	}
}

// scanFirstRecords visits the batches in order of anchor, with their members still encoded.
func (s *Snapshot) scanFirstRecords(visit func(id BatchID, members *decoder) bool) {
	if s.State.UnjudgedFrom == 0 {
		return
	}
	prefix := newKey(firstRecordTable)
	s.scanRows(slices.Clone(prefix).addTime(s.State.UnjudgedFrom), prefix.getEnd(), func(rowKey, value *decoder) bool {
		return visit(BatchID{Anchor: rowKey.readTime(), Number: rowKey.readInteger()}, value)
	})
}

func (m *machine) applyJudgement(judgement Judgement) commandResult {
	keys := make([]RecordKey, len(judgement.Verdicts))
	for index, verdict := range judgement.Verdicts {
		keys[index] = verdict.Record
	}
	for index, header := range m.GetHeaders(keys) {
		if header != nil && header.Novelty == PendingFlow {
			header.applyVerdict(judgement.Verdicts[index])
			m.batch.Set(newKey(headerTable).addRecord(keys[index]), appendHeader(nil, header))
		}
	}
	for _, id := range judgement.Finished {
		m.batch.Delete(id.getKey())
	}
	var oldest model.Time
	m.scanFirstRecords(func(id BatchID, _ *decoder) bool {
		oldest = id.Anchor
		return false
	})
	m.State.UnjudgedFrom = oldest
	return commandResult{}
}

func (h *Header) applyVerdict(verdict Verdict) {
	h.Novelty = NewFlow
	if verdict.SubsetOf != nil {
		h.Novelty, h.SubsetOf = SubsetFlow, *verdict.SubsetOf
	}
	if verdict.MayBePartial {
		h.Mark = Partial
	}
}
