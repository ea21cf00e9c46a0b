package registry

import (
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
)

// A compact trace is its ID and the bodies of its fragments. Their entries are in another pack, once for all traces of
// a Writer.

// getEntryPack returns the pack that has the entries of the compact traces in id.
func (id packID) getEntryPack() packID { return packID{time: id.time, number: id.number + 1} }

// PutCompactTrace is PutTrace for the trace that consists of fragments, whose sizes must add up to at most
// stored.MaxJoinedSize. It requires model.FormatVersion6.
func (w *Writer) PutCompactTrace(linkTargets []model.TraceID, id model.TraceID, fragments []compact.Fragment) Location {
	location, encoded := w.traces.writeContent(linkTargets, nil), []byte(key(w.encodedTrace[:0]).addID(id))
	for index := range fragments {
		fragment := &fragments[index]
		encoded = compact.AppendReferences(encoded, fragment.Entries, w.entries.sharedOffsets, w.entries.writeEntry)
		encoded = protowire.AppendBytes(encoded, fragment.Body)
		location.size += fragment.Size
	}
	w.traces.writeBytes(encoded)
	w.encodedTrace, location.referencesSize, location.isCompact = encoded, len(encoded), true
	return location
}

func (p *packWriter) writeEntry(entry []byte) (offset int) {
	offset = p.getOffset()
	p.writeBytes(entry)
	return offset
}

type entryLocation struct {
	pack         packID
	offset, size int
}

// addEntries decodes the compact trace at location. The entries of its fragments are filled when r is copied.
func (r *packRead) addEntries(location Location, encoded *decoder) (id model.TraceID, fragments []compact.Fragment) {
	if r.entries == nil {
		r.entries = map[entryLocation][]byte{}
	}
	for id = encoded.readID(); encoded.hasMore(); {
		var fragment compact.Fragment
		for count := encoded.readVarint(); count > 0 && encoded.err == nil; count-- {
			entry := entryLocation{location.pack.getEntryPack(), int(encoded.readVarint()), int(encoded.readVarint())}
			content, isKnown := r.entries[entry]
			if !isKnown {
				content = make([]byte, min(entry.size, 2*stored.MaxJoinedSize))
				r.entries[entry] = content
				r.addRange(entry.pack, entry.offset, content)
			}
			fragment.Entries = append(fragment.Entries, content)
		}
		fragment.Body = encoded.readBytes(int(encoded.readVarint()))
		if len(fragments) == 0 {
			fragment.Size = location.size // Only the sum of the sizes matters.
		}
		fragments = append(fragments, fragment)
	}
	return id, fragments
}

// expandTrace returns the spans of a compact trace, or nil after an error. It overwrites buffer.
func (s *packSnapshot) expandTrace(expander *otlp.Expander, buffer []byte, trace *storedData) []byte {
	s.recordError(s.reader.BeginStep())
	if s.err != nil {
		return nil
	}
	data, err := expander.ExpandFragments(buffer, &trace.id, trace.fragments)
	s.recordError(err)
	return data
}
