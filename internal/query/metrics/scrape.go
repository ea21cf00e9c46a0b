package metrics

import (
	"cmp"
	"context"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/query"
	"flowdedup/internal/store/counters"
)

// writerMemory covers the buffers and the copy of one page.
const writerMemory = query.PageMemory

// binBounds has the result of ListBounds for each traffic.Kind.
var binBounds = [...][]time.Duration{
	traffic.Operation.ListBounds(), traffic.LateOperation.ListBounds(), traffic.Edge.ListBounds(),
}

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
	writer := newTextWriter(output, acceptsGzip(r.Parameters.GetHeader()), r.formatGeneration(set))
	writer.isOpenMetrics = format.FormatType() == expfmt.TypeOpenMetrics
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
	output.SetHeader("Vary", "Accept-Encoding")
	if writer.isCompressed {
		output.SetHeader("Content-Encoding", "gzip")
	}
	return writer.writeFamilies(set)
}

func acceptsGzip(header http.Header) bool {
	for element := range strings.SplitSeq(strings.Join(header.Values("Accept-Encoding"), ","), ",") {
		if coding, parameters, _ := mime.ParseMediaType(element); coding == "gzip" {
			weight, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64)
			return weight > 0
		}
	}
	return false
}
