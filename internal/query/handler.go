// Package query serves the HTTP read and admin API. Any node answers for the whole cluster.
//
// Invariants:
//   - An answer is complete or it is an error. A failure before the first byte gives 503; a later one
//     aborts the connection, so that the client sees no end of the body.
//   - Memory does not grow with the size of a group: records are read and written page by page.
//   - A read reserves its memory from the node's read budget, and yields the processor to ingest.
//   - The status, cluster and declare-lost routes need neither a quorum nor a node that has joined.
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

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/platform/httperror"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/ui"
	"flowdedup/internal/store/registry"
)

const (
	// readTimeout limits the time in which a read makes no progress. It exceeds a leader failover.
	readTimeout = 8 * time.Second
	// adminTimeout limits a change, which may include the forced reconfiguration of every Raft group.
	adminTimeout = 30 * time.Second
	// maxUnqueuedReads limits the concurrent summaries and trace lookups. They do not wait behind the large reads.
	maxUnqueuedReads = 16
)

// Metadata is the part of metadata.Service that the API uses.
type Metadata interface {
	metadata.View
	GetLastKnownState() *metadata.State
	FetchState(ctx context.Context) (*metadata.State, error)
	GetClusterStatus(ctx context.Context) (*metadata.ClusterStatus, error)
	ListBlockedGroups(ctx context.Context, ids []consensus.GroupID) []*metadata.BlockedGroup
	GetCounters(ctx context.Context) (metadata.Counters, error)
	SetLimits(ctx context.Context, limits model.Limits) error
	ChangeIdentity(ctx context.Context, change metadata.IdentityChange) (*model.IdentityRules, error)
	SetServiceLimit(ctx context.Context, change metadata.ServiceLimitChange) error
	SetDraining(ctx context.Context, node model.NodeID, isDraining bool) error
	RemoveNode(ctx context.Context, node model.NodeID) error
	CreateCluster(ctx context.Context) error
	WaitUntilJoined(ctx context.Context) error
	DeclareLost(ctx context.Context, nodes []model.NodeID) error
}

// Config holds the dependencies that exist before the node has joined.
type Config struct {
	Node      model.NodeID
	Metadata  Metadata
	Transport *transport.Transport
	Budget    readbudget.Budget
	Gate      *priority.Gate
	// GetDiskShortage returns metadata.NodeStatus.DiskShortage of this node.
	GetDiskShortage func() string
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
}

// Clients holds the dependencies that exist once the node has joined.
type Clients struct {
	Registry *registry.Client
	Assembly *assembly.Client
	Usage    *usage.Meter
}

// Handler serves the API and the web page. Requests with method GET only read.
type Handler struct {
	config           Config
	clients          atomic.Pointer[Clients]
	mux              *http.ServeMux
	crossOrigin      *http.CrossOriginProtection
	unqueuedSlots    *semaphore.Weighted
	requestDurations *prometheus.HistogramVec
}

// New returns a handler whose reads fail with 503 until SetClients is called.
func New(config Config) *Handler {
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
	pingMethod.Handle(config.Transport, func(context.Context, *transport.Empty) (*transport.Empty, error) {
		return &transport.Empty{}, nil
	})
	for pattern, serve := range h.listRoutes() {
		h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			h.serveRoute(writer, request, serve)
		})
	}
	h.mux.HandleFunc("GET /api/v1/", func(writer http.ResponseWriter, request *http.Request) {
		httperror.Write(writer, http.StatusNotFound, fmt.Sprintf("the API has no route for GET %.80q", request.URL.Path))
	})
	ui.RegisterRoutes(h.mux)
	return h
}

// SetClients enables the reads.
func (h *Handler) SetClients(clients Clients) { h.clients.Store(&clients) }

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	h.mux.ServeHTTP(writer, request)
}

// route writes the body of a 200 response to output, or returns an error.
type route func(request *http.Request, output *responseStream) error

