package jaeger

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
	router.HandleSharedJSON("GET /api/services", (*reader).getJaegerServices)
	router.HandleSharedJSON("GET /api/services/{service}/operations", (*reader).getJaegerOperations)
	router.HandleStream("GET /api/traces", (*reader).streamJaegerSearch)
	router.HandleStream("GET /api/traces/{trace_id}", (*reader).streamJaegerTrace)
	router.HandleSharedJSON("GET /api/dependencies", (*reader).getJaegerDependencies)
	router.HandleSharedJSON("GET /api/v3/services", (*reader).getV3Services)
	router.HandleSharedJSON("GET /api/v3/operations", (*reader).getV3Operations)
	router.HandleStream("GET /api/v3/traces", (*reader).streamV3Search)
	router.HandleStream("GET /api/v3/traces/{trace_id}", (*reader).streamV3Trace)
}
