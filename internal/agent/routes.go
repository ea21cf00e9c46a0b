package agent

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"flowdedup/internal/platform/probe"
	"flowdedup/internal/platform/security"
)

// addRoutes serves the metrics and the probes on the OTLP/HTTP port, so that an agent needs no third port.
func (a *agent) addRoutes(export http.Handler) http.Handler {
	// An http.ServeMux would redirect the paths with surplus slashes that export accepts.
	routes := map[string]http.Handler{
		"/metrics": promhttp.HandlerFor(a.config.Metrics, promhttp.HandlerOpts{DisableCompression: true}),
		"/healthz": probe.NewHandler(func(context.Context) error { return nil }),
		"/readyz":  probe.NewHandler(func(context.Context) error { return a.pool.CheckReadiness() }),
	}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if route := routes[request.URL.Path]; route != nil && request.Method != http.MethodPost {
			route.ServeHTTP(writer, request)
		} else {
			export.ServeHTTP(writer, request)
		}
	})
	if security.IsLoopback(a.config.OTLPHTTP) {
		return security.RequireLocalHost(handler)
	}
	return handler
}
