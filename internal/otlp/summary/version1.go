package summary

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/platform/model"
)

// The encoding of runs in indexes of version 1, which docs/formats/streams.md describes.
const (
	version1HeaderSize   = 25
	version1OutgoingLink = 254
	version1RootFlag     = 1
	version1ErrorFlag    = 2
)

// AppendVersion1Runs converts runs from an index of version 1 and appends them. hashes maps that index's
// service hashes to the current ones.
func (w *SectionWriter) AppendVersion1Runs(runs []byte, layout Layout, hashes map[ServiceHash]ServiceHash) {
	spanSize := 2*idSize + shortDigestSize + int(layout) - 1
	batch := Batch{Section: Section{Layout: layout}}
	for len(runs) > 0 {
		traceID, request, count := model.TraceID(runs), binary.LittleEndian.Uint32(runs[20:]), int(runs[24])
		batch.Runs, batch.service = batch.Runs[:0], hashes[ServiceHash(binary.LittleEndian.Uint32(runs[16:]))]
		if runs = runs[version1HeaderSize:]; count >= version1OutgoingLink {
			batch.appendLink([]Kind{OutgoingLink, IncomingLink}[count-version1OutgoingLink], traceID, model.TraceID(runs))
			runs = runs[len(traceID):]
		} else {
			for data := range slices.Chunk(runs[:count*spanSize], spanSize) {
				batch.addVersion1Span(&traceID, data)
			}
			batch.EndRun()
			runs = runs[count*spanSize:]
		}
		for _, run := range batch.IterateRuns() {
			binary.LittleEndian.PutUint32(w.AppendRun(run)[requestOffset:], request)
		}
	}
}

func (b *Batch) addVersion1Span(traceID *model.TraceID, data []byte) {
	flags, parentOrDuration := binary.LittleEndian.Uint32(data[24:]), getWord(data, 1)
	span := Span{
		ID: getWord(data, 0), Label: getWord(data, 2), TimeDigest: TimeDigest(flags >> 2),
		HasError: flags&version1ErrorFlag != 0,
	}
	if flags&version1RootFlag == 0 {
		span.ParentID = parentOrDuration
	}
	if b.Layout == DualLabel {
		span.PreviousLabel = binary.LittleEndian.Uint64(data[28:])
	}
	b.AddSpan(traceID, span, parentOrDuration)
}
