package registry

import (
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Before model.FormatVersion6, a flow is new in its first record that has the mark Whole. Earlier releases give that
// mark to a flow that is no fragment. This one leaves the flow to its first record of version 6.

// hasStoredVersion5Records reports whether all further records of the shard get a Novelty.
func (s *Shard) hasStoredVersion5Records(state *ShardState) bool {
	return HasNovelty(s.view.GetState(), state.getStoredTo())
}

// MarkVersion5FirstRecords gives the mark Partial to the records with NoNovelty that would announce their flows with
// the marks from SetMarks.
func (w *Writer) MarkVersion5FirstRecords() error {
	records := slices.DeleteFunc(slices.Clone(w.records), func(record *Record) bool {
		return record.Novelty != NoNovelty || record.Mark != Whole || !record.IsAnnounced()
	})
	if len(records) == 0 {
		return nil
	}
	sortByFingerprint(records)
	return w.shard.Read(func(snapshot *Snapshot) {
		flows := listEmptyFlows(records)
		snapshot.inheritFirstBuckets(flows, w.shard.view.GetState())
		for _, record := range records {
			if flows[0].Fingerprint != record.Key.Fingerprint {
				flows = flows[1:]
			}
			if flows[0].FirstWhole > record.Key.Bucket {
				record.Mark = Partial
			}
		}
	})
}

// HasNovelty reports whether a record whose representative opened at start gets a Novelty. The result is final once
// the frontier has passed start.
func HasNovelty(state *state.State, start model.Time) bool {
	return state.AllowsFormat(model.FormatVersion6) && start >= state.Version6From
}

// setPartialMarks applies Outcome.PartialRecords.
func (m *machine) setPartialMarks(keys []RecordKey) {
	m.changeRecords(keys, func(_ RecordKey, header *Header) bool {
		if header == nil || header.Mark != Whole || header.IsAnnounced() {
			return false
		}
		header.Mark, header.HasExternalParent = Partial, true
		return true
	})
}

// setWholeMarks applies Outcome.WholeRecords.
func (m *machine) setWholeMarks(keys []RecordKey) {
	m.changeRecords(keys, func(_ RecordKey, header *Header) bool {
		if header == nil || header.Mark != Partial {
			return false
		}
		header.Mark = Whole
		return true
	})
}
