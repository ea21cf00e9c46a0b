package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"flowdedup/internal/agent"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/resources"
)

const (
	minAgentSize = 1 << 20
	// The garbage collector keeps an agent's heap below agentBaseMemory plus twice --request-memory, if it can.
	agentBaseMemory = 32 << 20
	// agentGCPercent saves 1 MB of RSS against the default, for no measurable CPU time.
	agentGCPercent = 50
)

type agentCommand struct {
	Config configFile `placeholder:"FILE" help:"YAML file whose keys are the names of these flags."`

	Endpoint []string `required:"" placeholder:"HOST:PORT" help:"OTLP/gRPC addresses, or a DNS name, of any nodes."`
	Zone     string   `help:"Availability zone of this host. The agent prefers a node with the same --zone."`
	OTLPGRPC string   `name:"otlp-grpc" default:"127.0.0.1:4317" help:"Listen address for OTLP/gRPC. Empty for none."`
	OTLPHTTP string   `name:"otlp-http" default:"127.0.0.1:4318" help:"The same for OTLP/HTTP, metrics and probes."`

	Mask           string  `default:"card-numbers" enum:"card-numbers,none" help:"What to mask: card-numbers or none."`
	MaskExemptKeys *string `list:"" placeholder:"KEY,..." help:"Attributes that are never masked."`

	SpoolDirectory string    `placeholder:"DIR" help:"Acknowledge from this directory while the cluster does not."`
	SpoolSize      byteCount `default:"1GiB" help:"Limit on the size of the spool."`

	RequestMemory byteCount        `default:"64MiB" help:"Memory for unanswered requests."`
	ClientTimeout positiveDuration `default:"10s" help:"Timeout of clients that state none, as over OTLP/HTTP."`

	logFlags

	Credentials credential.ClientFlags `embed:"" group:"Credentials"`
}

func (c *agentCommand) Validate() error {
	for _, endpoint := range c.listEndpoints() {
		if name, port, err := net.SplitHostPort(endpoint); err != nil || name == "" || !isDecimal(port) {
			return fmt.Errorf("--endpoint %q is not HOST:PORT", endpoint)
		}
	}
	switch {
	case slices.ContainsFunc(c.listEndpoints(), c.isOwnAddress):
		return fmt.Errorf("--endpoint has the agent's own address %s: change it or --otlp-grpc", c.OTLPGRPC)
	case c.OTLPGRPC == "" && c.OTLPHTTP == "":
		return errors.New("--otlp-grpc and --otlp-http are both empty")
	case c.SpoolSize < minAgentSize || c.RequestMemory < minAgentSize:
		return errors.New("--spool-size and --request-memory must be at least 1MiB")
	}
	return nil
}

func (c *agentCommand) listEndpoints() []string { return parseList(new(strings.Join(c.Endpoint, ","))) }

func isDecimal(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// isOwnAddress recognizes the spellings of loopback, with which the agent would forward requests to itself.
func (c *agentCommand) isOwnAddress(endpoint string) bool {
	endpointHost, endpointPort, _ := net.SplitHostPort(strings.Replace(endpoint, "localhost:", "127.0.0.1:", 1))
	ownHost, ownPort, _ := net.SplitHostPort(strings.Replace(c.OTLPGRPC, "localhost:", "127.0.0.1:", 1))
	isWildcard := ownHost == "" || net.ParseIP(ownHost).IsUnspecified()
	return endpointPort == ownPort && (endpointHost == ownHost || isWildcard && net.ParseIP(endpointHost).IsLoopback())
}

// limitRuntime leaves the host to its applications. One processor passes about 500,000 spans/s, and at a host's usual
// load it needs a quarter less CPU time than several, whose threads wake each other (journal/agent.md).
func (c *agentCommand) limitRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(agentBaseMemory + 2*int64(c.RequestMemory))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(agentGCPercent)
	}
	runtime.MemProfileRate = 0
	// A lower limit costs a saturated agent a sixth of its CPU time, for new buffers and their collection.
	bufferpool.SetLimit(int64(c.RequestMemory) / 2)
}

func (c *agentCommand) Run(ctx context.Context) error {
	if len(c.listEndpoints()) == 0 {
		return errors.New("--endpoint is empty")
	}
	if _, _, err := c.Credentials.Load(); err != nil {
		return err
	}
	logger, logWriter := c.newLogger()
	defer logWriter.Flush(time.Second)
	signal.Ignore(syscall.SIGPIPE)
	syscall.Umask(0o077) // The spool has span content.
	c.limitRuntime()
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	debug.FreeOSMemory()
	resources.UnmapExecutablePages()
	return agent.Run(ctx, agent.Config{
		Host: host.NewSystemHost(), Endpoints: c.listEndpoints(), Zone: c.Zone, Credentials: c.Credentials,
		OTLPGRPC: c.OTLPGRPC, OTLPHTTP: c.OTLPHTTP,
		IsMaskingDisabled: c.Mask == "none", MaskExemptKeys: parseList(c.MaskExemptKeys),
		SpoolDirectory: c.SpoolDirectory, SpoolSize: int64(c.SpoolSize),
		RequestMemory: int64(c.RequestMemory), ClientTimeout: time.Duration(c.ClientTimeout),
		Logger: logger, Metrics: metrics,
	})
}
