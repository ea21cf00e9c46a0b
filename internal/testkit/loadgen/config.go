// Package loadgen generates synthetic OTLP load and records what the server answered.
//
// A Workload is a pure function of its Config: every trace, and the assignment of its spans to requests, can be
// computed again from the seed. A Generator sends those requests at their scheduled times, whatever the server's
// response time is (open loop), and keeps only a History of arrival times per request. Package verify replays the
// Workload against the History, so nothing is stored per trace.
//
// The package imports no server package and relies only on OTLP and the HTTP API.
package loadgen

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

// Values of Config.Profile.
const (
	ProfileFinchline = "finchline"
	ProfileTarget    = "target"
	ProfileLoops     = "loops"
	ProfileDemo      = "demo"
	ProfileCapture   = "capture"
)

// Values of Config.Protocol.
const (
	ProtocolGRPC = "grpc"
	ProtocolHTTP = "http"
	ProtocolJSON = "json"
)

// Config describes a run. Only Endpoints and Rate are required. The struct tags define the command-line flags.
type Config struct {
	Endpoints []string      `name:"endpoint" placeholder:"HOST:PORT" help:"OTLP endpoints, comma-separated."`
	Rate      float64       `help:"Spans per second, summed over all shards." default:"${default_rate=10000}"`
	Duration  time.Duration `help:"Time during which new traces start. 0 means until interrupted."`
	Seed      uint64        `help:"Seed of trace IDs and contents. Default: random."`

	Profile  string `help:"Traffic profile: ${enum}." enum:"finchline,target,loops,demo,capture" default:"finchline"`
	Flows    int    `help:"Recurring flows; the first is the health check. Default: 40000; target: 400000."`
	Services int    `help:"Services. Default: 1400; target: 20000; fewer for few flows."`

	Captures []string `name:"capture" placeholder:"FILE" help:"OTLP files that the capture profile replays."`

	Hosts        int           `help:"Hosts of all shards. Default: 3 full batches/s per host; target: 40000."`
	BatchSize    int           `help:"Spans in a full request. Default: 512."`
	BatchTimeout time.Duration `help:"Age at which a partial batch is sent. Default: window/4, at most 5s."`
	Protocol     string        `help:"OTLP transport: ${enum}." enum:"grpc,http,json" default:"grpc"`
	Compression  string        `help:"Request compression: ${enum}." enum:"none,gzip,zstd,snappy" default:"none"`

	Encoder string `help:"Field order: ${enum}." enum:"plain,collector,go,java,python,javascript" default:"plain"`

	OnceOnlyFraction  float64 `name:"once-only" default:"0.00001" help:"Fraction of traces with a unique flow."`
	SubflowFraction   float64 `name:"subflows" help:"Fraction of finchline's flows that lack one step of another."`
	StragglerFraction float64 `name:"stragglers" help:"Fraction of spans delayed by up to 0.7 windows."`
	LateFraction      float64 `name:"late" help:"Fraction of spans delayed by at least one window."`
	LongFraction      float64 `name:"long" help:"Fraction of traces that outlast the window. Negative: none."`
	MaxLateDelay      float64 `name:"max-late-delay" help:"The longest delay of those spans, in windows (default: 1.5)."`
	DuplicateFraction float64 `name:"duplicates" help:"Fraction of requests sent again after their acknowledgement."`
	PairLinkFraction  float64 `name:"pair-links" help:"Fraction of traces in linked pairs. Negative: none."`
	BatchLinkFraction float64 `name:"batch-links" help:"The same for groups where one trace links to 128."`
	OldLinkFraction   float64 `name:"old-links" help:"Fraction of those groups whose targets are older than the lookback."`

	Flood      []string      `placeholder:"KIND" help:"Send harmful spans of the service flood. See docs/load-testing.md."`
	FloodRatio float64       `help:"Spans of the flood that a request has for each other span. Default: it has no others."`
	FloodStart time.Duration `help:"Time after which requests have the flood of --flood-ratio."`
	FloodEnd   time.Duration `help:"Time after which they no longer have it. Default: never."`

	IncidentFlows int           `help:"Failing variants of finchline's flows, which half of an incident's traces have."`
	IncidentStart time.Duration `help:"Time at which that incident starts."`
	IncidentEnd   time.Duration `help:"Time at which it ends. Default: never."`

	ShardIndex int `help:"Index of this client machine, from 0."`
	ShardCount int `help:"Number of client machines. All need the same other options and seed."`

	RequestTimeout time.Duration `help:"Timeout of one attempt. Default: 10s."`
	RetryTimeout   time.Duration `help:"Time after which a request is no longer retried. Default: 1m."`
	RetryDelay     time.Duration `help:"First retry delay, after the server's hint. It doubles. Default: 50ms."`
	MaxRetryDelay  time.Duration `help:"Limit of that delay. Default: 2s, or --retry-delay if that is more."`
	MaxQueuedSpans int           `help:"Unacknowledged spans above which new requests are dropped. Default: 4000000."`
	Concurrency    int           `help:"Closed loop: unanswered requests at which sending waits. Default: no limit."`

	IsolateHosts bool `help:"Each host has its part of --max-queued-spans, and one connection."`

	Exporter string `help:"Hosts queue and retry like this exporter: ${enum}." enum:"none,sdk,collector" default:"none"`

	Window   time.Duration `help:"The cluster's window, which scales all delays. Default: from the API, or 30s."`
	Lookback time.Duration `help:"The cluster's lookback, which limits link delays. Default: from the API, or 5m."`

	// StartTime is the base of span timestamps. The default is the current time.
	StartTime time.Time `kong:"-"`
	// TLS enables TLS if it is not nil.
	TLS *tls.Config `kong:"-"`
	// Token is sent as a bearer token if it is not empty.
	Token string `kong:"-"`
	// APIToken replaces Token in the requests of package verify.
	APIToken string `kong:"-"`
	// Dial replaces the TCP dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error) `kong:"-"`
	// Sender replaces the OTLP client.
	Sender Sender `kong:"-"`
	// OpenSender, if not nil, replaces it too. It also returns the function that closes the Sender.
	OpenSender func(ctx context.Context, connectionCount int) (Sender, func(), error) `kong:"-"`
	// OnSample is called once a second during the run and once at its end, never concurrently.
	OnSample func(Sample) `kong:"-"`
	// OnAcknowledgement is called concurrently, once for each acknowledged request.
	OnAcknowledgement func(Acknowledgement) `kong:"-"`
	// WrapSender, if not nil, returns the Sender to use in place of its argument.
	WrapSender func(Sender) Sender `kong:"-"`
}

