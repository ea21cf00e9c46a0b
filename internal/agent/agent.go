// Package agent runs on an application host, and passes its OTLP requests to the cluster.
//
// It receives with a node's receivers (package ingest), masks and encodes with package frame, and delivers through
// package upstream. Without a spool it has no state: a request is answered only with the cluster's outcome, so the
// end of the process loses nothing that it has acknowledged.
package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/agent/fairshare"
	"flowdedup/internal/agent/spool"
	"flowdedup/internal/agent/upstream"
	"flowdedup/internal/ingest"
	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
)

const (
	// DefaultRequestMemory is the default of Config.RequestMemory.
	DefaultRequestMemory = 64 << 20
	// defaultClientTimeout is that of OTLP exporters.
	defaultClientTimeout = 10 * time.Second
	maxConnections       = 4096
	// Local clients gain nothing from a reconnection.
	maxConnectionAge = 100 * 365 * 24 * time.Hour
)

// Config configures an agent. Only Host, Endpoints and one listen address are required.
type Config struct {
	Host host.Host
	// Endpoints has OTLP/gRPC addresses of nodes, as "host:port".
	Endpoints   []string
	Zone        string
	Credentials credential.ClientFlags
	// OTLPGRPC and OTLPHTTP are the listen addresses. An empty one disables its protocol.
	OTLPGRPC, OTLPHTTP string

	IsMaskingDisabled bool
	MaskExemptKeys    []string

	// SpoolDirectory, unless empty, enables a spool of up to SpoolSize bytes.
	SpoolDirectory string
	SpoolSize      int64

	// RequestMemory is the memory budget of unanswered requests, in bytes.
	RequestMemory int64
	// ClientTimeout is assumed for a client that states none, as with OTLP/HTTP. The default is 10 s.
	ClientTimeout time.Duration

	Logger  *slog.Logger
	Metrics *prometheus.Registry
}

// agent implements ingest.Forwarder.
type agent struct {
	*frame.Encoder
	config Config
	pool   *upstream.Pool
	// spool may be nil.
	spool *spool.Spool
	// retryMemory bounds the requests that wait for a retry, so that a limited service leaves memory for the others.
	retryMemory *fairshare.Budget
}

// Run serves until ctx ends, and then answers the requests in progress.
func Run(ctx context.Context, config Config) (err error) {
	a := newAgent(config)
	if config.SpoolDirectory != "" {
		a.spool, err = spool.Open(spool.Config{
			Host: config.Host, Directory: config.SpoolDirectory, MaxSize: config.SpoolSize,
			GetReplayStep: a.pool.GetReplayStep, Logger: a.config.Logger, Metrics: a.config.Metrics,
		})
		if err != nil {
			return err
		}
		defer a.spool.Close()
	}
	grpcListener, httpListener, err := a.openListeners()
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// The connections to the nodes outlive the receiver.
	upstreamContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	tasks.Go(func() { a.pool.Run(upstreamContext) })
	if a.spool != nil {
		tasks.Go(func() { a.spool.Replay(upstreamContext, a.replayRequest) })
	}
	a.config.Logger.Info("receiving spans",
		"otlp_grpc", config.OTLPGRPC, "otlp_http", config.OTLPHTTP, "endpoints", config.Endpoints)
	defer a.config.Logger.Info("stopped")
	return a.newReceiver(grpcListener, httpListener).Run(ctx)
}

func newAgent(config Config) *agent {
	config.RequestMemory = cmp.Or(config.RequestMemory, DefaultRequestMemory)
	config.ClientTimeout = cmp.Or(config.ClientTimeout, defaultClientTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Metrics = cmp.Or(config.Metrics, prometheus.NewRegistry())
	a := &agent{config: config, retryMemory: fairshare.New(config.RequestMemory/retryMemoryDivisor, 1)}
	var masker *mask.Masker
	if !config.IsMaskingDisabled {
		onMask := mask.NewCounter(metric.NewFactory(config.Metrics, "flowdedup_agent_"))
		masker = mask.New(mask.Config{ExemptKeys: config.MaskExemptKeys, OnMask: onMask})
	}
	a.Encoder = frame.NewEncoder(masker)
	dialer := upstream.NewGRPCDialer(upstream.GRPCConfig{
		Network: config.Host.Network, Credentials: config.Credentials, Zone: config.Zone,
		Encoder: a.Encoder, Logger: config.Logger,
	})
	a.pool = upstream.NewPool(upstream.Config{
		Endpoints: config.Endpoints, Zone: config.Zone, Resolver: config.Host.Resolver, Dial: dialer,
		EncodeFrame: a.encodeFrame, Logger: config.Logger, Metrics: config.Metrics,
	})
	return a
}

// openListeners opens all configured listeners or none.
func (a *agent) openListeners() (grpcListener, httpListener net.Listener, err error) {
	if a.config.OTLPGRPC != "" {
		grpcListener, err = a.config.Host.Network.Listen(a.config.OTLPGRPC)
	}
	if err == nil && a.config.OTLPHTTP != "" {
		httpListener, err = a.config.Host.Network.Listen(a.config.OTLPHTTP)
		if err != nil && grpcListener != nil {
			err = errors.Join(err, grpcListener.Close())
		}
	}
	return grpcListener, httpListener, err
}

func (a *agent) newReceiver(grpcListener, httpListener net.Listener) *ingest.Receiver {
	start := time.Now()
	return ingest.New(ingest.Config{
		Forwarder: a, GRPCListener: grpcListener, HTTPListener: httpListener, RouteHTTP: a.newRouter(),
		ReadBatcher: host.NewReadBatcher(),
		GetLoad:     func() admission.Load { return admission.Load{} },
		// Admission needs only a time that never decreases.
		GetTime:          func() model.Time { return model.Time(start.UnixMilli()).Add(time.Since(start)) },
		MaxInFlightBytes: a.config.RequestMemory, MaxConnections: maxConnections, MaxConnectionAge: maxConnectionAge,
		Logger: a.config.Logger, Metrics: a.config.Metrics, MetricPrefix: "flowdedup_agent_",
	})
}
