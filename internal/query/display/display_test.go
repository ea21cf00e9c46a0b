package display

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"flowdedup/internal/query/api"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"pgregory.net/rapid"
)

func TestAnyTextPrintsAsOneLineWithoutControlCharacters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.String().Draw(t, "text")
		var table, document strings.Builder
		printer := NewPrinter(&table)
		printer.PrintRow(text, string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")))
		require.NoError(t, printer.Flush())
		require.Regexp(t, `^\PC*\n$`, table.String())

		printer = NewPrinter(&document)
		require.NoError(t, printer.PrintJSON(text))
		require.NoError(t, printer.Flush())
		require.Regexp(t, `^\PC*\n$`, document.String())
		var decoded string
		require.NoError(t, json.Unmarshal([]byte(document.String()), &decoded))
		require.Equal(t, text, decoded)
	})
}

func TestTraceTreeHasEverySpanOnce(t *testing.T) {
	trace := ptrace.NewTraces()
	spans := trace.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	kinds := map[string]ptrace.SpanKind{"client": ptrace.SpanKindClient, "server": ptrace.SpanKindServer}
	for _, description := range []struct {
		id, parentID byte
		name         string
	}{{2, 1, "client"}, {2, 1, "server"}, {3, 2, "leaf"}, {4, 5, "a"}, {5, 4, "b"}, {1, 0, "root"}, {6, 9, "orphan"}} {
		span := spans.AppendEmpty()
		span.SetSpanID(pcommon.SpanID{description.id})
		span.SetParentSpanID(pcommon.SpanID{description.parentID})
		span.SetName(description.name)
		span.SetKind(kinds[description.name])
	}
	var output strings.Builder
	printer := NewPrinter(&output)
	printer.PrintTrace(trace)
	require.NoError(t, printer.Flush())
	var names strings.Builder
	for line := range strings.Lines(output.String()) {
		names.WriteString(line[strings.Index(output.String(), "NAME"):])
	}
	require.Equal(t, "NAME\nroot\n  client\n    server\n      leaf\norphan\na\n  b\n", names.String())
}

func TestOnlyWindowsAtTheLookbackArePrintedAsLowerBounds(t *testing.T) {
	var report api.LateReport
	require.NoError(t, json.Unmarshal([]byte(`{"services": [{"service": "a", "lateness": {}}]}`), &report))
	late := &report.Services[0]
	require.NoError(t, json.Unmarshal([]byte(`"35s"`), &late.WindowForP99))
	require.NoError(t, json.Unmarshal([]byte(`"50s"`), &late.WindowForAll))
	late.IsBeyondLookback = true
	var table strings.Builder
	printer := NewPrinter(&table)
	printer.PrintLateReport(&report)
	require.NoError(t, printer.Flush())
	require.Regexp(t, ` 35s +>=50s `, table.String())
}

func TestLongestIntervalDoesNotOverflow(t *testing.T) {
	require.Equal(t, "+2562047h47m16s", formatInterval("+", 1, math.MaxInt64))
}

func printToString(t *testing.T, printReport func(*Printer)) string {
	var output strings.Builder
	printer := NewPrinter(&output)
	printReport(printer)
	require.NoError(t, printer.Flush())
	return output.String()
}

func TestLateReportRecommendsNoWindowAboveTheLimit(t *testing.T) {
	var report api.LateReport
	require.NoError(t, json.Unmarshal([]byte(`{"max_window": "1m0s", "services": [{"window_for_p99": "35s",
		"window_for_all": "4m48s", "sample_trace_ids": ["f1000000000000000000000000000001"]}]}`), &report))
	output := printToString(t, func(printer *Printer) { printer.PrintLateReport(&report) })
	require.Regexp(t, ` 35s +none +f10+1 \(not stored\)\n\nnone: a window can be at most 1m0s`, output)
}

func TestTraceTreeHasTheDroppedCounts(t *testing.T) {
	trace := ptrace.NewTraces()
	span := trace.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetDroppedLinksCount(372)
	span.SetDroppedAttributesCount(457)
	output := printToString(t, func(printer *Printer) { printer.PrintTrace(trace) })
	require.Regexp(t, `links that the SDK dropped: 372\n +attributes that the SDK dropped: 457\n$`, output)
}

func TestExplanationOfAWindowWithoutRecordsHasItsSummary(t *testing.T) {
	for _, status := range []api.TraceStatus{api.TraceRepeat, api.TraceArchived} {
		var output strings.Builder
		printer := NewPrinter(&output)
		printer.PrintExplanation(&api.Explanation{Windows: []api.TraceWindow{{Status: status, Summary: "Not stored."}}})
		require.NoError(t, printer.Flush())
		require.Contains(t, output.String(), "Not stored.")
	}
}
