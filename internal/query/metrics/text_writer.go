package metrics

import (
	"encoding/hex"
	"strconv"
	"strings"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/query"
	"flowdedup/internal/store/counters"
	"flowdedup/internal/store/exemplar"
)

// textChunkSize lets the text stay in the processor's cache until its checksum is computed.
const textChunkSize = 16 << 10

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// textWriter writes the Prometheus text format or OpenMetrics. The encoders of package expfmt need a whole family in
// memory, with several allocations for each sample. A sample begins with the newline of the previous one.
type textWriter struct {
	textEncoder
	output        *query.ResponseStream
	isOpenMetrics bool
	generation    string
	exemplars     map[traffic.Key]*binExemplars

	// These phrases belong to the current family. firstName begins the first line of a series.
	firstName, sumName, countName, firstLabel, secondLabel *phrase
	bounds                                                 []*phrase
	// lastLabels has the labels that follow the names, for each traffic.Kind and summary.Class.
	lastLabels [traffic.Edge + 1][256]*phrase
	// labels has those of the current series, without the closing brace. bucket is firstName and labels.
	labels, bucket phrase
}

func newTextWriter(output *query.ResponseStream, isCompressed bool, generation string) *textWriter {
	return &textWriter{textEncoder: newTextEncoder(isCompressed), output: output, generation: generation}
}

func (w *textWriter) writeFamilies(set *seriesSet) error {
	for _, family := range families {
		w.beginFamily(&family)
		if err := set.visitEntries(family.isOfEdges, func(entry *counters.Entry) error {
			if family.getValue == nil {
				w.appendHistogram(entry)
			} else {
				w.appendPhrase(w.firstName)
				w.appendLabels(&entry.Series)
				w.appendText("} ")
				w.appendCount(family.getValue(entry))
			}
			if len(w.text) < textChunkSize {
				return nil
			}
			w.output.Buffer = w.takeOutput(w.output.Buffer, false)
			return w.output.FlushIfFull()
		}); err != nil {
			return err
		}
		w.appendText("\n")
	}
	if w.isOpenMetrics {
		w.appendText("# EOF\n")
	}
	w.output.Buffer = w.takeOutput(w.output.Buffer, true)
	return nil
}

func (w *textWriter) beginFamily(family *family) {
	name, metricType, suffix := family.name, "histogram", "_bucket"
	if family.getValue != nil {
		metricType, suffix = "counter", ""
	}
	w.firstName, w.sumName = newPhrase("\n"+name+suffix), newPhrase("\n"+name+"_sum")
	w.countName = newPhrase("\n" + name + "_count")
	if w.isOpenMetrics {
		name = strings.TrimSuffix(name, "_total")
	}
	w.appendText("# HELP " + name + " " + family.help + "\n# TYPE " + name + " " + metricType)
	bounds := binBounds[traffic.Operation]
	w.firstLabel, w.secondLabel, w.bounds = newPhrase(`{service="`), newPhrase(`",span_name="`), nil
	if family.isOfEdges {
		bounds, w.firstLabel, w.secondLabel = binBounds[traffic.Edge], newPhrase(`{client="`), newPhrase(`",server="`)
	}
	for _, bound := range bounds {
		w.bounds = append(w.bounds, newPhrase(`,le="`+strconv.FormatFloat(query.ConvertToSeconds(bound), 'f', -1, 64)+`"} `))
	}
	w.bounds = append(w.bounds, newPhrase(`,le="+Inf"} `))
}

// formatLastLabels returns the text that follows the second name of series.
func (w *textWriter) formatLastLabels(series *traffic.Series) string {
	text := `"`
	if series.Kind != traffic.Edge {
		text += `,span_kind="` + tracepb.Span_SpanKind_name[series.Class.GetKind()] +
			`",status_code="` + tracepb.Status_StatusCode_name[series.Class.GetStatusCode()] + `"`
	}
	if series.Kind == traffic.LateOperation {
		text += `,late="true"`
	}
	if w.generation != "" {
		text += `,generation="` + w.generation + `"`
	}
	return text
}

func (w *textWriter) appendLabels(series *traffic.Series) {
	first, second, last := series.Service, series.Name, &w.lastLabels[series.Kind][series.Class]
	if series.Kind == traffic.Edge {
		first, second = second, first
	}
	if *last == nil {
		*last = newPhrase(w.formatLastLabels(series))
	}
	w.appendPhrase(w.firstLabel)
	w.appendText(labelEscaper.Replace(first))
	w.appendPhrase(w.secondLabel)
	w.appendText(labelEscaper.Replace(second))
	w.appendPhrase(*last)
}

func (w *textWriter) appendHistogram(entry *counters.Entry) {
	var exemplars *binExemplars
	if len(w.exemplars) > 0 {
		exemplars = w.exemplars[entry.GetKey()]
	}
	start := len(w.text)
	w.appendPhrase(w.firstName)
	w.appendLabels(&entry.Series)
	w.capturePhrase(&w.bucket, start)
	var count uint64
	for bin, bound := range w.bounds {
		if bin > 0 {
			w.appendPhrase(&w.bucket)
		}
		count += entry.Bins[bin]
		w.appendPhrase(bound)
		w.appendCount(count)
		if exemplars != nil && exemplars[bin] != nil {
			w.appendExemplar(exemplars[bin])
		}
	}
	w.labels = phrase{text: w.bucket.text[len(w.firstName.text):], end: w.bucket.end}
	w.appendPhrase(w.sumName)
	w.appendPhrase(&w.labels)
	start = len(w.text)
	w.text = strconv.AppendFloat(append(w.text, "} "...), entry.Seconds, 'g', -1, 64)
	w.encodeLiterals(start)
	w.appendPhrase(w.countName)
	w.appendPhrase(&w.labels)
	w.appendText("} ")
	w.appendCount(count)
}

func (w *textWriter) appendCount(count uint64) {
	start := len(w.text)
	w.text = strconv.AppendUint(w.text, count, 10)
	w.encodeLiterals(start)
}

func (w *textWriter) appendExemplar(example *exemplar.Exemplar) {
	start := len(w.text)
	w.text = append(hex.AppendEncode(append(w.text, ` # {traceID="`...), example.Trace.ID[:]), `"} `...)
	w.text = append(strconv.AppendFloat(w.text, query.ConvertToSeconds(example.Duration), 'g', -1, 64), ' ')
	w.text = strconv.AppendFloat(w.text, query.ConvertToSeconds(example.Trace.Start.Sub(0)), 'f', 3, 64)
	w.encodeLiterals(start)
}
