package node

import (
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/security"
)

// Config configures a node.
type Config struct {
	Host      host.Host
	ID        model.NodeID
	Directory string
	// Machine and Zone are the failure domains that placement separates.
	Machine, Zone string

	Listen Addresses
	// AdvertiseHost, unless empty, replaces the host of the peer and API addresses that other nodes see.
	AdvertiseHost string

	// Guard, unless nil, adds TLS and authentication to every listener.
	Guard *security.Guard
	// IsInsecure makes a node without a Guard accept any Host header.
	IsInsecure bool

	// These fields are described in bootstrap.Config.
	Seeds              []string
	Settings           model.Settings
	Limits             model.Limits
	TagKeys            []string
	MaxSiblingCount    *int
	DurationThresholds []time.Duration
	ExpectedNodeCount  int

	// MemoryBudget and DiskBudget are in bytes.
	MemoryBudget, DiskBudget int64
	// MaxCommitDelay is described in stream.Config.
	MaxCommitDelay time.Duration
	// MaxConnectionAge is described in ingest.Config.
	MaxConnectionAge time.Duration
	// Gate, unless nil, gives requests priority over background work.
	Gate *priority.Gate
	// LargeReads is described in registry.Config.
	LargeReads notify.Signal
	// IsProfilingEnabled serves /debug/pprof/ on the API address.
	IsProfilingEnabled bool
	// ExportEndpoint, unless empty, enables the export. See export.NewBackend.
	ExportEndpoint string
	ExportHeaders  map[string]string
	// ArchiveRetention applies if Host has an archive. Zero selects the default.
	ArchiveRetention time.Duration
	// AuditLog is described in audit.Log.File.
	AuditLog io.Writer

	Logger  *slog.Logger
	Metrics *prometheus.Registry
}

// Addresses holds a "host:port" for each listener.
type Addresses struct {
	OTLPGRPC, OTLPHTTP, API, Peer string
}
