package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/node"
	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/resources"
	"flowdedup/internal/platform/security"
	"flowdedup/internal/query/export"
)

// freeBufferDivisor gives the share of the memory budget that unused buffers may take.
const freeBufferDivisor = 32

// commitDelayLimit is well below the queueing delay that admission takes for overload.
const commitDelayLimit = 200 * time.Millisecond

type serveCommand struct {
	Config configFile `placeholder:"FILE" help:"YAML file whose keys are the names of these flags."`

	ID            string   `help:"Name of the node, unique in the cluster. Default: the host name."`
	DataDirectory string   `name:"data-dir" required:"" help:"Directory of this node's data."`
	Seeds         []string `required:"" placeholder:"HOST:PORT" help:"Peer addresses at which to find the cluster."`

	OTLPGRPC      string `name:"otlp-grpc" default:"127.0.0.1:4317" help:"Listen address for OTLP/gRPC."`
	OTLPHTTP      string `name:"otlp-http" default:"127.0.0.1:4318" help:"Listen address for OTLP/HTTP."`
	API           string `default:"127.0.0.1:4380" help:"Listen address for the API, web page, metrics and probes."`
	Peer          string `default:"127.0.0.1:4383" help:"Listen address for other nodes."`
	AdvertiseHost string `help:"Host name or address at which other nodes reach this one. Default: that of --peer."`

	Credentials string `placeholder:"DIR" help:"Node credential directory. Enables TLS and authentication."`
	Insecure    bool   `help:"Allow listeners outside loopback without TLS or authentication."`

	Machine        string `help:"Nodes with the same machine name fail together. Default: the host name."`
	Zone           string `help:"Availability zone. Copies go to different zones where possible."`
	ExpectedNodes  int    `help:"Planned cluster size, from which a new cluster derives its partitions and shards."`
	ColocatedNodes int    `default:"1" help:"Number of nodes that share this machine's cores, memory and disk."`

	ExportHeaders headerMap `env:"FLOWDEDUP_EXPORT_HEADERS" help:"Headers of export requests."`

	nodeFlags `group:"Settings"`
}

func (c *serveCommand) Validate() error {
	if c.ColocatedNodes < 1 {
		return fmt.Errorf("--colocated-nodes is %d, but must be at least 1", c.ColocatedNodes)
	}
	if c.MaxCommitDelay < 0 || c.MaxCommitDelay > commitDelayLimit {
		return fmt.Errorf("--max-commit-delay is %v, but must be positive and at most %v", c.MaxCommitDelay, commitDelayLimit)
	}
	if c.MaxConnectionAge < 0 {
		return fmt.Errorf("--max-connection-age is %v, but must be positive", c.MaxConnectionAge)
	}
	peerHost, _, err := net.SplitHostPort(c.Peer)
	if err != nil {
		return fmt.Errorf("--peer: %w", err)
	}
	if c.AdvertiseHost == "" && (peerHost == "" || net.ParseIP(peerHost).IsUnspecified()) {
		return fmt.Errorf("--peer %s listens on every interface, so --advertise-host is required", c.Peer)
	}
	if c.Insecure && c.Credentials != "" {
		return errors.New("--insecure and --credentials exclude each other")
	}
	for _, address := range []string{c.OTLPGRPC, c.OTLPHTTP, c.API, c.Peer} {
		if c.Credentials == "" && !c.Insecure && !security.IsLoopback(address) {
			return fmt.Errorf("listen address %s is not loopback, so it requires --credentials "+
				"(see `flowdedup credentials create --help`) or --insecure", address)
		}
	}
	if err := otlp.ValidateRules(&model.IdentityRules{TagKeys: parseList(c.TagKeys)}); err != nil {
		return fmt.Errorf("--tag-keys: %w", err)
	}
	if _, err := export.ParseEndpoint(c.ExportEndpoint); err != nil && c.ExportEndpoint != "" {
		return fmt.Errorf("--export-endpoint: %w", err)
	}
	return c.ExportHeaders.checkHeaders()
}

