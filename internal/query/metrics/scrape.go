package metrics

import (
	"context"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/query"
	"flowdedup/internal/store/counters"
	"flowdedup/internal/store/exemplar"
)

// writerMemory covers the buffers, the compressor and the copy of one page.
const writerMemory = query.PageMemory

// binBounds has the result of ListBounds for each traffic.Kind.
var binBounds = [...][]time.Duration{
	traffic.Operation.ListBounds(), traffic.LateOperation.ListBounds(), traffic.Edge.ListBounds(),
}

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// family is a counter if it has getValue, and otherwise a histogram.
type family struct {
	name, help string
	isOfEdges  bool
	getValue   func(*counters.Entry) uint64
}

// families has the names of Tempo's metrics-generator, which Grafana's service graph queries.
var families = []family{
	{"traces_spanmetrics_calls_total", "Spans.", false, countCalls},
	{"traces_spanmetrics_latency", "Durations of spans, in seconds.", false, nil},
	{"traces_service_graph_request_total", "Calls from a client service to a server service.", true, countCalls},
	{
		"traces_service_graph_request_failed_total", "Calls whose client or server span has the status ERROR.", true,
		(*counters.Entry).GetFailedCount,
	},
	{"traces_service_graph_request_server_seconds", "Durations of the server spans of calls.", true, nil},
}

func countCalls(entry *counters.Entry) (count uint64) {
	for _, binCount := range entry.Bins[:len(binBounds[entry.Kind])+1] {
		count += binCount
	}
	return count
}

func (r *reader) streamTraffic(ctx context.Context, output *query.ResponseStream) error {
	set, err := r.readSeries(ctx)
	if err != nil {
		return err
	}
	format := expfmt.NegotiateAccept(r.Parameters.GetHeader(),
		expfmt.NewFormat(expfmt.TypeTextPlain), expfmt.NewFormat(expfmt.TypeOpenMetrics))
	writer := &textWriter{
		ResponseStream: output, isOpenMetrics: format.FormatType() == expfmt.TypeOpenMetrics,
		generation: r.formatGeneration(set),
	}
	if writer.isOpenMetrics {
		writer.exemplars, err = r.readExemplars(ctx)
		if err != nil {
			return err
		}
	}
	r.TrimMemory()
	if err := r.RetainMemory(ctx, writerMemory); err != nil {
		return err
	}
	output.SetHeader("Content-Type", string(format))
	return writer.writeFamilies(set)
}

// textWriter writes the Prometheus text format or OpenMetrics. The encoders of package expfmt need a whole family in
// memory, with several allocations for each sample.
type textWriter struct {
	*query.ResponseStream
	isOpenMetrics bool
	generation    string
	exemplars     map[traffic.Key]*binExemplars
	// labels has those of the current series, after the opening brace.
	labels []byte
}

func (w *textWriter) writeFamilies(set *seriesSet) error {
	for _, family := range families {
		w.appendHeader(&family)
		boundLabels := formatBounds(family.isOfEdges)
		if err := set.visitEntries(func(entry *counters.Entry) error {
			if (entry.Kind == traffic.Edge) != family.isOfEdges {
				return nil
			}
			w.setLabels(&entry.Series)
			if family.getValue == nil {
				w.appendHistogram(family.name, entry, boundLabels)
			} else {
				w.appendCount(family.name, "", "} ", family.getValue(entry), nil)
			}
			return w.FlushIfFull()
		}); err != nil {
			return err
		}
	}
	if w.isOpenMetrics {
		w.AppendText("# EOF\n")
	}
	return nil
}

func (w *textWriter) appendHeader(family *family) {
	name, metricType := family.name, "histogram"
	if family.getValue != nil {
		metricType = "counter"
	}
	if w.isOpenMetrics {
		name = strings.TrimSuffix(name, "_total")
	}
	w.AppendText("# HELP " + name + " " + family.help + "\n# TYPE " + name + " " + metricType + "\n")
}

// formatBounds returns, for each bin, the text between its series' labels and its value.
func formatBounds(isOfEdges bool) (labels []string) {
	bounds := binBounds[traffic.Operation]
	if isOfEdges {
		bounds = binBounds[traffic.Edge]
	}
	for _, bound := range bounds {
		labels = append(labels, `,le="`+strconv.FormatFloat(query.ConvertToSeconds(bound), 'f', -1, 64)+`"} `)
	}
	return append(labels, `,le="+Inf"} `)
}

func (w *textWriter) setLabels(series *traffic.Series) {
	w.labels = w.labels[:0]
	if series.Kind == traffic.Edge {
		w.addLabel(`{client="`, series.Name)
		w.addLabel(`,server="`, series.Service)
	} else {
		w.addLabel(`{service="`, series.Service)
		w.addLabel(`,span_name="`, series.Name)
		w.addLabel(`,span_kind="`, tracepb.Span_SpanKind_name[series.Class.GetKind()])
		w.addLabel(`,status_code="`, tracepb.Status_StatusCode_name[series.Class.GetStatusCode()])
	}
	if series.Kind == traffic.LateOperation {
		w.addLabel(`,late="`, "true")
	}
	if w.generation != "" {
		w.addLabel(`,generation="`, w.generation)
	}
}

func (w *textWriter) addLabel(prefix, value string) {
	w.labels = append(append(append(w.labels, prefix...), labelEscaper.Replace(value)...), '"')
}

func (w *textWriter) appendHistogram(name string, entry *counters.Entry, boundLabels []string) {
	exemplars := &binExemplars{}
	if found := w.exemplars[entry.GetKey()]; found != nil {
		exemplars = found
	}
	var count uint64
	for bin, boundLabel := range boundLabels {
		count += entry.Bins[bin]
		w.appendCount(name, "_bucket", boundLabel, count, exemplars[bin])
	}
	w.beginSample(name, "_sum", "} ")
	w.Buffer = append(strconv.AppendFloat(w.Buffer, entry.Seconds, 'g', -1, 64), '\n')
	w.appendCount(name, "_count", "} ", count, nil)
}

func (w *textWriter) beginSample(name, suffix, labelsEnd string) {
	w.Buffer = append(append(append(append(w.Buffer, name...), suffix...), w.labels...), labelsEnd...)
}

// appendCount appends a sample. example may be nil.
func (w *textWriter) appendCount(name, suffix, labelsEnd string, count uint64, example *exemplar.Exemplar) {
	w.beginSample(name, suffix, labelsEnd)
	w.Buffer = strconv.AppendUint(w.Buffer, count, 10)
	if example != nil {
		w.Buffer = append(hex.AppendEncode(append(w.Buffer, ` # {traceID="`...), example.Trace.ID[:]), `"} `...)
		w.Buffer = append(strconv.AppendFloat(w.Buffer, query.ConvertToSeconds(example.Duration), 'g', -1, 64), ' ')
		w.Buffer = strconv.AppendFloat(w.Buffer, query.ConvertToSeconds(example.Trace.Start.Sub(0)), 'f', 3, 64)
	}
	w.Buffer = append(w.Buffer, '\n')
}
