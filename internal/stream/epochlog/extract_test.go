package epochlog

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// testLog is one block of requests, each with the trace whose number is its ordinal plus one.
type testLog struct {
	Directory
	content  []byte
	requests [][]byte
}

func newTestLog(t *testing.T, key Key, dictionaries *otlp.Dictionaries, spanName string) *testLog {
	const requestCount, spanNameField = 400, 5
	log, rules := &testLog{Directory: Directory{Key: key}}, model.EpochRules{Current: &model.IdentityRules{}}
	block := NewBlock(nil, 0)
	var contents BlockSummary
	for number := range uint64(requestCount) {
		request := otlptest.EncodeRequest(otlptest.EncodeSpan(number+1, 1, otlptest.EncodeString(spanNameField, spanName),
			otlptest.EncodeFixed64(7, number+1), otlptest.EncodeFixed64(8, number+2)))
		batch, dictionary := new(summary.Batch), dictionaries.GetDictionary(rules)
		_, payload, err := new(otlp.Scanner).ScanAndEncode(request, rules, batch, dictionary, make([]byte, 1<<10))
		require.NoError(t, err)
		location := block.AppendRecord(Record{Compression: otlp.Columns, Payload: payload})
		contents.AddRecord(location, 0, batch, dictionary)
		log.Records, log.requests = append(log.Records, location), append(log.requests, request)
	}
	log.definitions = new(DefinedEntries).CompleteBlock(&block, &contents)
	require.Len(t, log.definitions, 1)
	log.content = make([]byte, block.GetPaddedSize())
	copy(log.content, block)
	return log
}

// listFailures writes the log, extracts the traces of ordinals, and returns the ordinals for which that fails.
func (l *testLog) listFailures(t *testing.T, store *Store, ordinals ...uint32) (failures []uint32) {
	file, err := store.createFile(File{l.Key, LogFile}, LogFile, 0)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(l.content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	extractor, err := store.OpenExtractor(&l.Directory)
	require.NoError(t, err)
	defer extractor.Close()
	for index, ordinal := range ordinals {
		ids := []model.TraceID{otlptest.NewTraceID(uint64(ordinal) + 1)}
		actual := make([][]byte, len(ids))
		err := extractor.VisitTraces(ordinals[index:], ids, func(index int, fragment []byte) int {
			actual[index] = slices.Clone(fragment)
			return index + 1
		})
		if err != nil {
			require.ErrorIs(t, err, ErrMissing)
			failures = append(failures, ordinal)
			continue
		}
		expected, err := new(otlp.Extractor).ExtractTraces(l.requests[ordinal], ids)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	return failures
}

func TestDamageHidesNoOtherRecordOfOneRead(t *testing.T) {
	store, err := Open(vfs.NewMem(), "/streams", nil)
	require.NoError(t, err)
	log := newTestLog(t, Key{Stream: 1, Epoch: 1}, new(otlp.Dictionaries), "name")
	require.Empty(t, log.listFailures(t, store, 0, 1, 10, 11, 12, 399))
	log.content[log.Records[11].getEnd()-1] ^= 1
	require.Equal(t, []uint32{11}, log.listFailures(t, store, 0, 1, 10, 11, 12, 399))
	log.content = log.content[:blockAlignment]
	require.Equal(t, []uint32{11, 399}, log.listFailures(t, store, 0, 1, 10, 11, 12, 399))
}

func TestEntriesServeTheLaterEpochsOfTheirStreamOnly(t *testing.T) {
	store, err := Open(vfs.NewMem(), "/streams", nil)
	require.NoError(t, err)
	var dictionaries otlp.Dictionaries
	first := newTestLog(t, Key{Stream: 1, Epoch: 1}, &dictionaries, "name")
	second := newTestLog(t, Key{Stream: 1, Epoch: 2}, &dictionaries, "name")
	second.content[second.definitions[0].location.getEnd()-1] ^= 1
	require.Equal(t, []uint32{20}, second.listFailures(t, store, 20))
	require.Empty(t, first.listFailures(t, store, 20))
	require.Empty(t, second.listFailures(t, store, 20))
	// Another process uses the same generation and IDs for other entries.
	require.Empty(t, newTestLog(t, Key{Stream: 2, Epoch: 2}, new(otlp.Dictionaries), "other").listFailures(t, store, 20))
}

func TestEntryCacheStaysWithinItsMemoryBudget(t *testing.T) {
	const budget, entrySize, generationCount = 1 << 20, 64 << 10, 100
	var store Store
	store.SetDefinitionBudget(budget)
	ids, entries := []columns.EntryID{columns.FirstEntryID}, [][]byte{columns.FirstEntryID: make([]byte, entrySize)}
	for generation := range uint32(generationCount) {
		table := store.recentEntries.getTable(dictionaryKey{generation: generation})
		require.NoError(t, table.addDefinitions(columns.EncodeDefinitions(generation, ids, entries)))
		require.Len(t, table.findEntry(columns.FirstEntryID), entrySize)
		require.LessOrEqual(t, len(store.recentEntries.tables), budget/entrySize+1)
	}
}
