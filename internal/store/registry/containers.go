package registry

import (
	"slices"
	"strings"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/subset"
)

// containerPageSize is the number of flows that readContainers reads at once.
const containerPageSize = 1024

// visitShapes calls visit with the shape of each of headers that is not nil, until it returns false. flow is nil if it
// is lost. It has about maxPageSize bytes of them in memory.
func (s *Snapshot) visitShapes(
	headers []*Header, identity model.IdentityHistory, visit func(index int, flow *shape.Shape) bool,
) {
	var shapes shape.Decoder
	for from := 0; from < len(headers) && s.err == nil; {
		var indexes []int
		var batch []*Header
		for size := 0; from < len(headers) && size < maxPageSize; from++ {
			if header := headers[from]; header != nil {
				indexes, batch = append(indexes, from), append(batch, header)
				size += header.shapeLocation.size
			}
		}
		for position, encoded := range s.readShapes(batch, identity) {
			var flow *shape.Shape
			var err error
			if encoded != nil {
				flow, err = shapes.Decode(encoded)
			}
			if s.recordError(err); s.err != nil || !visit(indexes[position], flow) {
				return
			}
		}
	}
}

// visitRepresentative passes the parts of header's representative to visit, and reports whether it has passed all. A
// lost block does not fail s.
func (s *packSnapshot) visitRepresentative(header *Header, visit func(part []byte) error) (isWhole bool) {
	trace := s.openTrace(header.location)
	return !s.CatchLostBlock(func() { s.recordError(trace.VisitParts(maxInlineTraceSize, visit)) }) && s.err == nil
}

// openTrace returns a trace that reads location in parts.
func (s *packSnapshot) openTrace(location Location) stored.Trace {
	return s.erasures.FilterTrace(location.start, s.openUnerasedTrace(location))
}

func (s *packSnapshot) openUnerasedTrace(location Location) stored.Trace {
	return stored.Trace{ReadAt: func(offset int) ([]byte, int, error) {
		data, totalSize := s.readPart(location, offset)
		return data, totalSize, s.err
	}}
}

func omitsUnnamedServices(flow *shape.Shape) bool {
	_, omitsAny := flow.ListOmittedServices()
	return omitsAny
}

// completeOmittedServices reads the services that flow omits from header's representative, unless flow names them all.
// It would otherwise have every label, and so contain unrelated flows.
func (s *Snapshot) completeOmittedServices(header *Header, flow *shape.Shape) {
	if !omitsUnnamedServices(flow) {
		return
	}
	var describer otlp.Describer
	spanCounts, rules := map[string]int{}, new(model.IdentityRules)
	isWhole := s.visitRepresentative(header, func(part []byte) error {
		return describer.VisitSpans(part, rules, func(span *otlp.SpanDescription) {
			spanCounts[strings.Clone(span.Service)]++
		})
	})
	if isWhole {
		flow.SetOmittedServices(spanCounts)
	}
}

// addContainer takes a result of visitShapes. header may be nil if flow names all services that it omits.
func (s *Snapshot) addContainer(
	list *containerList, fingerprint model.Fingerprint, lifetime model.TimeRange, header *Header, flow *shape.Shape,
) {
	if flow == nil {
		list.lost = append(list.lost, lostFlow{fingerprint: fingerprint, from: lifetime.From})
		return
	}
	s.completeOmittedServices(header, flow)
	if container, isValid := subset.NewContainer(fingerprint, lifetime, flow); isValid {
		list.containers = append(list.containers, container)
	}
}

// readContainers returns the containers of a page of the flows from the key from on, and page.Next. No candidate opens
// before the bucket of state.Cursor, so only the later flows need the header of their first record.
func (s *Snapshot) readContainers(from key, state *state.State) (list containerList, next []byte) {
	var keys []RecordKey
	var lifetimes []model.TimeRange
	var shapes shape.Decoder
	var flow Flow
	exactFrom := max(state.Settings.GetBucket(state.Cursor).From, s.State.ExpiredBefore)
	rows := scan{Lower: from, Upper: newKey(flowTable).getEnd(), PageSize: containerPageSize}
	next = readPage(s, rows, s.scanTable, func(rowKey, value *decoder) (_ struct{}, size int) {
		s.recordError(flow.readEntry(value.data))
		_, end := flow.Runs.MeasureOverlap(model.TimeRange{To: allBuckets})
		record := RecordKey{Bucket: end.Add(-s.settings.Bucket), Fingerprint: rowKey.readID()}
		lifetime := model.TimeRange{From: flow.FirstSeen, To: end}
		if flow.FirstSeen >= exactFrom {
			record.Bucket = flow.FirstSeen
		} else if flow.Shape != nil {
			decoded, err := shapes.Decode(flow.Shape)
			s.recordError(err)
			if err == nil && !mayLackLabels(decoded, flow.FirstSeen, state) && !omitsUnnamedServices(decoded) {
				s.addContainer(&list, record.Fingerprint, lifetime, nil, decoded)
				return struct{}{}, idSize
			}
		}
		keys, lifetimes = append(keys, record), append(lifetimes, lifetime)
		return struct{}{}, idSize
	}).Next
	// A first record that is a large trace may not be stored yet. It then follows in a batch of first records.
	headers := s.GetHeaders(keys)
	s.visitShapes(headers, state.Identity, func(index int, flow *shape.Shape) bool {
		if lifetimes[index].From >= exactFrom {
			lifetimes[index].From = headers[index].Representative.Start
		}
		if flow != nil {
			flow = s.completeShape(headers[index], flow, state)
		}
		s.addContainer(&list, keys[index].Fingerprint, lifetimes[index], headers[index], flow)
		return true
	})
	return list, next
}

// readFirstContainers returns the containers of keys, which are in a batch of first records. The index
// may have a few of them already.
func (s *Snapshot) readFirstContainers(keys []RecordKey, identity model.IdentityHistory) (list containerList) {
	headers := s.GetHeaders(keys)
	s.visitShapes(headers, identity, func(index int, flow *shape.Shape) bool {
		record, header := keys[index], headers[index]
		lifetime := model.TimeRange{From: header.FirstSeen, To: record.Bucket.Add(s.settings.Bucket)}
		if header.FirstSeen == record.Bucket {
			lifetime.From = header.Representative.Start
		}
		s.addContainer(&list, record.Fingerprint, lifetime, header, flow)
		return true
	})
	return list
}

// getLifetimes returns the times from the first bucket to the end of the last for each of fingerprints, or zero.
func (s *tableSnapshot) getLifetimes(fingerprints []model.Fingerprint) []model.TimeRange {
	flows := make([]Flow, len(fingerprints))
	for index, fingerprint := range fingerprints {
		flows[index] = Flow{Fingerprint: fingerprint, FirstSeen: allBuckets}
	}
	lifetimes := make([]model.TimeRange, len(flows))
	for index, end := range s.inheritFlows(flows) {
		if end != 0 {
			lifetimes[index] = model.TimeRange{From: flows[index].FirstSeen, To: end}
		}
	}
	return lifetimes
}

func listRecordKeys(members []Member) []RecordKey {
	keys := slices.Grow([]RecordKey(nil), len(members))
	for _, member := range members {
		keys = append(keys, member.Record)
	}
	return keys
}
