package otlp

import "flowdedup/internal/otlp/wire"

// VisitContexts calls visit with the offset and the size of each resource and each scope of data, a result of Merger,
// that has at least minSize bytes with its schema URL. The offsets ascend. Many traces repeat these bytes, although
// their request has them once.
func VisitContexts(data []byte, minSize int, visit func(offset, size int)) {
	for resources := (wire.FieldReader{Data: data}); resources.FindField(wire.TagResourceSpans); {
		scopes := visitContainerFields(resources, minSize, visit)
		for scopes.FindField(wire.TagContainerChild) {
			visitContainerFields(scopes, minSize, visit)
		}
	}
}

// visitContainerFields is VisitContexts for the fields that precede the first child of parent's current field. It
// returns a reader for the remaining fields, which has the offsets of parent.
func visitContainerFields(parent wire.FieldReader, minSize int, visit func(offset, size int)) wire.FieldReader {
	reader := wire.FieldReader{Data: parent.Data[:parent.End], End: parent.Start}
	for reader.End < parent.End && reader.Data[reader.End] != wire.TagContainerChild {
		if !reader.ReadField() {
			break
		}
	}
	if size := reader.End - parent.Start; size >= minSize {
		visit(parent.Start, size)
	}
	return reader
}
