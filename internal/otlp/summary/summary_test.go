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
			if run.isVersion5() {
				span.Duration = 0
			}
			span.Service ^= section.GetService(offset)
			spans = append(spans, decodedSpan{span, *run.GetTraceID(), section.GetService(offset)})
		}
	}
	return spans
}

// getDecodedForm returns what decodeSection gives for a span of batch.
func getDecodedForm(span Span, duration time.Duration, batch *Batch) Span {
	if batch.isVersion5 {
		kind, statusCode := int32(0), int32(0)
		if span.IsEntry() {
			kind = ServerKind
		}
		if span.HasError() {
			statusCode = ErrorStatus
		}
		span.Class = NewClass(kind, statusCode)
		return span
	}
	if !batch.HasIgnoreFlags {
		span.SetIgnoreFlags(false, false)
	}
	span.Duration = model.EncodeSpanDuration(duration)
	span.TimeDigest = span.TimeDigest&(ignoreFlags|(1<<digestBits-1)) | TimeDigest(span.Duration)<<digestBits&^ignoreFlags
	return span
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
				TimeDigest: TimeDigest(random.Uint64()), Class: NewClass(random.Int32N(6), random.Int32N(3)),
			}
			if batch.Layout == DualLabel {
				span.PreviousLabel = random.Uint64N(2)
			}
			duration := random.Uint64() >> random.IntN(64)
			*batch.AddSpan(&traceID, duration) = span
			batch.AddMatches(random.Uint32N(9) / 8)
			span = getDecodedForm(span, time.Duration(duration), batch)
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
	for index, layout := range slices.Repeat([]Layout{SingleLabel, SingleLabel, DualLabel}, 4) {
		batch := Batch{Section: Section{Layout: layout}, isVersion5: index%4 == 0, HasIgnoreFlags: index%2 == 1}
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
		*batch.AddSpan(&model.TraceID{1}, 0) = Span{ID: 1}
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

func TestVersion3RunsKeepEveryField(t *testing.T) {
	first, second := model.TraceID{1}, model.TraceID{2}
	failed := NewClass(0, ErrorStatus)
	template := encodeFields([6]byte{7}, []byte{errorFlag, hasParentFlag + 2}, []uint64{101, 102})
	link := encodeFields(first, uint32(0), OutgoingLink, byte(0), second)
	sharingRun := encodeFields(second, uint32(0), []byte{0x12, sharedTemplateFlag + 19}, []uint64{4, 5, 6, 10, 11})
	encoded := encodeFields(first, uint32(5<<10+999), []byte{0x12, 39}, []uint64{1, 2, 3, 8, 9}, template,
		link, sharingRun, uint16(len(template)+len(link)+len(sharingRun)), link)

	var reader SectionWriter
	reader.ConvertVersion3Section(encoded, SingleLabel)
	section := Section{reader.Output, SingleLabel}
	require.Equal(t, []decodedSpan{
		{Span{ID: 1, Label: 101, TimeDigest: 8, Class: failed}, first, 7},
		{Span{ID: 2, ParentID: 3, Label: 102, TimeDigest: 9}, first, 7},
		{Span{ID: 4, Label: 101, TimeDigest: 10, Class: failed}, second, 7},
		{Span{ID: 5, ParentID: 6, Label: 102, TimeDigest: 11}, second, 7},
	}, decodeSection(section))
	require.Equal(t, []model.DurationCode{model.EncodeCoarseBin(39), model.NoDuration}, listDurations(section, 0))

	batch := Batch{Section: Section{Layout: SingleLabel}, service: 7, isVersion5: true}
	for index, duration := range []uint64{1e9, 1e6} {
		traceID, offset := []model.TraceID{first, second}[index], uint64(index)
		root := Span{ID: 1 + 3*offset, Label: 101, TimeDigest: TimeDigest(8 + 2*offset), Class: failed}
		*batch.AddSpan(&traceID, duration) = root
		child := Span{ID: root.ID + 1, ParentID: root.ID + 2, Label: 102, TimeDigest: root.TimeDigest + 1}
		*batch.AddSpan(&traceID, 5e9) = child
		batch.EndRun()
		batch.appendLink(OutgoingLink, first, second)
	}
	var writer SectionWriter
	for _, run := range batch.IterateRuns() {
		writer.AppendVersion3Run(run)
	}
	Run(writer.Output).SetRequest(5, 999)
	require.Equal(t, encoded, writer.Output)
}

func listDurations(section Section, offset int) (durations []model.DurationCode) {
	for _, span := range section.AppendSpans(nil, offset) {
		durations = append(durations, span.Duration.GetCode())
	}
	return durations
}

func TestVersion3SectionsDecodeToTheirSpansWithoutEntryFlags(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, layout := range []Layout{SingleLabel, DualLabel} {
		batch := Batch{Section: Section{Layout: layout}, isVersion5: true}
		expected := fillBatch(&batch, random)
		for index := range expected {
			expected[index].Class &^= kindMask
		}
		var writer, reader SectionWriter
		for _, run := range batch.IterateRuns() {
			writer.AppendVersion3Run(run)
		}
		reader.ConvertVersion3Section(writer.Output, layout)
		require.True(t, slices.Equal(expected, decodeSection(Section{reader.Output, layout})))
	}
}

func TestSpansOfEqualDurationInSeparateRequestsHaveDistinctDigests(t *testing.T) {
	const spanCount, duration = 200_000, 5_000_000
	random, digests := rand.New(rand.NewPCG(5, 6)), map[uint64]bool{}
	var batch Batch
	for start := uint64(1.8e18); start < 1.8e18+spanCount*1e5; start += 1e5 {
		batch.Reset(model.EpochRules{Current: &model.IdentityRules{}})
		jittered := start + random.Uint64N(1e5)
		*batch.AddSpan(&model.TraceID{1}, duration) = Span{ID: 1, TimeDigest: NewTimeDigest(jittered, jittered+duration)}
		batch.EndRun()
		digests[batch.AppendSpans(nil, 0)[0].TimeDigest.GetHash()] = true
	}
	require.Zero(t, spanCount-len(digests), "collision count")
}

func TestMatchesCostBytesOnlyInTheirRuns(t *testing.T) {
	var batch Batch
	batch.Reset(model.EpochRules{Current: &model.IdentityRules{}})
	for index, mask := range []uint32{0, 0, 1, 1 << 31, 0, 0} {
		*batch.AddSpan(&model.TraceID{byte(1 + index/2)}, 0) = Span{ID: uint64(1 + index)}
		batch.AddMatches(mask)
	}
	batch.EndRun()
	var masks []uint32
	var sizes []int
	for _, run := range batch.IterateRuns() {
		masks, sizes = append(masks, run.GetMatches()), append(sizes, len(run))
	}
	require.Equal(t, []uint32{0, 1<<31 + 1, 0}, masks)
	require.Equal(t, []int{80, 84, 80}, sizes)
}

func TestRootsAndChildrenOfOuterParentsHaveDurations(t *testing.T) {
	batch := Batch{Section: Section{Layout: SingleLabel}, isVersion5: true}
	for index, parentID := range []uint64{9, 0, 9, 8, 0, 6, 0} {
		*batch.AddSpan(&model.TraceID{1}, uint64(70-index)*1e6) = Span{ID: uint64(index + 1), ParentID: parentID}
	}
	batch.EndRun()
	var expected []model.DurationCode
	for _, milliseconds := range []int64{70, 69, 70, 67, 66, 65, 64} {
		expected = append(expected, model.EncodeDuration(time.Duration(milliseconds)*time.Millisecond))
	}
	require.Equal(t, expected, listDurations(batch.Section, 0))
}
