// Package ingest receives OTLP traces over gRPC and HTTP, and acknowledges a request once an Appender has saved it.
//
// Both protocols run the same steps, in type export: authorize and admit from the headers alone, receive the
// payload, decompress and scan it, and append the payload with the client's compression or the node's. An agent's
// frame replaces the decompression and the scan.
//
// No request has a goroutine. The ReadBatcher's workers run the steps up to the last byte, the Gate's workers scan and
// append, and one goroutine answers all requests of a commit (journal/request-loop.md).
//
// Invariants:
//   - UNAVAILABLE (503) and every client error mean that the request is not saved. Any failure of an append that
//     may have saved it is DEADLINE_EXCEEDED (504).
//   - A request is not appended if its client is known to have stopped waiting for it.
//   - Every request buffer is charged to one memory budget before it is allocated. An admitted request never waits for
//     memory.
package ingest

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/security"
	"flowdedup/internal/stream"
)

// shutdownResponseTimeout is the time to answer the requests whose appends were cancelled by a shutdown.
const shutdownResponseTimeout = time.Second

// Appender saves requests. *stream.Service implements it.
type Appender interface {
	// StartAppend does not block, and does not refer to its arguments after it returns. If it fails, or if the
	// Commit returns stream.ErrRefused, the request is not saved. The Commit has its own timeout.
	StartAppend(payload otlp.Payload, batch *summary.Batch) (stream.Commit, model.Time, error)
	GetDictionary(rules model.EpochRules) *otlp.Dictionary
	// GetRules returns the rules for a scan that starts now.
	GetRules() model.EpochRules
}

// CommitTracker learns of each wait for a commit.
type CommitTracker interface {
	// CorrectSuspension precedes the append, which takes the time of arrival.
	CorrectSuspension() error
	// GetClockUncertainty returns the least time between a receipt and its arrival, and between that and the response.
	GetClockUncertainty() time.Duration
	// HasMissedDeadline reports whether the node, and not the client, has delayed a request past deadline.
	HasMissedDeadline(deadline model.Time, heldDuration time.Duration) bool
	RecordMissedDeadline(deadline model.Time)
	BeginCommitWait() (start model.Time)
	EndCommitWait(start model.Time, isCommitted bool)
}

// Config configures a Receiver. Only ReadBatcher, GetLoad, GetTime and either Appender or Forwarder are required.
type Config struct {
	Appender  Appender
	Forwarder Forwarder
	// Frames, unless nil, serves agentapi.FrameMethod. Its dictionaries must be for the Appender.
	Frames *frame.Store
	// Directory, unless nil, serves agentapi.TopologyMethod and agentapi.LeaveHeader.
	Directory *agentapi.Directory
	// ReadBatcher is the one that has wrapped the listeners.
	ReadBatcher *host.ReadBatcher
	// Run closes the listeners. A nil listener disables its protocol. For TLS, pass a tls.NewListener whose
	// NextProtos is "h2" for gRPC and "http/1.1" for HTTP.
	GRPCListener, HTTPListener net.Listener
	// Authorize checks a request's Authorization header and TLS state, which is nil without TLS. An error is sent
	// as UNAUTHENTICATED or 401, or as PERMISSION_DENIED or 403 if it has that gRPC status. It must not block.
	Authorize func(authorization string, state *tls.ConnectionState, grant *security.Grant) error
	// RouteHTTP, unless nil, is httpserver.Config.Route.
	RouteHTTP func(*http.Request) http.Handler
	// GetLoad describes the Appender and the cluster. The Receiver adds its own memory and span count. The text of a
	// refusal is sent as UNAVAILABLE or 503. It must be cheap and must not block.
	GetLoad func() admission.Load
	// GetTime returns cluster time.
	GetTime func() model.Time
	// GetMasker, unless nil, returns the masker for a request, or nil. It must be cheap. isRequested is true if the
	// request has the header flowdedup-mask.
	GetMasker func(isRequested bool) *mask.Masker
	// FindRejections, unless nil, is usage.Meter.RecordRequest.
	FindRejections func(requestSize int, batch *summary.Batch) usage.Rejection
	// RecordRejection, which FindRejections requires, precedes each answer that rejects spans by a service's limit.
	RecordRejection func(usage.Rejection)
	// RecordRefusal, unless nil, precedes each other answer by which the node fails to save valid spans.
	RecordRefusal func()
	CommitTracker CommitTracker
	// Lease, unless nil, closes the listeners and their connections when it ends. Listen then opens them again.
	Lease  Lease
	Listen func() (grpcListener, httpListener net.Listener, err error)

	// MaxInFlightBytes is the memory budget for unanswered requests. The default is 256 MiB.
	MaxInFlightBytes int64
	// MaxConnections bounds the connections of each listener, as does a quarter of the descriptors. The default is 32,768.
	MaxConnections int
	// HandshakeTimeout bounds the TLS handshake and the HTTP/2 preface. The default is 10 s.
	HandshakeTimeout time.Duration
	// TransferTimeout bounds the transfer of a request or a response. The default is 30 s.
	TransferTimeout time.Duration
	// IdleTimeout closes an HTTP connection without requests, and bounds request headers. The default is 5 minutes.
	IdleTimeout time.Duration
	// MaxConnectionAge is the time after which an HTTP client is asked to connect again, so that new nodes get
	// clients. The default is 3 minutes.
	MaxConnectionAge time.Duration
	// ShutdownTimeout is the time that requests get to finish after the context of Run ends. The default is 5 s.
	ShutdownTimeout time.Duration

	Gate    *priority.Gate
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// MetricPrefix is "flowdedup_ingest_" by default.
	MetricPrefix string
}

