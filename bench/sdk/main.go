// Command sdk sends spans of a web service through the OpenTelemetry SDK for Go, with its default batch processor.
// It prints how many the SDK has dropped, and its slowest export.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/alecthomas/kong"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

type options struct {
	Endpoint  string        `required:"" placeholder:"HOST:PORT" help:"OTLP address, without TLS."`
	Protocol  string        `default:"grpc" enum:"grpc,http" help:"OTLP transport: ${enum}."`
	Rate      int           `default:"1000" help:"Spans per second."`
	BatchSize int           `default:"512" help:"Spans in a full request."`
	Duration  time.Duration `default:"1m" help:"Time during which spans start."`
}

// meteredExporter needs no lock, because a batch processor makes one export at a time.
type meteredExporter struct {
	sdktrace.SpanExporter
	exportedCount, failureCount int
	maxLatency                  time.Duration
}

func (e *meteredExporter) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	start := time.Now()
	err := e.SpanExporter.ExportSpans(ctx, spans)
	e.maxLatency = max(e.maxLatency, time.Since(start))
	if err != nil {
		e.failureCount++
		return err
	}
	e.exportedCount += len(spans)
	return nil
}

func main() {
	var parsed options
	parser := kong.Parse(&parsed, kong.Name("sdk"))
	parser.FatalIfErrorf(parsed.sendSpans(context.Background()))
}

func (o *options) newExporter(ctx context.Context) (sdktrace.SpanExporter, error) {
	if o.Protocol == "http" {
		return otlptracehttp.New(ctx, otlptracehttp.WithEndpoint(o.Endpoint), otlptracehttp.WithInsecure())
	}
	return otlptracegrpc.New(ctx, otlptracegrpc.WithEndpoint(o.Endpoint), otlptracegrpc.WithInsecure())
}

func (o *options) sendSpans(ctx context.Context) error {
	exporter, err := o.newExporter(ctx)
	if err != nil {
		return err
	}
	metered := &meteredExporter{SpanExporter: exporter}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(metered, sdktrace.WithMaxExportBatchSize(o.BatchSize)))
	tracer, spanCount := provider.Tracer("shop"), 0
	for start := time.Now(); time.Since(start) < o.Duration; spanCount += recordTrace(ctx, tracer) {
		time.Sleep(time.Until(start.Add(time.Duration(spanCount) * time.Second / time.Duration(o.Rate))))
	}
	err = provider.Shutdown(ctx)
	fmt.Printf("%d spans, %d dropped, %d failed exports, slowest %s\n",
		spanCount, spanCount-metered.exportedCount, metered.failureCount, metered.maxLatency.Round(time.Millisecond))
	return err
}

// recordTrace returns the number of its spans.
func recordTrace(ctx context.Context, tracer trace.Tracer) int {
	resource := []string{"cart", "orders", "products", "users"}[rand.N(4)]
	route := "/api/" + resource + "/{id}"
	ctx, root := tracer.Start(ctx, "GET "+route, trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(
		attribute.String("http.request.method", "GET"), attribute.String("http.route", route),
		attribute.String("url.path", fmt.Sprint("/api/", resource, "/", rand.N(1_000_000))),
		attribute.String("client.address", fmt.Sprintf("10.0.%d.%d", rand.N(256), rand.N(256))),
		attribute.Int("http.response.status_code", 200), attribute.Int("http.response.body.size", rand.N(20_000)),
	))
	defer root.End()
	_, query := tracer.Start(ctx, "SELECT "+resource, trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(
		attribute.String("db.system.name", "postgresql"), attribute.String("server.address", "db.example.com"),
		attribute.String("db.query.text", "SELECT * FROM "+resource+" WHERE id = $1"),
	))
	query.End()
	return 2
}