const maxShardCount = 1 << (64 - traceIndexBits)

func (c *Config) applyDefaults() {
	c.Profile = cmp.Or(c.Profile, ProfileFinchline)
	if c.Profile == ProfileTarget {
		c.applyTargetDefaults()
	}
	c.PairLinkFraction, c.BatchLinkFraction = max(c.PairLinkFraction, 0), max(c.BatchLinkFraction, 0)
	c.LongFraction = max(c.LongFraction, 0)
	c.Flows = cmp.Or(c.Flows, 40_000)
	c.Services = cmp.Or(c.Services, min(1400, 4+c.Flows/8))
	c.Window = cmp.Or(c.Window, 30*time.Second)
	c.Lookback = cmp.Or(c.Lookback, 5*time.Minute)
	c.BatchSize = cmp.Or(c.BatchSize, 512)
	c.BatchTimeout = cmp.Or(c.BatchTimeout, min(c.Window/4, 5*time.Second))
	c.Protocol = cmp.Or(c.Protocol, ProtocolGRPC)
	c.Compression = cmp.Or(c.Compression, compressionNone)
	c.Encoder = cmp.Or(c.Encoder, EncoderPlain)
	c.ShardCount = cmp.Or(c.ShardCount, 1)
	// A multiple of hostStep gives every endpoint the same share of the load.
	hostStep := max(1, len(c.Endpoints)) * c.ShardCount
	c.Hosts = cmp.Or(c.Hosts, max(2, int(c.Rate)/(3*c.BatchSize)/hostStep)*hostStep)
	c.applyExporterDefaults()
	if c.StartTime.IsZero() {
		c.StartTime = time.Now()
	}
}

