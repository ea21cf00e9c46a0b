package summary

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildSections returns sectionCount random sections.
func buildSections(random *rand.Rand, sectionCount int, layout Layout, isVersion5 bool) (sections [][]byte) {
	for range sectionCount {
		var writer SectionWriter
		batch := Batch{Section: Section{Layout: layout}, isVersion5: isVersion5, HasIgnoreFlags: random.IntN(2) == 0}
		fillBatch(&batch, random)
		var ordinal, arrivalOffset int
		for _, run := range batch.IterateRuns() {
			ordinal += random.IntN(1 << random.IntN(9))
			arrivalOffset = (arrivalOffset + random.IntN(1<<random.IntN(8))) % 1000
			appended := writer.AppendRun(run)
			appended.SetRequest(uint32(ordinal), arrivalOffset)
			if !isVersion5 {
				appended.MarkSequenced()
			}
			appended[random.IntN(traceIDSize)] += byte(random.IntN(2) * random.Int())
		}
		sections = append(sections, slices.Clip(writer.Output), nil)
	}
	return sections
}

func TestUnpackRestoresEveryByte(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 16 {
		layout := []Layout{SingleLabel, DualLabel}[index%2]
		sections := buildSections(random, index%5, layout, index%3 == 2)
		expected, packed := slices.Concat(sections...), AppendPacked(nil, sections, layout, func() {})
		require.LessOrEqual(t, len(packed), 1+len(expected))
		unpacked := bytes.Repeat([]byte{0xff}, len(expected))
		rest, err := Unpack(unpacked, append(packed, "next"...))
		require.NoError(t, err)
		require.Equal(t, "next", string(rest))
		require.True(t, bytes.Equal(expected, unpacked))
	}
}

func TestUnpackRejectsTruncatedInputAndSurvivesDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	section := Section{buildSections(random, 1, SingleLabel, false)[0], SingleLabel}
	for offset := range section.IterateRuns() {
		if offset > 3000 {
			section.Runs = section.Runs[:offset]
			break
		}
	}
	packed := AppendPacked(nil, [][]byte{section.Runs}, SingleLabel, func() {})
	unpacked := make([]byte, len(section.Runs))
	for size := range packed {
		_, err := Unpack(unpacked, slices.Clip(packed[:size]))
		require.ErrorIs(t, err, errInvalidPacking)
		for range 8 {
			damaged := slices.Clone(packed)
			damaged[size] = byte(random.Int())
			require.NotPanics(t, func() { _, _ = Unpack(unpacked, slices.Clip(damaged)) })
		}
	}
}
