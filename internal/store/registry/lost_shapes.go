package registry

import (
	"errors"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/subset"
)

// All later verdicts wait for the shape index and for earlier verdicts, so neither may fail on a block that no replica
// has. A shape in such a block comes from the record's spans, or from another record of its flow.

// CatchLostBlock calls read. If that finds a block of which no replica has an intact copy, s stays usable.
func (s *rowSnapshot) CatchLostBlock(read func()) (isLost bool) {
	return s.catchError(consensus.ErrRowLost, read) != nil
}

// catchError calls read, and moves its error from s to the result if it wraps target.
func (s *rowSnapshot) catchError(target error, read func()) (caught error) {
	if s.err != nil {
		return nil
	}
	if read(); errors.Is(s.err, target) {
		caught, s.err = s.err, nil
	}
	return caught
}

// readShapes returns the encoded shape of each of headers, or nil if no replica has that or the representative.
func (s *Snapshot) readShapes(headers []*Header, identity model.IdentityHistory) (encoded [][]byte) {
	locations := make([]Location, len(headers))
	for index, header := range headers {
		locations[index] = header.shapeLocation
	}
	if s.catchError(consensus.ErrRowUnreadable, func() { encoded = s.readDataList(locations) }) == nil {
		return encoded
	}
	// Each failed read has asked all replicas, so a block is tried only once.
	encoded, failures := make([][]byte, len(headers)), map[[2]blockID]error{}
	for index, location := range locations {
		blocks := [2]blockID{
			{location.pack, location.offset / blockSize}, {location.pack, (location.offset + location.size - 1) / blockSize},
		}
		if failures[blocks] == nil {
			failures[blocks] = s.catchError(consensus.ErrRowUnreadable, func() {
				encoded[index] = s.readDataList(locations[index : index+1])[0]
			})
		}
		if failure := failures[blocks]; failure != nil {
			encoded[index] = s.rebuildShape(headers[index], identity)
			if encoded[index] == nil && !errors.Is(failure, consensus.ErrRowLost) {
				s.recordError(failure) // A replica that has not answered may have the shape.
			}
		}
	}
	return encoded
}

// rebuildShape returns the encoded shape of header's representative, or nil if that is lost or lacks its attributes.
func (s *Snapshot) rebuildShape(header *Header, identity model.IdentityHistory) []byte {
	var builder shape.Builder
	rules := identity.GetRules(header.Representative.Start)
	if s.resolveLocations([]Location{header.location})[0].isErased ||
		!s.visitRepresentative(header, func(part []byte) error { return builder.AddSpans(part, rules) }) {
		return nil
	}
	band := 0
	for _, node := range builder.BuildWithIdentities(header.SpanCount).Nodes {
		if node.Parent == shape.RootParent {
			band = max(band, rules.FindDurationBand(model.EncodeSpanDuration(node.Duration).GetCode()))
		}
	}
	return builder.Encode(header.SpanCount, band)
}

// lostFlow is a flow that the shape index lacks, because the shape and the spans of its record are lost.
type lostFlow struct {
	fingerprint model.Fingerprint
	// from is the start of the container's lifetime. The records before triedTo are lost too.
	from, triedTo model.Time
}

// containerList is what the shape index gets from some records.
type containerList struct {
	containers []subset.Container
	lost       []lostFlow
}

// retryLostFlows replaces each of list.lost with a container if another of its records is readable, and drops it if it
// has expired.
func (s *Snapshot) retryLostFlows(list *containerList, identity model.IdentityHistory) {
	flows, fingerprints := list.lost, make([]model.Fingerprint, len(list.lost))
	for index := range flows {
		fingerprints[index] = flows[index].fingerprint
	}
	list.lost = nil
	for index, lifetime := range s.getLifetimes(fingerprints) {
		flow, isMissing := flows[index], lifetime.To != 0
		record := RecordKey{Bucket: lifetime.To.Add(-s.settings.Bucket), Fingerprint: flow.fingerprint}
		for isMissing && record.Bucket >= max(flow.triedTo, lifetime.From, s.State.ExpiredBefore) {
			header := s.GetHeader(record)
			s.visitShapes([]*Header{header}, identity, func(_ int, stored *shape.Shape) bool {
				if isMissing = stored == nil; !isMissing {
					s.addContainer(list, flow.fingerprint, model.TimeRange{From: flow.from, To: lifetime.To}, header, stored)
				}
				return true
			})
			record.Bucket = record.Bucket.Add(-s.settings.Bucket)
		}
		if flow.triedTo = lifetime.To; isMissing {
			list.lost = append(list.lost, flow)
		}
	}
}
