// Package exemplar finds stored traces for the bins of the traffic histograms. It keeps no state: a shard's leader
// describes the spans of the traces that it has stored last.
package exemplar

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxSpanCount bounds the spans that one shard describes, apart from those of its last trace.
const maxSpanCount = 8 << 10

var listRead = registry.NewRead("exemplar.List", listExemplars)

// Exemplar is a span of a stored trace.
type Exemplar struct {
	_ struct{} `cbor:",toarray"`
	// Series is the key of the span's operation, or that of its edge.
	Series   traffic.Key
	Trace    model.TraceKey
	Duration time.Duration
}

// Query selects the newest TraceCount traces of a shard. Identity has the cluster's name rules.
type Query struct {
	TraceCount uint64
	Identity   model.IdentityHistory
}

// Serve lets the shards of service answer ListExemplars.
func Serve(service *registry.Service) { listRead.Serve(service) }

// ListExemplars returns the exemplars of shard. It needs model.FormatVersion6.
func ListExemplars(ctx context.Context, client *registry.Client, shard model.Shard, query Query) ([]Exemplar, error) {
	return listRead.Call(ctx, client, shard, query)
}

func listExemplars(snapshot *registry.Snapshot, query Query) (exemplars []Exemplar) {
	end := snapshot.State.NextSequence
	traces := slices.DeleteFunc(snapshot.ListAddedTraces(end-min(end, query.TraceCount), end),
		func(trace model.TraceKey) bool { return trace == model.TraceKey{} })
	slices.Reverse(traces)
	var describer otlp.Describer
	var spans []otlp.SpanDescription
	snapshot.VisitTraces(traces, func(index int, trace stored.Trace) error {
		if trace.ReadAt != nil || len(exemplars) >= maxSpanCount {
			return nil // A trace that is read in parts is too large for a scrape.
		}
		spans = spans[:0]
		err := describer.VisitSpans(trace.Data, query.Identity.GetRules(traces[index].Start),
			func(span *otlp.SpanDescription) { spans = append(spans, *span) })
		exemplars = appendExemplars(exemplars, traces[index], spans)
		return err
	})
	return exemplars
}

func appendExemplars(exemplars []Exemplar, trace model.TraceKey, spans []otlp.SpanDescription) []Exemplar {
	clients := map[uint64]string{}
	for _, span := range spans {
		if span.Kind == summary.ClientKind || span.Kind == summary.ProducerKind {
			clients[span.ID] = span.Service
		}
	}
	for _, span := range spans {
		series := traffic.Series{Class: summary.NewClass(span.Kind, span.StatusCode), Service: span.Service}
		series.Name = span.Operation
		duration := max(otlp.GetSpanDuration(span.StartTime, span.EndTime), 0)
		exemplars = append(exemplars, Exemplar{Series: series.GetKey(), Trace: trace, Duration: duration})
		client, isCalled := clients[span.ParentID]
		if isCalled && (span.Kind == summary.ServerKind || span.Kind == summary.ConsumerKind) {
			edge := traffic.Series{Kind: traffic.Edge, Service: span.Service, Name: client}
			exemplars = append(exemplars, Exemplar{Series: edge.GetKey(), Trace: trace, Duration: duration})
		}
	}
	return exemplars
}
