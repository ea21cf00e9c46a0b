package segment_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/store/segment"
)

const prefixSize = 3

// memoryTable is a table whose rows are in memory, and the plain map that it must equal.
type memoryTable struct {
	segment.Table
	rows     map[string][]byte
	rowKeys  []string
	expected map[string][][]byte // the newest value first
	// readCount counts the calls of Store.
	readCount int
}

func newMemoryTable() *memoryTable {
	m := &memoryTable{rows: map[string][]byte{}, expected: map[string][][]byte{}}
	m.PrefixSize, m.Store = prefixSize, func(key []byte) (rowKey, value []byte, err error) {
		m.readCount++
		if index := sort.SearchStrings(m.rowKeys, string(key)); index < len(m.rowKeys) {
			return []byte(m.rowKeys[index]), m.rows[m.rowKeys[index]], nil
		}
		return nil, nil, nil
	}
	return m
}

// makeKey returns one of four keys of one of prefixCount prefixes, which include the highest.
func makeKey(random *rand.Rand, prefixCount uint32) []byte {
	return binary.BigEndian.AppendUint32(nil, ^(random.Uint32N(prefixCount)<<8 | random.Uint32N(4)))
}

func (m *memoryTable) addSegment(random *rand.Rand, entryCount int, prefixCount uint32) {
	entries := map[string][]byte{}
	for range entryCount {
		entries[string(makeKey(random, prefixCount))] = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(40))
	}
	builder := segment.NewBuilder([]byte{byte(len(m.Segments))}, prefixSize,
		func(key, value []byte) { m.rows[string(key)] = slices.Clone(value) })
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		builder.AddEntry([]byte(key), entries[key])
		m.expected[key] = slices.Insert(m.expected[key], 0, entries[key])
	}
	m.Segments, m.rowKeys = append(m.Segments, builder.Finish()), slices.Sorted(maps.Keys(m.rows))
}

func TestTableEqualsMap(t *testing.T) {
	for seed := range uint64(12) {
		random, table := rand.New(rand.NewPCG(seed, 0)), newMemoryTable()
		prefixCount := uint32(1) << (2 * (seed + 1))
		for range 1 + random.IntN(5) {
			table.addSegment(random, 1<<random.IntN(16), prefixCount)
		}
		from := makeKey(random, prefixCount)[:random.IntN(prefixSize+2)]
		keys := slices.Sorted(maps.Keys(table.expected))
		iterator := table.NewIterator(from)
		for _, key := range keys[sort.SearchStrings(keys, string(from)):] {
			require.True(t, iterator.Advance())
			require.Equal(t, key, string(iterator.Key))
			require.True(t, slices.EqualFunc(table.expected[key], iterator.Values, bytes.Equal), "key %x", key)
		}
		require.False(t, iterator.Advance())
		require.NoError(t, iterator.Err)

		prefixes, found := make([][]byte, 2000), map[int]map[string][][]byte{}
		for index := range prefixes {
			prefixes[index], found[index] = makeKey(random, prefixCount)[:prefixSize], map[string][][]byte{}
			if index%2 == 0 {
				prefixes[index] = []byte(keys[random.IntN(len(keys))][:prefixSize])
			}
		}
		getPrefix := func(index int) []byte { return prefixes[index] }
		require.NoError(t, table.Lookup(len(prefixes), getPrefix, func(index int, key, value []byte) bool {
			found[index][string(key)] = append(found[index][string(key)], slices.Clone(value))
			return false
		}))
		for index, prefix := range prefixes {
			for suffix := range byte(4) {
				key := string(append(slices.Clip(prefix), ^suffix))
				require.True(t, slices.EqualFunc(table.expected[key], found[index][key], bytes.Equal), "key %x", key)
			}
		}
	}
}

func TestLookupReadsFewRows(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 0)), newMemoryTable()
	table.addSegment(random, 50_000, 1<<23)
	table.addSegment(random, 1, 1<<23)
	getAbsentPrefix := func(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)<<20)[:prefixSize] }
	rejectEntry := func(int, []byte, []byte) bool { panic("no prefix is stored") }
	require.NoError(t, table.Lookup(2000, getAbsentPrefix, rejectEntry))
	require.Less(t, table.readCount, 10)

	newest := segment.Table{Store: table.Store, PrefixSize: prefixSize, Segments: table.Segments[1:]}.NewIterator(nil)
	require.True(t, newest.Advance())
	table.readCount = 0
	getPrefix := func(int) []byte { return newest.Key[:prefixSize] }
	require.NoError(t, table.Lookup(1, getPrefix, func(int, []byte, []byte) bool { return true }))
	require.Equal(t, 1, table.readCount, "a final entry ends the lookup")
}

func TestMissingSegmentIsAnError(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 0)), newMemoryTable()
	table.addSegment(random, 10, 1<<24)
	table.addSegment(random, 10, 1<<24)
	table.rowKeys = table.rowKeys[1:]
	getPrefix := func(int) []byte { return make([]byte, prefixSize) }
	require.ErrorIs(t, table.Lookup(1, getPrefix, func(int, []byte, []byte) bool { return false }), segment.ErrDamaged)
	iterator := table.NewIterator(nil)
	require.False(t, iterator.Advance())
	require.ErrorIs(t, iterator.Err, segment.ErrDamaged)
}

func TestMergesBoundSegmentsAndRewrites(t *testing.T) {
	const batchCount = 120_000 // a week of report intervals
	for name, getSize := range map[string]func(index int) int{
		"equal":         func(int) int { return 20_000 },
		"bucket bursts": func(index int) int { return 100 + 80_000>>(index%120) },
	} {
		var segments []segment.Segment
		addedSize, mergedSize := 0, 0
		for index := range batchCount {
			segments, addedSize = append(segments, segment.Segment{Size: getSize(index)}), addedSize+getSize(index)
			for inputs := segment.SelectMerge(segments); inputs != nil; inputs = segment.SelectMerge(segments) {
				output, first := segment.Segment{}, cap(segments)-cap(inputs)
				for _, input := range inputs {
					output.Size += input.Size
				}
				segments, mergedSize = slices.Replace(segments, first, first+len(inputs), output), mergedSize+output.Size
			}
			require.Less(t, len(segments), 45, name)
		}
		t.Log(name, float64(mergedSize)/float64(addedSize))
		require.Less(t, mergedSize, 12*addedSize, name)
	}
}