func (h *Handler) listRoutes() map[string]route {
	return map[string]route{
		"GET /api/v1/openapi.yaml":                        serveOpenAPI,
		"GET /api/v1/status":                              h.serveStatus,
		"GET /api/v1/config":                              h.adaptGetter((*reader).getConfig),
		"PATCH /api/v1/config":                            adaptCommand(h.changeConfig),
		"POST /api/v1/cluster":                            h.createCluster,
		"POST /api/v1/nodes/{action}":                     adaptCommand(h.changeNodes),
		"GET /api/v1/services":                            h.adaptGetter((*reader).getServices),
		"POST /api/v1/services/limit":                     adaptCommand(h.changeServiceLimit),
		"GET /api/v1/stats":                               h.adaptGetter((*reader).getStats),
		"GET /api/v1/buckets":                             h.adaptStreamer((*reader).streamBucketList),
		"GET /api/v1/buckets/{start}/representatives":     h.adaptStreamer((*reader).streamRepresentatives),
		"GET /api/v1/buckets/{start}/flows":               h.adaptStreamer((*reader).streamFlows),
		"GET /api/v1/buckets/{start}/cardinality":         h.adaptGetter((*reader).getCardinalityReport),
		"GET /api/v1/traces/{trace_id}":                   h.adaptStreamer((*reader).streamTrace),
		"GET /api/v1/late":                                h.adaptStreamer((*reader).streamLateReport),
		"GET /api/v1/buckets/{start}/traces":              h.adaptStreamer((*reader).streamDump),
		"GET /api/v1/buckets/{start}/flows/{fingerprint}": h.adaptStreamer((*reader).streamOneFlow),
		"GET /api/v1/flows/{fingerprint}":                 h.adaptGetter((*reader).getFlowHistory),
		"GET /api/v1/flows/{fingerprint}/difference":      h.adaptGetter((*reader).getDifference),
		"GET /api/v1/changes":                             h.adaptGetter((*reader).getChanges),
		"GET /api/v1/traces/{trace_id}/explanation":       h.adaptGetter((*reader).getExplanation),

		"GET /api/services":                      h.adaptGetter((*reader).getJaegerServices),
		"GET /api/services/{service}/operations": h.adaptGetter((*reader).getJaegerOperations),
		"GET /api/traces":                        h.adaptStreamer((*reader).streamJaegerSearch),
		"GET /api/traces/{trace_id}":             h.adaptStreamer((*reader).streamJaegerTrace),
		"GET /api/dependencies":                  h.adaptGetter((*reader).getJaegerDependencies),
	}
}

func serveOpenAPI(_ *http.Request, output *responseStream) error {
	output.setHeader("Content-Type", "application/yaml")
	output.appendText(api.OpenAPI)
	return nil
}

func (h *Handler) serveRoute(writer http.ResponseWriter, request *http.Request, serve route) {
	startTime, output := time.Now(), newResponseStream(writer, h.config.Gate, h.config.Budget.Requests)
	err := h.crossOrigin.Check(request)
	if err != nil {
		err = newError(http.StatusForbidden, "%v", err)
	} else if err = serve(request, output); err == nil {
		err = output.flush()
	}
	code := getStatusCode(err)
	h.requestDurations.WithLabelValues(request.Pattern, strconv.Itoa(code)).Observe(time.Since(startTime).Seconds())
	switch {
	case err == nil:
	case output.hasStarted:
		h.config.Logger.Debug("aborting an API response", "route", request.Pattern, "error", err)
		panic(http.ErrAbortHandler)
	default:
		if code == http.StatusServiceUnavailable {
			writer.Header().Set("Retry-After", "1")
			_, isExplained := errors.AsType[*api.Error](err)
			if !isExplained && !errors.Is(err, readbudget.ErrExhausted) {
				err = fmt.Errorf("the cluster is unavailable (see `flowdedup status`): %w", err)
			}
		}
		httperror.Write(writer, code, err.Error())
	}
}

func getStatusCode(err error) int {
	var failure *api.Error
	switch {
	case err == nil:
		return http.StatusOK
	case errors.As(err, &failure):
		return failure.StatusCode
	case errors.Is(err, metadata.ErrRejected):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

func newError(statusCode int, format string, arguments ...any) error {
	return &api.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}
