// Package analysis serves the reports that compare flows. It reads through records.Reader.
//
// The report of changes classifies every flow by its presence in two ranges of buckets (change_kinds.go), attributes
// the new flows to causes (change_causes.go), and compares the durations of the others (change_shifts.go). A difference
// aligns two flows, by default a flow and the most similar one (nearest.go). The cardinality report names the labels
// and repetitions that multiply the flows of a bucket.
package analysis

import (
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
)

// reader is the state of one request.
type reader struct{ records.Reader }

func newReader(request query.Request) *reader { return &reader{*records.NewReader(request)} }

// RegisterRoutes adds the routes of this package to handler.
func RegisterRoutes(handler *query.Handler) {
	router := query.ReadRouter[reader]{Handler: handler, NewReader: newReader}
	router.HandleSharedJSON("GET /api/v1/buckets/{start}/cardinality", (*reader).getCardinalityReport)
	router.HandleSharedJSON("GET /api/v1/flows/{fingerprint}/difference", (*reader).getDifference)
	router.HandleSharedJSON("GET /api/v1/changes", (*reader).getChanges)
	router.HandleStream("GET /metrics/changes", (*reader).streamChangeMetrics)
}
