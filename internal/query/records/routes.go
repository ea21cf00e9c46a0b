// Package records serves what the shards store: buckets, their records, traces and late counts, and the history of a
// flow. Packages analysis and jaeger build on its Reader.
//
// A read first takes a StoreSummary of all shards, which says which buckets are sealed and retained. It then scans the
// records of a bucket page by page (selection.go), and writes each with its link group (record_group.go). Finally it
// confirms that none of those buckets has expired meanwhile. A trace is looked up by ID on all shards, and then by
// package recovery (trace_lookup.go). kept.go lists the kept traces, and pin.go has the only route that writes.
package records

import (
	"context"

	"flowdedup/internal/query"
)

// Reader reads records for one request.
type Reader struct {
	query.Request
	newFlows *newFlowCache
}

// NewReader returns the reader of request.
func NewReader(request query.Request) *Reader {
	return &Reader{Request: request, newFlows: &newFlowCache{shards: map[newFlowKey]*newFlowSet{}}}
}

// Fork returns a reader for another goroutine of the request. See query.Request.Fork.
func (r *Reader) Fork() *Reader { return &Reader{Request: r.Request.Fork(), newFlows: r.newFlows} }

// RegisterRoutes adds the routes of this package to handler.
func RegisterRoutes(handler *query.Handler) {
	router := query.ReadRouter[Reader]{Handler: handler, NewReader: NewReader}
	router.HandleJSON("GET /api/v1/stats", (*Reader).getStats)
	router.HandleStream("GET /api/v1/buckets", (*Reader).streamBucketList)
	router.HandleStream("GET /api/v1/buckets/{start}/representatives", (*Reader).streamRepresentatives)
	router.HandleStream("GET /api/v1/buckets/{start}/flows", (*Reader).streamFlows)
	router.HandleStream("GET /api/v1/traces/{trace_id}", (*Reader).streamTrace)
	router.HandleStream("GET /api/v1/late", func(r *Reader, ctx context.Context, output *query.ResponseStream) error {
		return (&lateReporter{r}).streamLateReport(ctx, output)
	})
	router.HandleStream("GET /api/v1/buckets/{start}/traces", (*Reader).streamDump)
	router.HandleStream("GET /api/v1/buckets/{start}/flows/{fingerprint}", (*Reader).streamOneFlow)
	router.HandleJSON("GET /api/v1/flows/{fingerprint}", (*Reader).getFlowHistory)
	router.HandleStream("GET /api/v1/traces/{trace_id}/late", (*Reader).streamLateSpans)
	router.HandleJSON("GET /api/v1/traces/{trace_id}/explanation",
		func(r *Reader, ctx context.Context) (any, error) { return (&explainer{r}).getExplanation(ctx) })
	router.HandleJSON("POST /api/v1/traces/{trace_id}/pin",
		func(r *Reader, ctx context.Context) (any, error) { return (&pinner{r}).pinTrace(ctx) })
	router.HandleStream("GET /api/v1/keep/traces", (*Reader).streamKeptTraces)
	router.HandleStream("GET /api/v1/keep/traces/{trace_id}", (*Reader).streamKeptTrace)
}
