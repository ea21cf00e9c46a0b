// Package query serves the HTTP read and admin API. Any node answers for the whole cluster.
//
// This package has what all routes share. Handler routes a request and turns its error into a status. A read gets a
// Request, with the current cluster state, the parsed Parameters and its part of the read budget, reads the shards
// with ScanShards, and writes to a ResponseStream. The routes are in the packages records, analysis, jaeger, tempo
// and admin, whose RegisterRoutes functions add them to a Handler.
//
// Invariants:
//   - An answer is complete or it is an error. A failure before the first byte gives 503; a later one
//     aborts the connection, so that the client sees no end of the body.
//   - Memory does not grow with the size of a group: records are read and written page by page.
//   - A read reserves its memory from the node's read budget, and yields the processor to ingest.
package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/archive"
	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/httperror"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/audit"
	"flowdedup/internal/query/ui"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

const (
	// readTimeout limits the time in which a read makes no progress. It exceeds a leader failover.
	readTimeout = 8 * time.Second
	// maxUnqueuedReads limits the concurrent summaries and trace lookups. They do not wait behind the large reads.
	maxUnqueuedReads = 16
)

// Metadata is the part of metadata.Service that the reads use.
type Metadata interface {
	state.View
	FetchState(ctx context.Context) (*state.State, error)
	GetCounters(ctx context.Context) (state.Counters, error)
	SynchronizeClock()
}

// Config holds the dependencies that exist before the node has joined.
type Config struct {
	Metadata Metadata
	Budget   readbudget.Budget
	Gate     *priority.Gate
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
	// Audit may be nil.
	Audit *audit.Log
}

// Clients holds the dependencies that exist once the node has joined.
type Clients struct {
	Registry *registry.Client
	Assembly *assembly.Client
	Usage    *usage.Meter
	// Streams is nil until the node has opened its logs.
	Streams StreamReader
	// Archive is nil if the node has no archive, or has not opened its logs.
	Archive *archive.Service
}

// StreamReader is the part of stream.Service that the reads use.
type StreamReader interface {
	FetchForClient(ctx context.Context, location stream.TraceLocation, maxSize int) (stream.FetchedTrace, error)
}

// Handler serves the API and the web page. Requests with method GET only read.
type Handler struct {
	config           Config
	clients          atomic.Pointer[Clients]
	mux              *http.ServeMux
	crossOrigin      *http.CrossOriginProtection
	results          resultCache
	sharedRuns       sharedRuns
	unqueuedSlots    *semaphore.Weighted
	requestDurations *prometheus.HistogramVec
	erasures         erasure.Cache
}

// New returns a handler whose reads fail with 503 until SetClients is called.
func New(config Config) *Handler {
	config.Gate = config.Gate.GetReadGate()
	h := &Handler{
		config:        config,
		mux:           http.NewServeMux(),
		crossOrigin:   http.NewCrossOriginProtection(),
		unqueuedSlots: semaphore.NewWeighted(maxUnqueuedReads),
		requestDurations: promauto.With(config.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "flowdedup_api_request_duration_seconds",
			Help: "Duration of API requests. An aborted response has code 503.",
		}, []string{"route", "code"}),
	}
	h.HandleRoute("GET /api/v1/openapi.yaml", serveOpenAPI)
	h.mux.HandleFunc("GET /api/v1/", func(writer http.ResponseWriter, request *http.Request) {
		httperror.Write(writer, http.StatusNotFound, fmt.Sprintf("the API has no route for GET %.80q", request.URL.Path))
	})
	ui.RegisterRoutes(h.mux)
	return h
}

// SetClients enables the reads.
func (h *Handler) SetClients(clients Clients) { h.clients.Store(&clients) }

// HasClients reports whether SetClients has been called, that is, whether the node has joined.
func (h *Handler) HasClients() bool { return h.clients.Load() != nil }

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	h.mux.ServeHTTP(writer, request)
}

// Route writes the body of a 200 response to output, or returns an error.
type Route func(request *http.Request, output *ResponseStream) error

// HandleRoute serves the requests that match pattern, which has the syntax of http.ServeMux.
func (h *Handler) HandleRoute(pattern string, serve Route) {
	if h.config.Audit != nil {
		serve = h.addAudit(serve)
	}
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		h.serveRoute(writer, request, serve)
	})
}

func (h *Handler) addAudit(serve Route) Route {
	return func(request *http.Request, output *ResponseStream) error {
		recordStatus, err := h.config.Audit.RecordRequest(request)
		if err != nil {
			return NewError(http.StatusServiceUnavailable, "%v", err)
		}
		err = serve(request, output)
		recordStatus(GetStatusCode(err))
		return err
	}
}

func serveOpenAPI(_ *http.Request, output *ResponseStream) error {
	output.SetHeader("Content-Type", "application/yaml")
	output.AppendText(api.OpenAPI)
	return nil
}

func (h *Handler) serveRoute(writer http.ResponseWriter, request *http.Request, serve Route) {
	startTime, output := time.Now(), newResponseStream(writer, h.config.Gate, h.config.Budget.Requests)
	err := h.crossOrigin.Check(request)
	if err != nil {
		err = NewError(http.StatusForbidden, "%v", err)
	} else if err = serve(request, output); err == nil {
		err = output.flush()
	}
	code := GetStatusCode(err)
	h.requestDurations.WithLabelValues(request.Pattern, strconv.Itoa(code)).Observe(time.Since(startTime).Seconds())
	switch {
	case err == nil:
	case output.hasStarted:
		level := slog.LevelWarn
		if request.Context().Err() != nil { // The client has left.
			level = slog.LevelDebug
		}
		h.config.Logger.Log(request.Context(), level, "aborting an API response", "route", request.Pattern, "error", err)
		panic(http.ErrAbortHandler)
	default:
		if code == http.StatusServiceUnavailable {
			writer.Header().Set("Retry-After", "1")
			_, isExplained := errors.AsType[*api.Error](err)
			if !isExplained && !errors.Is(err, readbudget.ErrExhausted) {
				err = fmt.Errorf("the cluster is unavailable (see `flowdedup status`): %w", err)
			}
		}
		if output.hasPlainErrors {
			http.Error(writer, err.Error(), code)
		} else {
			httperror.Write(writer, code, err.Error())
		}
	}
}

// GetStatusCode returns the HTTP status for the result of a route.
func GetStatusCode(err error) int {
	var failure *api.Error
	switch {
	case err == nil:
		return http.StatusOK
	case errors.As(err, &failure):
		return failure.StatusCode
	case errors.Is(err, control.ErrRejected):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

// NewError returns an error that a route responds to with statusCode.
func NewError(statusCode int, format string, arguments ...any) error {
	return &api.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}