func (c *Config) validateRanges() error {
	var failures []error
	checkRange := func(name string, value, minimum, maximum float64) {
		if !(value >= minimum && value <= maximum) {
			failures = append(failures, fmt.Errorf("%s is %g, expected %g to %g", name, value, minimum, maximum))
		}
	}
	checkRange("rate", c.Rate, 1, 1e9)
	checkRange("duration in seconds", c.Duration.Seconds(), 0, 1e9)
	checkRange("flows", float64(c.Flows), 1, 1e7)
	checkRange("services", float64(c.Services), 2, 1e5)
	checkRange("hosts", float64(c.Hosts), float64(c.ShardCount), 1e6)
	checkRange("batch-size", float64(c.BatchSize), 1, 1e5)
	checkRange("concurrency", float64(c.Concurrency), 0, 1e6)
	checkRange("batch-timeout in seconds", c.BatchTimeout.Seconds(), 0.001, 3600)
	checkRange("window in seconds", c.Window.Seconds(), 0.001, 3600)
	checkRange("lookback in seconds", c.Lookback.Seconds(), 0, 1e9)
	checkRange("shard-count", float64(c.ShardCount), 1, maxShardCount)
	checkRange("shard-index", float64(c.ShardIndex), 0, float64(c.ShardCount-1))
	checkRange("once-only", c.OnceOnlyFraction, 0, 1)
	checkRange("subflows", c.SubflowFraction, 0, 1)
	checkRange("duplicates", c.DuplicateFraction, 0, 1)
	checkRange("late", c.LateFraction, 0, 1)
	checkRange("long", c.LongFraction, 0, 1)
	checkRange("max-late-delay", c.getMaxLateDelay(), minLateDelay, 1000)
	checkRange("stragglers + late", c.StragglerFraction+c.LateFraction, c.LateFraction, 1)
	checkRange("pair-links", c.PairLinkFraction, 0, 1)
	checkRange("pair-links + batch-links", c.PairLinkFraction+c.BatchLinkFraction, c.PairLinkFraction, 1)
	checkRange("old-links", c.OldLinkFraction, 0, 1)
	checkRange("flood-ratio", c.FloodRatio, 0, 1000)
	checkRange("retry-delay in seconds", c.RetryDelay.Seconds(), 0.001, c.MaxRetryDelay.Seconds())
	if (c.Profile == ProfileCapture) != (len(c.Captures) > 0) {
		failures = append(failures, errors.New("profile capture and capture files must be used together"))
	}
	if c.FloodRatio == 0 && c.FloodStart+c.FloodEnd != 0 {
		failures = append(failures, errors.New("flood-start and flood-end require flood-ratio"))
	}
	checkRange("incident-flows", float64(c.IncidentFlows), 0, 1e7)
	if c.IncidentFlows > 0 && (c.Profile != ProfileFinchline || c.Flows < 2) {
		failures = append(failures, errors.New("incident-flows requires profile finchline with at least 2 flows"))
	}
	if c.SubflowFraction > 0 && c.Profile != ProfileFinchline {
		failures = append(failures, errors.New("subflows requires profile finchline"))
	}
	if c.IncidentFlows == 0 && c.IncidentStart+c.IncidentEnd != 0 {
		failures = append(failures, errors.New("incident-start and incident-end require incident-flows"))
	}
	return errors.Join(failures...)
}

// IsFloodOnly reports whether the spans of the flood replace those of the profile.
func (c *Config) IsFloodOnly() bool { return len(c.Flood) > 0 && c.FloodRatio == 0 }

func (c *Config) getMaxLateDelay() float64 { return cmp.Or(c.MaxLateDelay, defaultMaxLateDelay) }

// isInPeriod treats an end of 0 as never.
func isInPeriod(offset, start, end time.Duration) bool {
	return offset >= start && (end == 0 || offset < end)
}
