package agent

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"flowdedup/internal/platform/probe"
	"flowdedup/internal/platform/security"
)

// newRouter serves the metrics and the probes on the OTLP/HTTP port, so that an agent needs no third port.
func (a *agent) newRouter() func(*http.Request) http.Handler {
	routes := map[string]http.Handler{
		"/metrics": promhttp.HandlerFor(a.config.Metrics, promhttp.HandlerOpts{DisableCompression: true}),
		"/healthz": probe.NewHandler(func(context.Context) error { return nil }),
		"/readyz":  probe.NewHandler(func(context.Context) error { return a.pool.CheckReadiness() }),
	}
	isLoopback := security.IsLoopback(a.config.OTLPHTTP)
	return func(request *http.Request) http.Handler {
		if refusal := security.RouteForeignHost(request); refusal != nil && isLoopback {
			return refusal
		}
		if request.Method == http.MethodPost {
			return nil
		}
		return routes[request.URL.Path]
	}
}
