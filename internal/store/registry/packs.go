package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

const (
	// blockSize is the uncompressed size of every block of a pack but the last.
	blockSize = 32 << 10
	// referencesFlag is added to the encoded pack time of a location that has references.
	referencesFlag model.Time = 1 << 56
	// compactFlag is added too for a compact trace.
	compactFlag model.Time = 1 << 57
)

// packID identifies a pack: an immutable byte sequence that one Writer stores in compressed blocks.
type packID struct {
	// time is at or after the start of every trace in the pack. Retention deletes packs by it.
	time model.Time
	// number is random, so writers that race never write the same row.
	number uint64
}

type blockID struct {
	pack  packID
	index int
}

func (id packID) getPrefix() key { return newKey(blockTable).addTime(id.time).addInteger(id.number) }

func (id blockID) getKey() key { return id.pack.getPrefix().addInteger(uint64(id.index)) }

// Location is the part of a pack that holds linkCount link targets, referencesSize bytes of references, and data of
// size bytes without the ranges that the references replace.
type Location struct {
	pack                                    packID
	offset, linkCount, referencesSize, size int
	// A compact trace has referencesSize bytes in place of the references and the data, and size is an upper bound.
	isCompact bool
	// isErased is true for a result of Snapshot.resolveLocations from which an erasure has removed the content.
	isErased bool
	// start is the time at which a trace opened, and zero for a shape. It is set when the trace's row is decoded.
	start model.Time
}

func (l Location) getReferencesOffset() int { return l.offset + l.linkCount*idSize }

func appendLocation(data key, location Location) key {
	packTime := location.pack.time
	if location.referencesSize > 0 {
		packTime |= referencesFlag
	}
	if location.isCompact {
		packTime |= compactFlag
	}
	data = data.addTime(packTime).addInteger(location.pack.number)
	data = appendVarints(data, uint64(location.offset), uint64(location.linkCount), uint64(location.size))
	if location.referencesSize > 0 {
		data = appendVarints(data, uint64(location.referencesSize))
	}
	return data
}

func (d *decoder) readLocation() Location {
	location := Location{
		pack:   packID{time: d.readTime(), number: d.readInteger()},
		offset: int(d.readVarint()), linkCount: int(d.readVarint()), size: int(d.readVarint()),
	}
	if location.pack.time&referencesFlag != 0 {
		location.referencesSize, location.isCompact = int(d.readVarint()), location.pack.time&compactFlag != 0
		location.pack.time &^= referencesFlag | compactFlag
	}
	return location
}

// readTraceLocation is readLocation for a trace that opened at start.
func (d *decoder) readTraceLocation(start model.Time) Location {
	location := d.readLocation()
	location.start = start
	return location
}

// reference replaces size bytes of a location's data, after gap stored bytes, with those at offset in its pack.
type reference struct{ gap, size, offset int }

func (d *decoder) readReference() reference {
	return reference{gap: int(d.readVarint()), size: int(d.readVarint()), offset: int(d.readVarint())}
}

// StoredTrace is a trace with the location of its link targets and its TracesData.
type StoredTrace struct {
	model.TraceKey
	Location Location
}

// The encoded sizes of a StoredTrace.
const (
	minStoredTraceSize     = traceKeySize + 2*integerSize + 3
	typicalStoredTraceSize = minStoredTraceSize + 5
)

// StoredTraces is a list with a packed encoding.
type StoredTraces []StoredTrace

// MarshalBinary encodes the key and the location of each trace.
func (t StoredTraces) MarshalBinary() (data []byte, err error) {
	data = make([]byte, 0, typicalStoredTraceSize*len(t))
	for _, trace := range t {
		data = appendLocation(key(data).addTrace(trace.TraceKey), trace.Location)
	}
	return data, nil
}

// UnmarshalBinary appends the traces that MarshalBinary encoded.
func (t *StoredTraces) UnmarshalBinary(data []byte) error {
	packed := decoder{data: data}
	for *t = slices.Grow(*t, len(data)/minStoredTraceSize); packed.hasMore(); {
		*t = append(*t, packed.readStoredTrace())
	}
	return packed.err
}

func (d *decoder) readStoredTrace() StoredTrace {
	trace := d.readTrace()
	return StoredTrace{TraceKey: trace, Location: d.readTraceLocation(trace.Start)}
}

func (t StoredTraces) listKeys() []model.TraceKey {
	keys := make([]model.TraceKey, len(t))
	for index, trace := range t {
		keys[index] = trace.TraceKey
	}
	return keys
}

// listInlineParts returns getInlinePart for a prefix of t, and their total size. It stops once the size of the
// whole traces reaches maxPageSize.
func (t StoredTraces) listInlineParts() (parts []Location, inlineSize int) {
	for index, size := 0, 0; index < len(t) && size < maxPageSize; index++ {
		part := t[index].Location.getInlinePart()
		parts, size, inlineSize = append(parts, part), size+t[index].Location.size, inlineSize+part.size
	}
	return parts, inlineSize
}
