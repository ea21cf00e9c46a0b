package otlp_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/compact"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
)

// columnLog encodes requests, and keeps their definitions as a log does.
type columnLog struct {
	scanner    otlp.Scanner
	dictionary *otlp.Dictionary
	rules      model.EpochRules
	defined    columns.EntrySet
	entries    [][]byte
	// size counts the records and the definitions.
	size int
}

func newColumnLog(rules model.EpochRules) *columnLog {
	dictionary := new(otlp.Dictionaries).GetDictionary(rules)
	return &columnLog{dictionary: dictionary, rules: rules, entries: make([][]byte, 1<<16)}
}

func (l *columnLog) readDefinition(_ uint32, id columns.EntryID) ([]byte, error) {
	if l.entries[id] == nil {
		return nil, fmt.Errorf("entry %d is not defined", id)
	}
	return l.entries[id], nil
}

func (l *columnLog) addRecord(t testing.TB, record []byte) {
	l.size += len(record)
	if missing := l.defined.AppendMissing(nil, record); len(missing) > 0 {
		definitions := l.dictionary.EncodeDefinitions(missing)
		entries, err := columns.DecodeDefinitions(new([]byte), definitions)
		require.NoError(t, err)
		for index, id := range missing {
			l.entries[id] = append([]byte{}, entries[index]...)
		}
		l.size += len(definitions)
	}
}

// checkRequest requires that encoding request changes neither the result of its scan nor any extracted byte, and that
// its summaries can be derived under other rules too. It returns the fragments of all traces, or nil after an error.
func (l *columnLog) checkRequest(t testing.TB, request []byte) (record, fragments []byte) {
	var expected, actual summary.Batch
	expectedResult, expectedError := l.scanner.Scan(request, l.rules, &expected)
	output := make([]byte, 4*len(request)+99)
	result, record, err := l.scanner.ScanAndEncode(request, l.rules, &actual, l.dictionary, output)
	require.Equal(t, expectedError, err)
	if err != nil {
		return nil, nil
	}
	require.Equal(t, expectedResult, result)
	requireEqualBatches(t, &expected, &actual)
	l.addRecord(t, record)
	return record, l.checkRecord(t, request, record)
}

// checkRecord compares what is derived and extracted from request and from its record, and returns the fragments.
func (l *columnLog) checkRecord(t testing.TB, request, record []byte) (fragments []byte) {
	var expected, actual summary.Batch
	otherRules := newRules("request.id", "id", "size", "long")
	otherRules.Previous = l.rules.Current
	for _, rules := range []model.EpochRules{l.rules, otherRules} {
		require.NoError(t, l.scanner.ScanLogged(request, rules, &expected))
		derivation, err := otlp.NewColumnScanner(rules, l.readDefinition)
		require.NoError(t, err)
		require.NoError(t, derivation.ScanRecord(record, &actual))
		requireEqualBatches(t, &expected, &actual)

		derivation.IsSelected = func(id *model.TraceID) bool { return id.GetPartition(2) == 0 }
		require.NoError(t, derivation.ScanRecord(record, &actual))
		require.Equal(t, selectRuns(&expected, derivation.IsSelected), selectRuns(&actual, derivation.IsSelected))
	}
	ids := []model.TraceID{NewTraceID(12345)}
	for _, span := range decodeBatch(&expected) {
		ids = append(ids, span.traceID)
	}
	expectedFragments, err := new(otlp.Extractor).ExtractTraces(request, ids)
	require.NoError(t, err)
	actualFragments, err := new(otlp.Extractor).ExtractFromColumns(record, l.readDefinition, ids)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(expectedFragments, actualFragments, bytes.Equal), "%x", request)
	l.checkCompactFragments(t, record, ids, expectedFragments)
	return slices.Concat(actualFragments...)
}

// checkCompactFragments requires that the compact fragments of ids expand to expected, and bound its sizes.
func (l *columnLog) checkCompactFragments(t testing.TB, record []byte, ids []model.TraceID, expected [][]byte) {
	var table compact.Table
	extractor := otlp.Extractor{GetTable: func(int) *compact.Table { return &table }}
	encoded, err := extractor.ExtractFromColumns(record, l.readDefinition, ids)
	require.NoError(t, err)
	var expander otlp.Expander
	fragments := make([]compact.Fragment, 1)
	for index, data := range encoded {
		require.False(t, compact.IsFragment(expected[index]))
		if require.Equal(t, expected[index] != nil, compact.IsFragment(data)); data == nil {
			continue
		}
		require.NoError(t, fragments[0].Decode(data, table.GetData()))
		actual, err := expander.ExpandFragments(nil, &ids[index], fragments)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected[index], actual), "trace %s", ids[index])
		require.GreaterOrEqual(t, fragments[0].Size, min(len(actual), 2<<20))
		// A truncated fragment must not cause a panic.
		if fragments[0].Decode(data[:1+index*7%len(data)], table.GetData()) == nil {
			_, _ = expander.ExpandFragments(nil, &ids[index], fragments)
		}
	}
}

