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
	router.HandleJSON("GET /api/services", (*reader).getJaegerServices)
	router.HandleJSON("GET /api/services/{service}/operations", (*reader).getJaegerOperations)
	router.HandleStream("GET /api/traces", (*reader).streamJaegerSearch)
	router.HandleStream("GET /api/traces/{trace_id}", (*reader).streamJaegerTrace)
	router.HandleJSON("GET /api/dependencies", (*reader).getJaegerDependencies)
}
