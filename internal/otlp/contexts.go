package otlp

// VisitContexts calls visit with the offset and the size of each resource and each scope of data, a result of Merger,
// that has at least minSize bytes with its schema URL. The offsets ascend. Many traces repeat these bytes, although
// their request has them once.
func VisitContexts(data []byte, minSize int, visit func(offset, size int)) {
	for resources := (fieldReader{data: data}); resources.findField(tagResourceSpans); {
		scopes := visitContainerFields(resources, minSize, visit)
		for scopes.findField(tagContainerChild) {
			visitContainerFields(scopes, minSize, visit)
		}
	}
}

// visitContainerFields is VisitContexts for the fields that precede the first child of parent's current field. It
// returns a reader for the remaining fields, which has the offsets of parent.
func visitContainerFields(parent fieldReader, minSize int, visit func(offset, size int)) fieldReader {
	reader := fieldReader{data: parent.data[:parent.end], end: parent.start}
	for reader.end < parent.end && reader.data[reader.end] != tagContainerChild {
		if !reader.readField() {
			break
		}
	}
	if size := reader.end - parent.start; size >= minSize {
		visit(parent.start, size)
	}
	return reader
}