// Receiver serves OTLP/gRPC and OTLP/HTTP.
type Receiver struct {
	hasClosedPorts atomic.Bool
	// fullPortLogMinute is the Unix minute of the last warning about a full port.
	fullPortLogMinute atomic.Int64
	// lastExcessTime, unless nil, is when a full port last closed a connection.
	lastExcessTime atomic.Pointer[time.Time]

	config                           Config
	scanner                          otlp.Scanner
	budget                           memoryBudget
	queue                            *admission.Queue
	obsoleteClients                  obsoleteClients
	commits                          pendingCommits
	grpcConnections, httpConnections *connlimit.Table
	// batches pools *summary.Batch.
	batches  sync.Pool
	counters counters
	// appendContext ends when the shutdown timeout has passed.
	appendContext context.Context
	cancelAppends context.CancelFunc
}

// New returns a Receiver. It accepts connections once Run is called.
func New(config Config) *Receiver {
	config.MaxInFlightBytes = cmp.Or(config.MaxInFlightBytes, 256<<20)
	config.MaxConnections = connlimit.FitToDescriptors(cmp.Or(config.MaxConnections, 32768), 4)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, 10*time.Second)
	config.TransferTimeout = cmp.Or(config.TransferTimeout, 30*time.Second)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, 5*time.Minute)
	config.MaxConnectionAge = cmp.Or(config.MaxConnectionAge, 3*time.Minute)
	config.ShutdownTimeout = cmp.Or(config.ShutdownTimeout, 5*time.Second)
	if config.RecordRefusal == nil {
		config.RecordRefusal = func() {}
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	receiver := &Receiver{config: config, budget: memoryBudget{limit: config.MaxInFlightBytes}}
	receiver.scanner.FindReplacements = receiver.findReplacements
	receiver.commits.waiting = map[stream.Commit]*exportList{}
	receiver.batches.New = func() any { return new(summary.Batch) }
	receiver.appendContext, receiver.cancelAppends = context.WithCancel(context.Background())
	receiver.queue = admission.NewQueue(receiver.getLoad, config.GetTime, config.Metrics)
	receiver.grpcConnections, receiver.httpConnections = receiver.newConnectionTable(), receiver.newConnectionTable()
	receiver.registerMetrics()
	return receiver
}

func (r *Receiver) getLoad() admission.Load {
	load := r.config.GetLoad()
	load.SpanCount, load.IsMemoryFull = r.counters.spansAccepted.Load(), load.IsMemoryFull || r.budget.isFull()
	return load
}

// IsOverloaded is admission.Queue.IsOverloaded.
func (r *Receiver) IsOverloaded() bool { return r.queue.IsOverloaded() }

// Run serves both listeners until ctx ends. It then finishes the requests in progress, for at most ShutdownTimeout,
// so stop the Appender only after it returns.
func (r *Receiver) Run(ctx context.Context) error {
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error { return r.servePorts(ctx) })
	servers.Go(func() error { return r.queue.Run(ctx) })
	<-ctx.Done()
	defer r.cancelAppends()
	defer time.AfterFunc(r.config.ShutdownTimeout, r.cancelAppends).Stop()
	return servers.Wait()
}
