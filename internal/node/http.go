package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/connlimit"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/probe"
)

const (
	apiHeaderTimeout   = 10 * time.Second
	apiReadTimeout     = 30 * time.Second
	apiIdleTimeout     = 2 * time.Minute
	apiShutdownTimeout = time.Second
	// apiWriteTimeout bounds a whole response. Streamed reads and profiles set their own deadlines.
	apiWriteTimeout = 5 * time.Minute

	// maxTakeoverWait lets a rollout continue in a cluster whose assembly is blocked.
	maxTakeoverWait = 30 * time.Second

	maxAPIConnections = 4096
	maxAPIHeaderSize  = 32 << 10
)

var (
	errNotJoined   = errors.New("the node has not joined the cluster")
	errNotWritable = errors.New("the node has no stream with a working disk and follower")
	errNoLease     = errors.New("the OTLP ports are closed, because the metadata leader has not renewed the lease")
	errClosedPorts = errors.New("the node has not opened its OTLP ports again")
	errMarkedDown  = errors.New("the metadata leader has evicted this node or marked it down")
	errStopping    = errors.New("the node is shutting down")
)

// buildRoutes serves the probes, metrics and profiles of this node, and passes other requests to package query.
func (n *Node) buildRoutes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("/", n.requireRight(credential.Admin, n.queries))
	routes.Handle("GET /", n.requireRight(credential.Read, n.queries))
	routes.Handle("GET /metrics",
		n.requireRight(credential.Metrics, promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{})))
	routes.Handle("GET /healthz", probe.NewHandler(func(context.Context) error { return nil }))
	routes.Handle("GET /readyz", probe.NewHandler(func(context.Context) error { return n.CheckReadiness() }))
	routes.Handle("GET /rolloutz", probe.NewHandler(n.checkRollout))
	if n.IsProfilingEnabled {
		routes.Handle("GET /debug/pprof/", n.requireRight(credential.Admin, http.HandlerFunc(pprof.Index)))
		routes.Handle("GET /debug/pprof/profile", n.requireRight(credential.Admin, http.HandlerFunc(pprof.Profile)))
		routes.Handle("GET /debug/pprof/trace", n.requireRight(credential.Admin, http.HandlerFunc(pprof.Trace)))
	}
	return n.restrictHost(routes)
}

func (n *Node) serveAPI(ctx context.Context, listener net.Listener) error {
	sockets := &socketListener{Listener: listener}
	listener = n.wrapListener(sockets, "http/1.1")
	server := &http.Server{
		Handler:           resetIncompleteResponses(n.buildRoutes()),
		ConnContext:       sockets.addSocket,
		ConnState:         connlimit.NewTable(connlimit.FitToDescriptors(maxAPIConnections, 8)).TrackState,
		MaxHeaderBytes:    maxAPIHeaderSize,
		ReadTimeout:       apiReadTimeout,
		WriteTimeout:      apiWriteTimeout,
		ReadHeaderTimeout: apiHeaderTimeout,
		IdleTimeout:       apiIdleTimeout,
		ErrorLog:          slog.NewLogLogger(n.Logger.Handler(), slog.LevelWarn),
	}
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), apiShutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}

// getServingPipeline fails before the node has joined, and once it is stopping.
func (n *Node) getServingPipeline() (*pipeline, error) {
	if n.isStopping.Load() {
		return nil, errStopping
	}
	if running := n.pipeline.Load(); running != nil {
		return running, nil
	}
	return nil, errNotJoined
}

// CheckReadiness returns nil while the node accepts spans.
func (n *Node) CheckReadiness() error {
	running, err := n.getServingPipeline()
	switch {
	case err != nil:
		return err
	case !n.metadata.HasLease():
		return errNoLease
	case running.receiver.HasClosedPorts():
		return errClosedPorts
	case !running.streams.GetStatus().IsWritable:
		return errNotWritable
	default:
		return running.checkAdmission()
	}
}

// checkRollout is the readiness for an orchestrator that both routes clients and stops the next node by it. It waits
// once for this node's copies and partitions, and ignores a refusal of the whole cluster: that would fail it on every
// node, which leaves the clients no endpoint and stops the rollout that repairs them.
func (n *Node) checkRollout(ctx context.Context) error {
	running, err := n.getServingPipeline()
	switch {
	case err != nil:
		return err
	case running.streams.GetStatus().IsDiskFailed:
		return errNotWritable
	case !n.metadata.GetState().IsLive(n.ID):
		return errMarkedDown
	case !n.metadata.HasLease():
		return errNoLease
	case running.receiver.HasClosedPorts():
		return errClosedPorts
	case !n.hasPassedRollout.Load():
		if err := errors.Join(n.metadata.CheckOwnCopies(ctx), running.checkTakeover()); err != nil {
			return err
		}
		n.hasPassedRollout.Store(true)
	}
	return nil
}

// checkTakeover keeps the replays of a rollout from adding up: while a partition is behind, no checkpoint advances, so
// each further restart would replay more than the previous one.
func (p *pipeline) checkTakeover() error {
	current := p.node.metadata.GetState()
	if current.Refusal != "" || time.Since(p.startedAt) > maxTakeoverWait {
		return nil
	}
	return control.CheckTakeover(current, p.node.ID, p.assembler.GetStatus().Partitions)
}
