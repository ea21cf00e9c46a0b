package summary

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// decodedSpan is a span with the fields of its run.
type decodedSpan struct {
	Span
	traceID model.TraceID
	service ServiceHash
}

func decodeSection(section Section) (spans []decodedSpan) {
	for offset, run := range section.IterateRuns() {
		if run.GetKind() != Spans {
			continue
		}
		for _, span := range section.AppendSpans(nil, offset) {
			spans = append(spans, decodedSpan{span, *run.GetTraceID(), section.GetService(offset)})
		}
	}
	return spans
}

// fillBatch adds runs with few distinct IDs and labels, so that parents are found and templates recur.
func fillBatch(batch *Batch, random *rand.Rand) (spans []decodedSpan) {
	for range random.IntN(5000) {
		service, traceID := NewService(fmt.Sprint("service-", random.IntN(2))), model.TraceID{byte(1 + random.IntN(9))}
		batch.SetService([]byte(service.Name))
		idCount := uint64(2) << random.IntN(63)
		for range 1 + random.IntN(1<<random.IntN(6)) {
			span := Span{
				ID: 1 + random.Uint64N(idCount), ParentID: random.Uint64N(idCount), Label: -random.Uint64N(2),
				TimeDigest: TimeDigest(random.Uint64()), HasError: random.IntN(9) == 0,
			}
			if batch.Layout == DualLabel {
				span.PreviousLabel = random.Uint64N(2)
			}
			batch.AddSpan(&traceID, span, 0)
			batch.AddLink(traceID, model.TraceID{byte(random.IntN(20) / 19)})
			spans = append(spans, decodedSpan{span, traceID, service.Hash})
		}
	}
	batch.EndRun()
	return spans
}

func TestEachSectionDecodesToItsSpansWithoutTheOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var writer SectionWriter
	var unsharedSize int
	for _, layout := range slices.Repeat([]Layout{SingleLabel, SingleLabel, DualLabel}, 4) {
		batch := Batch{Section: Section{Layout: layout}}
		expected, start := fillBatch(&batch, random), len(writer.Output)
		require.True(t, slices.Equal(expected, decodeSection(batch.Section)))
		writer.BeginSection()
		for _, run := range batch.IterateRuns() {
			writer.AppendRun(run)
		}
		require.True(t, slices.Equal(expected, decodeSection(Section{slices.Clip(writer.Output[start:]), layout})))
		unsharedSize += len(batch.Runs)
	}
	require.Less(t, len(writer.Output), unsharedSize)
}

// With 32-bit hashes, about 10 pairs of these services would share a late count.
func TestManyServicesHaveDistinctHashes(t *testing.T) {
	const serviceCount = 300_000
	hashes := map[ServiceHash]bool{}
	var batch Batch
	for number := range serviceCount {
		batch.Reset(model.EpochRules{Current: &model.IdentityRules{}})
		batch.SetService(fmt.Append(nil, "service-", number))
		batch.AddSpan(&model.TraceID{1}, Span{ID: 1}, 0)
		batch.EndRun()
		hashes[batch.GetService(0)] = true
	}
	require.Zero(t, serviceCount-len(hashes), "collision count")
}

func encodeFields(fields ...any) (encoded []byte) {
	for _, field := range fields {
		encoded, _ = binary.Append(encoded, binary.LittleEndian, field)
	}
	return encoded
}

func TestVersion2RunsKeepEveryField(t *testing.T) {
	first, second := model.TraceID{1}, model.TraceID{2}
	template := encodeFields([6]byte{7}, []byte{errorFlag, hasParentFlag + 2}, []uint64{101, 102})
	link := encodeFields(first, uint32(0), OutgoingLink, byte(0), second)
	sharingRun := encodeFields(second, uint32(0), []byte{0x12, sharedTemplateFlag}, []uint64{4, 5, 6}, []uint32{10, 11})
	encoded := encodeFields(first, uint32(5<<10+999), []byte{0x12, 33}, []uint64{1, 2, 3}, []uint32{8, 9}, template,
		link, sharingRun, uint16(len(template)+len(link)+len(sharingRun)), link)

	var writer SectionWriter
	writer.AppendVersion2Runs(encoded, SingleLabel)
	require.Equal(t, []decodedSpan{
		{Span{ID: 1, Label: 101, TimeDigest: 8, HasError: true}, first, 7},
		{Span{ID: 2, ParentID: 3, Label: 102, TimeDigest: 9}, first, 7},
		{Span{ID: 4, Label: 101, TimeDigest: 10, HasError: true}, second, 7},
		{Span{ID: 5, ParentID: 6, Label: 102, TimeDigest: 11}, second, 7},
	}, decodeSection(Section{writer.Output, SingleLabel}))
	require.Equal(t, encoded[:headerSize], writer.Output[:headerSize])
	require.Equal(t, link, writer.Output[len(writer.Output)-linkSize:])
}

func TestVersion1RunsKeepEveryField(t *testing.T) {
	source, target := model.TraceID{1}, model.TraceID{2}
	for _, layout := range []Layout{SingleLabel, DualLabel} {
		const oldHash, request = uint32(7), uint32(5<<10 + 999)
		fields := []any{source, oldHash, request, byte(20)}
		var expected []decodedSpan
		for id := uint64(1); id <= 20; id++ {
			span := Span{ID: id, ParentID: id / 2, Label: 100 + id, TimeDigest: 9, HasError: id == 1}
			if id == 1 {
				fields = append(fields, id, uint64(time.Second), span.Label, uint32(9*4+2+1))
			} else {
				fields = append(fields, id, span.ParentID, span.Label, uint32(9*4))
			}
			if layout == DualLabel {
				span.PreviousLabel = 200 + id
				fields = append(fields, span.PreviousLabel)
			}
			expected = append(expected, decodedSpan{span, source, 1 << 40})
		}
		fields = append(fields, source, oldHash, request, byte(254), target, target, oldHash, request, byte(255), source)

		var writer SectionWriter
		writer.AppendVersion1Runs(encodeFields(fields...), layout, map[ServiceHash]ServiceHash{7: 1 << 40})
		section := Section{writer.Output, layout}
		require.Equal(t, expected, decodeSection(section))
		require.Equal(t, model.GetBinIndex(time.Second), Run(section.Runs).GetRootDuration())
		links := map[Kind][2]model.TraceID{}
		for _, run := range section.IterateRuns() {
			require.Equal(t, []int{5, 999}, []int{int(run.GetOrdinal()), run.GetArrivalOffset()})
			if run.GetKind() != Spans {
				links[run.GetKind()] = [2]model.TraceID{*run.GetTraceID(), run.GetLinkedTraceID()}
			}
		}
		require.Equal(t, map[Kind][2]model.TraceID{OutgoingLink: {source, target}, IncomingLink: {target, source}}, links)
	}
}
