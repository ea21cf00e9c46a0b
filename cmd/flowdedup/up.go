package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/resources"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

const defaultClusterDirectory = "flowdedup-data"

type upCommand struct {
	Nodes         *int   `help:"Number of nodes. Default: 3, or as many as the data directory has."`
	DataDirectory string `name:"data-dir" help:"Data directory. Default: flowdedup-data, or a temporary one with --demo."`
	BasePort      uint16 `placeholder:"P" help:"Give node i the ports P+4i to P+4i+3: OTLP/gRPC, OTLP/HTTP, API, peer."`
	Demo          bool   `help:"Use short settings, send a light load and show the reduction."`

	nodeFlags `group:"Settings"`
}

func (c *upCommand) Run(ctx context.Context, parsed *kong.Context) error {
	unsetServeVariables()
	if c.Demo {
		c.Window, c.Bucket = cmp.Or(c.Window, positiveDuration(demoWindow)), cmp.Or(c.Bucket, positiveDuration(demoBucket))
		c.Lookback = cmp.Or(c.Lookback, positiveDuration(demoLookback))
	}
	if c.Demo && c.DataDirectory == "" {
		directory, err := os.MkdirTemp("", "flowdedup-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		c.DataDirectory = directory
	}
	config, err := c.buildClusterConfig(formatNodeFlags(parsed))
	if err != nil {
		return err
	}
	if _, err := resources.GetMemoryBudget(int64(c.MemoryBudget), max(config.NodeCount, 1)); err != nil {
		return err
	}
	if _, err := c.openArchive(ctx, config.DataDirectory, true); err != nil {
		return err
	}
	if err := c.runCluster(ctx, config); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *upCommand) buildClusterConfig(serveFlags []string) (config localcluster.Config, err error) {
	config = localcluster.Config{BasePort: int(c.BasePort), ServeFlags: serveFlags}
	if config.Executable, err = os.Executable(); err != nil {
		return config, err
	}
	if config.DataDirectory, err = filepath.Abs(cmp.Or(c.DataDirectory, defaultClusterDirectory)); err != nil {
		return config, err
	}
	existingCount := config.CountExistingNodes()
	config.NodeCount = max(existingCount, localcluster.MinNodeCount)
	if c.Nodes != nil {
		config.NodeCount = *c.Nodes
	}
	if config.NodeCount < existingCount {
		return config, fmt.Errorf("--nodes is %d, but the cluster in %s has %d nodes",
			config.NodeCount, config.DataDirectory, existingCount)
	}
	return config, nil
}

func (c *upCommand) runCluster(ctx context.Context, config localcluster.Config) error {
	fmt.Printf("Starting %d nodes. Data and logs are in %s\n", config.NodeCount, config.DataDirectory)
	// A cluster with full disks serves its API, but does not become ready.
	const usualStartTime = 15 * time.Second
	hint := time.AfterFunc(usualStartTime, func() {
		fmt.Fprintf(os.Stderr, "Some nodes do not accept spans yet. `flowdedup status --api %s` says why.\n",
			config.DescribeNode(0).API)
	})
	cluster, err := localcluster.Start(ctx, config)
	if hint.Stop(); err != nil {
		return err
	}
	defer cluster.Stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster.WatchExits(ctx, func(node localcluster.Node, process *localcluster.Process) {
		fmt.Fprintf(os.Stderr, "%s has exited and is not restarted: %s\n", node.ID, process.DescribeExit())
	})
	first := cluster.Nodes[0]
	fmt.Printf("Ready. Press Ctrl-C to stop.\n  Web page   http://%s/\n  OTLP/gRPC  %s\n  OTLP/HTTP  %s\n",
		first.API, first.OTLPGRPC, first.OTLPHTTP)
	printNotices(ctx, first.API)
	if c.Demo {
		return runDemo(ctx, cluster.Nodes, c.getSettings())
	}
	<-ctx.Done()
	return nil
}

// printNotices shows the options that have no effect, which the nodes write only to their log files.
func printNotices(ctx context.Context, address string) {
	if status, err := api.NewClient(address).GetStatus(ctx); err == nil {
		_ = printResult(&apiFlags{}, status.Notices, (*display.Printer).PrintProblems) // The cluster runs regardless.
	}
}
