package registry

import (
	"slices"

	"flowdedup/internal/codec"
	"flowdedup/internal/model"
)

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

// loadFlows returns the flow of each of representatives, which is new if it is not stored.
func (m *machine) loadFlows(representatives []Representative) map[model.Fingerprint]*Flow {
	flows := make([]Flow, len(representatives))
	for index, representative := range representatives {
		record := representative.Member.Record
		flows[index] = Flow{Fingerprint: record.Fingerprint, IsComplete: representative.IsComplete, FirstSeen: record.Bucket}
	}
	m.visitRows(len(flows), func(index int) key { return newKey(flowTable).addID(flows[index].Fingerprint) },
		func(index int, value []byte) { m.decodeValue(value, &flows[index]) })
	byFingerprint := make(map[model.Fingerprint]*Flow, len(flows))
	for index := range flows {
		byFingerprint[flows[index].Fingerprint] = &flows[index]
	}
	return byFingerprint
}

// extendFlow adds bucket to flow and stores it. The claims of a flow are in one queue, so its
// buckets arrive in ascending order.
func (m *machine) extendFlow(flow *Flow, bucket model.TimeRange) {
	if last := len(flow.Runs) - 1; last >= 0 && flow.Runs[last].To >= bucket.From {
		flow.Runs[last].To = max(flow.Runs[last].To, bucket.To)
	} else {
		flow.Runs = append(flow.Runs, bucket)
	}
	m.batch.Set(newKey(flowTable).addID(flow.Fingerprint), codec.Encode(flow))
}

// trimFlow removes the expired buckets from a flow, and deletes it if it has no others.
func (m *machine) trimFlow(fingerprint model.Fingerprint) {
	rowKey := newKey(flowTable).addID(fingerprint)
	if flow := new(Flow); m.getValue(rowKey, flow) && flow.trimRuns(m.State.ExpiredBefore) {
		m.batch.Set(rowKey, codec.Encode(flow))
	} else {
		m.batch.Delete(rowKey)
	}
}
