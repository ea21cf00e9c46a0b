package compact

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/template"
)

const (
	// searchedEntryCount is the number of recent entries in which a Builder looks for one, so that its time is linear.
	searchedEntryCount = 32
	// fieldOverhead covers the tag and the length of a span, a resource or a scope of up to 2 MiB.
	fieldOverhead = 4
)

// Builder builds a Fragment. The zero value is empty.
type Builder struct {
	Fragment
	previous template.Values
	// resource and scope are indexes in Entries. contextFlag is set until a span has referred to them.
	contextFlag, resource, scope uint64
}

// Reset empties b, and keeps its buffers.
func (b *Builder) Reset() {
	clear(b.Entries)
	*b = Builder{Fragment: Fragment{Entries: b.Entries[:0], Body: b.Body[:0]}}
}

// addEntry returns the index of entry, which it recognizes by its address.
func (b *Builder) addEntry(entry []byte) uint64 {
	for index := len(b.Entries) - 1; index >= max(len(b.Entries)-searchedEntryCount, 0); index-- {
		if other := b.Entries[index]; len(other) == len(entry) && (len(entry) == 0 || &other[0] == &entry[0]) {
			return uint64(index)
		}
	}
	b.Entries = append(b.Entries, entry)
	return uint64(len(b.Entries) - 1)
}

// SetContext sets the fields of the resource and the scope of the next spans. They must not change until Reset.
func (b *Builder) SetContext(resource, scope []byte) {
	index := b.addEntry(resource)
	if b.SpanCount == 0 || index != b.resource {
		b.Size += len(resource) + fieldOverhead
	}
	b.contextFlag, b.resource, b.scope = hasContext, index, b.addEntry(scope)
	b.Size += len(scope) + fieldOverhead
}

// AddSpan takes the arguments of template.Rebuilder.RebuildSpan. If definition is nil, literals is the whole span.
// definition must not change until Reset.
func (b *Builder) AddSpan(definition template.Definition, values *template.Values, literals []byte) {
	head := b.contextFlag
	if definition != nil {
		head |= (b.addEntry(definition)+1)<<flagBits | b.getIDFlags(values)
	}
	b.Body = binary.AppendUvarint(b.Body, head)
	if b.contextFlag != 0 {
		b.Body = binary.AppendUvarint(binary.AppendUvarint(b.Body, b.resource), b.scope)
	}
	b.Body, b.contextFlag = protowire.AppendBytes(b.Body, literals), 0
	if definition != nil {
		b.appendValues(head, values)
	}
	b.SpanCount++
	b.Size += len(definition.GetExample()) + len(literals) + fieldOverhead
}

func (b *Builder) getIDFlags(values *template.Values) (flags uint64) {
	switch values.ParentID {
	case b.previous.ParentID:
		flags = parentIsPreviousParent
	case b.previous.SpanID:
		flags = parentIsPreviousSpan
	}
	if values.SpanID == b.previous.ParentID {
		flags |= spanIsPreviousParent
	}
	return flags
}

func (b *Builder) appendValues(flags uint64, values *template.Values) {
	body := b.Body
	if flags&spanIsPreviousParent == 0 {
		body = protowire.AppendFixed64(body, values.SpanID)
	}
	if flags&(parentIsPreviousParent|parentIsPreviousSpan) == 0 {
		body = protowire.AppendFixed64(body, values.ParentID)
	}
	body = binary.AppendVarint(body, int64(values.StartTime-b.previous.StartTime))
	body = binary.AppendUvarint(body, values.EndTime-values.StartTime)
	b.Body = protowire.AppendBytes(body, values.Packed)
	b.previous = template.Values{SpanID: values.SpanID, ParentID: values.ParentID, StartTime: values.StartTime}
}