func selectRuns(batch *summary.Batch, isSelected func(*model.TraceID) bool) (runs []byte) {
	for _, run := range batch.IterateRuns() {
		if isSelected(run.GetTraceID()) {
			runs = append(runs, run...)
		}
	}
	return runs
}

func requireEqualBatches(t testing.TB, expected, actual *summary.Batch) {
	require.True(t, bytes.Equal(expected.Runs, actual.Runs))
	require.True(t, slices.Equal(expected.Services, actual.Services))
}

func TestGeneratedRequestsSurviveEncodingInEveryFieldOrder(t *testing.T) {
	for _, encoder := range []string{loadgen.EncoderGo, loadgen.EncoderCollector, loadgen.EncoderJavaScript} {
		log, requestSize := newColumnLog(newDefaultRules()), 0
		var record, fragments []byte
		requests := GenerateRequests(t, loadgen.Config{Encoder: encoder, Flows: 30}, 6)
		for _, request := range requests {
			record, fragments = log.checkRequest(t, request)
			requestSize = len(request)
		}
		require.Less(t, len(record), requestSize/5, encoder)
		expected, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(requests[len(requests)-1])
		require.NoError(t, err)
		actual, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(fragments)
		require.NoError(t, err)
		require.Equal(t, ListSpans(t, expected), ListSpans(t, actual))
	}
}

func TestVaryingAndDamagedRequestsSurviveEncoding(t *testing.T) {
	for seed := range uint64(16) {
		rules := NewVariationRules()
		rules.IsVersion5 = seed >= 12
		log, variations := newColumnLog(rules), SpanVariations{Rand: rand.New(rand.NewPCG(seed, 1))}
		for range 60 {
			request := variations.DrawRequest()
			if seed%2 == 1 {
				request = ReverseIfValid(t, request)
			}
			log.checkRequest(t, request)
			for range min(len(request), 4) {
				damaged := slices.Clone(request)
				damaged[variations.IntN(len(damaged))] ^= 1 << variations.IntN(8)
				log.checkRequest(t, damaged)
			}
		}
	}
}

// A span that matches a template is not parsed, so no change of one byte may get past the template.
func TestEveryEditedByteOfAKnownSpanIsValidated(t *testing.T) {
	encode := func(number uint64) []byte {
		return EncodeRequest(EncodeSpan(1, 1, EncodeString(5, "n"), EncodeFixed64(7, 1), EncodeFixed64(8, 1),
			EncodeAttribute(9, "h", EncodeString(1, fmt.Sprintf("%03x", number))),
			EncodeAttribute(9, "l", EncodeString(1, strings.Repeat("x", int(number)))),
			EncodeAttribute(9, "c", EncodeVarint(3, number)),
			EncodeField(9, EncodeString(1, "c"), EncodeField(2, EncodeVarint(3, number)), EncodeVarint(3, 1)),
			EncodeField(11, EncodeVarint(4, number))))
	}
	keepOrder := func(_ testing.TB, request []byte) []byte { return request }
	for _, reorder := range []func(testing.TB, []byte) []byte{ReverseIfValid, keepOrder} {
		request := reorder(t, encode(200))
		for offset, original := range request {
			if original == 'x' {
				continue
			}
			log := newColumnLog(NewVariationRules())
			for number := range uint64(4) {
				log.checkRequest(t, reorder(t, encode(130+number)))
			}
			for _, value := range []byte{0, 1, 'a', 'g', 0x80, original + 1, original - 1, original ^ 0x80} {
				request[offset] = value
				log.checkRequest(t, request)
			}
			request[offset] = original
		}
	}
}

// FuzzEncode encodes the second request with the templates of the first.
func FuzzEncode(f *testing.F) {
	variations := SpanVariations{Rand: rand.New(rand.NewPCG(1, 2))}
	for range 8 {
		first, second := EncodeRequest(variations.DrawSpan(), variations.DrawSpan()), EncodeRequest(variations.DrawSpan())
		f.Add(first, second)
		f.Add(ReverseIfValid(f, first), ReverseIfValid(f, second))
	}
	f.Add(transcodeDocument(f, completeDocument), RemarshalWithPdata(f, transcodeDocument(f, completeDocument)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		log := newColumnLog(NewVariationRules())
		for _, request := range [][]byte{first, first, second, first, second} {
			_, fragments := log.checkRequest(t, request)
			expected, expectedError := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
			actual, actualError := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(fragments)
			if fragments != nil && errors.Join(expectedError, actualError) == nil {
				require.Equal(t, ListSpans(t, expected), ListSpans(t, actual))
			}
		}
	})
}

