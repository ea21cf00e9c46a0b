// Package probe answers the liveness and readiness probes of an orchestrator.
package probe

import (
	"context"
	"io"
	"net/http"
)

// NewHandler returns a handler that responds with 503 and the error of check, or with 200.
func NewHandler(check func(context.Context) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ok\n")
	}
}
