package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// Span kinds are not part of a fingerprint, so a fragment can be the representative of traces with an external parent.
// Its record then gets HasExternalParent from one of those repeats, before the bucket is sealed.

func getParentKey(record RecordKey) key { return newKey(parentTable).addRecord(record) }

// setExternalParents applies Outcome.ExternalParents.
func (m *machine) setExternalParents(keys []RecordKey) {
	m.changeRecords(keys, func(record RecordKey, header *Header) bool {
		if header == nil {
			m.batch.Set(getParentKey(record), nil)
		}
		if header == nil || header.IsAnnounced() {
			return false
		}
		header.HasExternalParent = true
		return true
	})
}

// changeRecords stores the headers for which change returns true. change gets nil for a record that is not stored.
// keys may have duplicates, and is reordered.
func (m *machine) changeRecords(keys []RecordKey, change func(RecordKey, *Header) (isChanged bool)) {
	slices.SortFunc(keys, RecordKey.Compare)
	for _, group := range groupByBucket(slices.Compact(keys), func(record RecordKey) model.Time { return record.Bucket }) {
		var changed []*Record
		for index, header := range m.GetHeaders(group) {
			if change(group[index], header) {
				changed = append(changed, &Record{Key: group[index], Header: *header})
			}
		}
		if len(changed) > 0 {
			m.announceRecords(changed)
		}
	}
}

// takePendingParents returns the new records of body that setExternalParents did not find, and deletes their rows.
func (m *machine) takePendingParents(body *update) (records []RecordKey) {
	if len(body.Representatives) == 0 || body.Required[0].Queue == CompleteClaims {
		return nil
	}
	members := (&decoder{data: body.Representatives}).readMembers()
	m.visitPrefixes(len(members), func(index int) key { return getParentKey(members[index].Record) },
		func(index int, _, _ []byte) bool {
			records = append(records, members[index].Record)
			return true
		})
	for _, record := range records {
		m.batch.Delete(getParentKey(record))
	}
	return records
}

// announceRecords stores the headers of records, which are of one bucket and in order, and updates their flows.
func (m *machine) announceRecords(records []*Record) {
	flows := make([]Flow, len(records))
	for index, record := range records {
		flows[index] = Flow{Fingerprint: record.Key.Fingerprint, FirstSeen: record.FirstSeen}
	}
	m.inheritFlows(flows)
	builder := flowIndex.newBuilder(records[0].Key.Bucket, m.takeTaskNumber(), m.batch.Set)
	m.addLargeClaims(flows, nil, func(mark Mark, _ model.Time) bool { return mark == Partial })
	for index, record := range records {
		flow := &flows[index]
		flow.addBucket(record.Key.Bucket, record.Mark == Partial && record.Novelty == NoNovelty)
		flow.addRecord(record, m.settings)
		builder.AddEntry(flow.Fingerprint[:], flow.appendEntry(nil))
		m.batch.Set(newKey(headerTable).addRecord(record.Key), appendHeader(nil, &record.Header))
	}
	m.changeSegments(segmentChange{Table: flowIndex, Added: builder.Finish()})
	m.enqueueFirstRecords(packFirstRecords(records))
}