func TestDamagedColumnsAndDefinitionsNeverPanic(t *testing.T) {
	logs := [...]*columnLog{
		newColumnLog(NewVariationRules()),
		newColumnLog(model.EpochRules{Current: NewVariationRules().Current, IsVersion5: true}),
	}
	variations, failureCount := SpanVariations{Rand: rand.New(rand.NewPCG(1, 3))}, 0
	for index := range 120 {
		log := logs[index%2]
		record, _ := log.checkRequest(t, variations.DrawRequest())
		for range 100 {
			damaged, entry := slices.Clip(slices.Clone(record)), log.entries[variations.IntN(40)]
			damaged[variations.IntN(len(damaged))] ^= 1 << variations.IntN(8)
			flipEntryBit := func() {}
			if len(entry) > 0 {
				offset, bit := variations.IntN(len(entry))>>variations.IntN(4), byte(1)<<variations.IntN(8)
				flipEntryBit = func() { entry[offset] ^= bit }
			}
			flipEntryBit()
			derivation, err := otlp.NewColumnScanner(log.rules, log.readDefinition)
			require.NoError(t, err)
			_, err = new(otlp.Extractor).ExtractFromColumns(damaged, log.readDefinition, []model.TraceID{NewTraceID(1)})
			if errors.Join(err, derivation.ScanRecord(damaged, new(summary.Batch))) != nil {
				failureCount++
			}
			flipEntryBit()
		}
	}
	require.Positive(t, failureCount)
}

func TestConcurrentScansShareOneDictionary(t *testing.T) {
	dictionary := new(otlp.Dictionaries).GetDictionary(NewVariationRules())
	var scans sync.WaitGroup
	for seed := range uint64(4) {
		log, variations := newColumnLog(NewVariationRules()), SpanVariations{Rand: rand.New(rand.NewPCG(seed, 4))}
		log.dictionary = dictionary
		scans.Go(func() {
			for range 50 {
				log.checkRequest(t, variations.DrawRequest())
			}
		})
	}
	scans.Wait()
}

// encodeNames returns a request with copyCount spans for each of nameCount names. Each name has its own trace.
func encodeNames(firstName, nameCount, copyCount int, fields ...[]byte) []byte {
	var spans []byte
	for name := firstName; name < firstName+nameCount; name++ {
		spans = append(spans, bytes.Repeat(EncodeSpan(uint64(1+name), 1, EncodeString(5, fmt.Sprint(name)),
			EncodeFixed64(7, 1), EncodeFixed64(8, 2), slices.Concat(fields...)), copyCount)...)
	}
	return EncodeRequest(spans)
}

func (l *columnLog) encodeRequest(t testing.TB, request []byte) []byte {
	output := make([]byte, len(request))
	_, record, err := l.scanner.ScanAndEncode(request, l.rules, new(summary.Batch), l.dictionary, output)
	require.NoError(t, err)
	require.NotNil(t, record)
	return record
}

func TestDictionaryStaysWithinItsMemoryBudget(t *testing.T) {
	dictionaries := otlp.Dictionaries{MemoryBudget: 1 << 20}
	log := newColumnLog(newRules())
	log.dictionary = dictionaries.GetDictionary(log.rules)
	// Frequent names leave a quarter for new shapes.
	log.checkRequest(t, encodeNames(0, 2000, 6))
	require.InDelta(t, 3<<18, dictionaries.GetSize(), 1000)
	log.checkRequest(t, encodeNames(0, 2000, 1))
	for key := range 1000 {
		log.checkRequest(t, encodeNames(0, 1, 3, EncodeAttribute(9, fmt.Sprint(key), EncodeString(1, "value"))))
	}
	require.InDelta(t, 1<<20, dictionaries.GetSize(), 1000)
}

func TestRareNamesAddNoEntriesAndFrequentOnesRotateTheDictionary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dictionaries otlp.Dictionaries
		log := newColumnLog(newRules())
		log.dictionary = dictionaries.GetDictionary(log.rules)
		log.encodeRequest(t, encodeNames(0, 70_000, 2))
		require.Less(t, dictionaries.GetSize(), int64(5000))

		log.encodeRequest(t, encodeNames(100_000, 50_000, 6))
		require.InDelta(t, 24<<20, dictionaries.GetSize(), 1<<20)
		log.checkRequest(t, EncodeRequest(EncodeSpan(1, 1, EncodeString(5, "new"), EncodeFixed64(7, 1), EncodeFixed64(8, 2))))
		require.Same(t, log.dictionary, dictionaries.GetDictionary(log.rules))
		time.Sleep(time.Minute)
		require.NotSame(t, log.dictionary, dictionaries.GetDictionary(log.rules))
	})
}
