package registry

import (
	"slices"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// maxReplicatedRuns limits the runs of a flow row in a command. The rows of a batch of intermittent flows could
// otherwise exceed consensus.MaxCommandSize.
const maxReplicatedRuns = 16

// Runs is a list of disjoint ranges in ascending order. It has a packed encoding, because a rare
// flow has hundreds of them.
type Runs []model.TimeRange

// MarshalBinary encodes the differences of successive bounds as varints.
func (r Runs) MarshalBinary() (data []byte, err error) {
	var end model.Time
	for _, run := range r {
		data, end = appendVarints(data, uint64(run.From-end), uint64(run.To-run.From)), run.To
	}
	return data, nil
}

// UnmarshalBinary decodes the result of MarshalBinary.
func (r *Runs) UnmarshalBinary(data []byte) error {
	const typicalRunSize = 6
	*r = make(Runs, 0, len(data)/typicalRunSize)
	packed := decoder{data: data}
	for run := (model.TimeRange{}); packed.hasMore(); *r = append(*r, run) {
		run.From = run.To + model.Time(packed.readVarint())
		run.To = run.From + model.Time(packed.readVarint())
	}
	return packed.err
}

// trimRuns removes the times that are less than before, and reports whether any run remains.
func (f *Flow) trimRuns(before model.Time) bool {
	f.Runs = slices.DeleteFunc(f.Runs, func(run model.TimeRange) bool { return run.To <= before })
	if len(f.Runs) > 0 {
		f.Runs[0].From = max(f.Runs[0].From, before)
	}
	return len(f.Runs) > 0
}

// flowRows holds values of the flow table as stored, so that only the receiver decodes them.
type flowRows struct {
	Values        [][]byte
	ExpiredBefore model.Time
}

// decodeFlows returns the flows that have a retained bucket.
func (r flowRows) decodeFlows() ([]Flow, error) {
	flows, count := make([]Flow, len(r.Values)), 0
	for _, value := range r.Values {
		if err := codec.Decode(value, &flows[count]); err != nil {
			return nil, err
		}
		if flows[count].trimRuns(r.ExpiredBefore) {
			count++
		}
	}
	return flows[:count], nil
}

// readFlows overwrites each of flows with the stored flow of its fingerprint, if there is one.
func (s *Snapshot) readFlows(flows []Flow) {
	s.visitRows(len(flows), func(index int) key { return newKey(flowTable).addID(flows[index].Fingerprint) },
		func(index int, value []byte) { s.decodeValue(value, &flows[index]) })
}

// loadFlows returns the flows of records, which are in bucket order. It creates those that are not stored.
func (s *Snapshot) loadFlows(records []*Record) map[model.Fingerprint]*Flow {
	flows, byFingerprint := make([]Flow, 0, len(records)), make(map[model.Fingerprint]*Flow, len(records))
	for index := range records {
		if record := records[index].Key; byFingerprint[record.Fingerprint] == nil {
			flows = append(flows, Flow{Fingerprint: record.Fingerprint, FirstSeen: record.Bucket})
			byFingerprint[record.Fingerprint] = &flows[len(flows)-1]
		}
	}
	s.readFlows(flows)
	return byFingerprint
}

// addRecord adds the record of bucket. The claims of a flow are in one queue, so its buckets arrive in
// ascending order.
func (f *Flow) addRecord(header *Header, bucket model.TimeRange) {
	f.IsAnnounced = f.IsAnnounced || header.IsAnnounced()
	if last := len(f.Runs) - 1; last >= 0 && f.Runs[last].To == bucket.From {
		f.Runs[last].To = bucket.To
	} else {
		f.Runs = append(f.Runs, bucket)
	}
}

// extendFlows adds the bucket of each of keys, whose records are stored, to its flow.
func (m *machine) extendFlows(keys []RecordKey) {
	records := make([]*Record, 0, len(keys))
	for index, header := range m.GetHeaders(keys) {
		if header != nil {
			records = append(records, &Record{Key: keys[index], Header: *header})
		}
	}
	flows := m.loadFlows(records)
	for _, record := range records {
		flow := flows[record.Key.Fingerprint]
		flow.addRecord(&record.Header, m.settings.GetBucket(record.Key.Bucket))
		m.batch.Set(newKey(flowTable).addID(flow.Fingerprint), codec.Encode(flow))
	}
}

// trimFlows removes the expired buckets from the flows of members, and deletes those that have no others.
func (m *machine) trimFlows(members []Member) {
	var flows []Flow
	for index, member := range members {
		if index == 0 || member.Record != members[index-1].Record {
			flows = append(flows, Flow{Fingerprint: member.Record.Fingerprint})
		}
	}
	m.readFlows(flows)
	for _, flow := range flows {
		if rowKey := newKey(flowTable).addID(flow.Fingerprint); flow.trimRuns(m.State.ExpiredBefore) {
			m.batch.Set(rowKey, codec.Encode(&flow))
		} else {
			m.batch.Delete(rowKey)
		}
	}
}