// AfterApply is called by the command-line parser. It rejects the empty values that would select the working directory,
// or a random port on every interface.
func (c *serveCommand) AfterApply() error {
	for _, option := range []struct{ name, value string }{
		{"data-dir", c.DataDirectory}, {"otlp-grpc", c.OTLPGRPC}, {"otlp-http", c.OTLPHTTP}, {"api", c.API},
	} {
		if option.value == "" {
			return fmt.Errorf("--%s is empty; a %s variable overrides the file even if it is empty",
				option.name, serveVariablePrefix)
		}
	}
	c.DataDirectory = kong.ExpandPath(c.DataDirectory)
	return nil
}

func (c *serveCommand) Run(ctx context.Context) error {
	logger, logWriter := c.newLogger()
	defer logWriter.Flush(time.Second)
	archive, err := c.openArchive(ctx, c.DataDirectory, false)
	if err != nil {
		return err
	}
	config, err := c.buildNodeConfig(logger)
	if err != nil {
		return err
	}
	config.Host.Archive, config.ArchiveRetention = archive, time.Duration(c.ArchiveRetention)
	// A closed log pipe would end the process in a way that systemd takes for a clean exit.
	signal.Ignore(syscall.SIGPIPE)
	config.Metrics.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	bufferpool.SetLimit(config.MemoryBudget / freeBufferDivisor)
	resources.ShareCores(c.ColocatedNodes)
	config.LargeReads = notify.NewSignal()
	go resources.ScaleProcessors(ctx, config.Gate, config.LargeReads)
	go resources.TuneGarbageCollector(ctx, config.MemoryBudget)
	if err = node.New(config).Run(ctx); errors.Is(err, state.ErrRemoved) {
		return removedError{err}
	}
	return err
}

// removedError implements kong.ExitCoder.
type removedError struct{ error }

func (removedError) ExitCode() int { return localcluster.RemovedExitCode }

func (c *serveCommand) buildNodeConfig(logger *slog.Logger) (node.Config, error) {
	hostName, err := os.Hostname()
	config := node.Config{
		Host:               host.NewSystemHost(),
		ID:                 model.NodeID(cmp.Or(c.ID, hostName)),
		Directory:          c.DataDirectory,
		Machine:            cmp.Or(c.Machine, hostName),
		Zone:               c.Zone,
		Listen:             node.Addresses{OTLPGRPC: c.OTLPGRPC, OTLPHTTP: c.OTLPHTTP, API: c.API, Peer: c.Peer},
		AdvertiseHost:      c.AdvertiseHost,
		Seeds:              c.Seeds,
		Settings:           c.getSettings(),
		Limits:             c.getLimits(),
		TagKeys:            parseList(c.TagKeys),
		MaxSiblingCount:    (*int)(c.MaxSiblingCount),
		DurationThresholds: c.DurationThresholds.getThresholds(),
		ExpectedNodeCount:  c.ExpectedNodes,
		MemoryBudget:       int64(c.MemoryBudget),
		DiskBudget:         int64(c.DiskBudget),
		MaxCommitDelay:     c.MaxCommitDelay,
		MaxConnectionAge:   c.MaxConnectionAge,
		Gate:               priority.NewGate(),
		IsProfilingEnabled: c.Pprof || c.Credentials != "",
		IsInsecure:         c.Insecure,
		ExportEndpoint:     c.ExportEndpoint,
		ExportHeaders:      c.ExportHeaders,
		Logger:             logger,
		Metrics:            prometheus.NewRegistry(),
	}
	if err == nil && c.Credentials != "" {
		config.Guard, err = security.New(security.Config{
			Directory: c.Credentials, Logger: config.Logger, Metrics: config.Metrics,
		})
	}
	if err == nil {
		config.AuditLog, err = c.openAuditLog()
	}
	if err == nil {
		config.MemoryBudget, err = resources.GetMemoryBudget(config.MemoryBudget, c.ColocatedNodes)
	}
	if err == nil && config.DiskBudget == 0 {
		config.DiskBudget, err = resources.GetDiskBudget(c.DataDirectory, c.ColocatedNodes)
	}
	return config, err
}
