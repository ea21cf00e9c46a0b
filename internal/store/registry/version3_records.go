package registry

import (
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// Version 3 has a row for each header, count, flow and membership, in place of segments. Reads merge these rows with
// the segments until they expire, so no migration rewrites them.

// readVersion3Flows overwrites each of flows with the row of its fingerprint, if there is one.
func (s *tableSnapshot) readVersion3Flows(flows []Flow) {
	s.visitRows(len(flows), func(index int) key { return newKey(flowTable).addID(flows[index].Fingerprint) },
		func(index int, value []byte) { s.decodeValue(value, &flows[index]) })
}

// loadVersion3Flows returns the flows of records, which are in bucket order. It creates those that are not stored.
func (s *tableSnapshot) loadVersion3Flows(records []*Record) map[model.Fingerprint]*Flow {
	flows, byFingerprint := make([]Flow, 0, len(records)), make(map[model.Fingerprint]*Flow, len(records))
	for index := range records {
		if record := records[index].Key; byFingerprint[record.Fingerprint] == nil {
			flows = append(flows, Flow{Fingerprint: record.Fingerprint, FirstSeen: record.Bucket})
			byFingerprint[record.Fingerprint] = &flows[len(flows)-1]
		}
	}
	s.readVersion3Flows(flows)
	return byFingerprint
}

// extendVersion3Flows adds the bucket of each of keys, whose records are stored, to its flow.
func (m *machine) extendVersion3Flows(keys []RecordKey) {
	records := make([]*Record, 0, len(keys))
	for index, header := range m.GetHeaders(keys) {
		if header != nil {
			records = append(records, &Record{Key: keys[index], Header: *header})
		}
	}
	flows := m.loadVersion3Flows(records)
	for _, record := range records {
		flow := flows[record.Key.Fingerprint]
		flow.addRecord(record, m.settings)
		m.batch.Set(newKey(flowTable).addID(flow.Fingerprint), codec.Encode(flow))
	}
}

// deleteVersion3Members deletes the index rows of expired members, and removes the expired buckets from their flows.
func (m *machine) deleteVersion3Members(members []Member) {
	var flows []Flow
	for index, member := range members {
		m.batch.Delete(getVersion3IndexKey(member.Record, member.Trace.ID))
		if index == 0 || member.Record != members[index-1].Record {
			flows = append(flows, Flow{Fingerprint: member.Record.Fingerprint})
		}
	}
	m.readVersion3Flows(flows)
	for _, flow := range flows {
		if rowKey := newKey(flowTable).addID(flow.Fingerprint); flow.TrimRuns(m.State.ExpiredBefore) {
			m.batch.Set(rowKey, codec.Encode(&flow))
		} else {
			m.batch.Delete(rowKey)
		}
	}
}

// convertVersion3Flow returns the entry that is equivalent to a row of the flow table.
func (s *tableSnapshot) convertVersion3Flow(row []byte) []byte {
	var flow Flow
	s.decodeValue(row, &flow)
	return flow.appendEntry(nil)
}
