package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
)

// clusterOptions describes the cluster that the benchmark starts.
type clusterOptions struct {
	Nodes         int           `default:"3" help:"Number of nodes."`
	Bucket        time.Duration `help:"Bucket length. Default: 1m."`
	TLS           bool          `name:"cluster-tls" help:"Create credentials, and use TLS for clients and between nodes."`
	BasePort      int           `default:"14400" help:"First of the 4 ports per node."`
	Binary        string        `type:"existingfile" help:"flowdedup binary. Default: built from this checkout."`
	DataDirectory string        `name:"data-dir" type:"existingdir" help:"Parent of the temporary data directory."`
	ServeFlags    []string      `name:"serve-flag" sep:"none" help:"Extra flag for every node. Repeatable."`
	KeepFilters   []string      `name:"keep" sep:"none" placeholder:"FILTER" help:"Add a keep rule. Repeatable."`
	CPUProfiles   string        `name:"cpu-profiles" type:"existingdir" help:"Directory for a CPU profile of each node."`
	NodeCPUs      []string      `name:"node-cpus" sep:"/" help:"CPU list that all nodes share, or one for each: 0/1/2."`
	KillNode      bool          `help:"Kill a node after the measured time, and report the others' latency."`
	Align         bool          `default:"true" negatable:"" help:"Delay the load so that it ends with a bucket."`
	SealTimeout   time.Duration `default:"10m" help:"Time to wait for sealing after the last bucket closes."`
}

// verifySampleSize keeps the cost of the verifier's reads in the measured interval low.
const verifySampleSize = 50

func (o *options) runOnLocalCluster(ctx context.Context, meter *meter) (result, error) {
	directory, err := os.MkdirTemp(o.Cluster.DataDirectory, "flowdedup-bench-")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(directory)
	cluster, err := o.startCluster(ctx, directory)
	if err != nil {
		return result{}, err
	}
	defer cluster.Stop()
	if o.Cluster.KillNode {
		meter.killedNode = cluster.Processes[o.Load.Seed%uint64(o.Cluster.Nodes)].Process
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cluster.WatchExits(ctx, func(node localcluster.Node, process *localcluster.Process) {
		if process.Process != meter.killedNode { // The meter fails if that node exits early.
			cancel(fmt.Errorf("%s: %s", node.ID, process.DescribeExit()))
		}
	})
	result, err := o.runVerifiedLoad(ctx, cluster.Nodes, meter)
	return result, errors.Join(err, context.Cause(ctx))
}

func (o *options) startCluster(ctx context.Context, directory string) (*localcluster.Cluster, error) {
	binary := o.Cluster.Binary
	if binary == "" {
		binary = filepath.Join(directory, "flowdedup")
		build := exec.CommandContext(ctx, "go", "build", "-o", binary, "flowdedup/cmd/flowdedup")
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := build.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("go build: %w\n%s", err, output)
		}
	}
	if o.Cluster.TLS {
		if err := o.createCredentials(filepath.Join(directory, "credentials")); err != nil {
			return nil, err
		}
	}
	launchers, err := o.Cluster.buildLaunchers()
	if err != nil {
		return nil, err
	}
	fmt.Printf("%d nodes, window %s, bucket %s, lookback %s\n",
		o.Cluster.Nodes, o.Load.Window, o.Cluster.Bucket, o.Load.Lookback)
	return localcluster.Start(ctx, localcluster.Config{
		Executable: binary, DataDirectory: directory, NodeCount: o.Cluster.Nodes, BasePort: o.Cluster.BasePort,
		Launchers: launchers, TLS: o.Load.TLS,
		ServeFlags: append([]string{
			fmt.Sprint("--window=", o.Load.Window),
			fmt.Sprint("--bucket=", o.Cluster.Bucket),
			fmt.Sprint("--lookback=", o.Load.Lookback),
			fmt.Sprint("--pprof=", o.Cluster.CPUProfiles != ""),
		}, o.Cluster.ServeFlags...),
	})
}

// createCredentials writes new credentials to directory, and configures the nodes and the load with them.
func (o *options) createCredentials(directory string) error {
	const clientName = "bench"
	issuer := credential.Issuer{Directory: directory, Validity: 24 * time.Hour}
	if err := issuer.CreateCluster([]string{"127.0.0.1"}); err != nil {
		return err
	}
	rights := []credential.Right{credential.Ingest, credential.Read, credential.Metrics, credential.Admin}
	if err := issuer.AddClient(clientName, rights...); err != nil {
		return err
	}
	o.Cluster.ServeFlags = append(o.Cluster.ServeFlags, "--credentials="+filepath.Join(directory, "node"))
	o.Credentials.Credentials = filepath.Join(directory, clientName)
	return o.Credentials.LoadCredentials(&o.Load)
}

// buildLaunchers returns, by node index, the command prefixes that apply c.NodeCPUs.
func (c *clusterOptions) buildLaunchers() (map[int][]string, error) {
	if len(c.NodeCPUs) == 0 {
		return nil, nil
	}
	if len(c.NodeCPUs) != 1 && len(c.NodeCPUs) != c.Nodes {
		return nil, fmt.Errorf("--node-cpus has %d lists, expected 1 or %d", len(c.NodeCPUs), c.Nodes)
	}
	taskset, err := exec.LookPath("taskset")
	launchers := map[int][]string{}
	for index := range c.Nodes {
		launchers[index] = []string{taskset, "-c", c.NodeCPUs[index%len(c.NodeCPUs)]}
	}
	return launchers, err
}

func (o *options) runVerifiedLoad(ctx context.Context, nodes []localcluster.Node, meter *meter) (result, error) {
	checks := verify.Config{SampleSize: verifySampleSize, SealTimeout: o.Cluster.SealTimeout, Logger: slog.Default()}
	checks.HasFaults = o.Cluster.KillNode
	if o.Agents.IsEnabled {
		// This is the agent's guarantee. With a longer delay every repeated attempt could open a later window, and the
		// verifier's time would be exponential in their number.
		checks.MaxSaveDelay = min(4*time.Second, o.Load.Window/2)
	}
	for _, node := range nodes {
		endpoint := node.OTLPHTTP
		if o.Load.Protocol == loadgen.ProtocolGRPC {
			endpoint = node.OTLPGRPC
		}
		o.Load.Endpoints = append(o.Load.Endpoints, endpoint)
		checks.APIs = append(checks.APIs, node.API)
		meter.pids = append(meter.pids, node.PID)
	}
	meter.nodes = &nodeProbe{load: &o.Load, addresses: checks.APIs, profileDirectory: o.Cluster.CPUProfiles}
	if err := o.addKeepRules(ctx, nodes[0].API); err != nil {
		return result{}, err
	}
	generator, err := o.newGenerator(meter)
	if err == nil && o.Cluster.Align {
		err = o.waitForAlignedStart(ctx, generator.GetWorkload())
	}
	if err != nil {
		return result{}, err
	}
	report, err := verify.Run(ctx, generator, checks)
	if err == nil {
		err = errors.Join(report.GetError(), meter.nodes.profiles.Wait())
	}
	return result{Load: generator.GetSummary(), Verification: report}, err
}

func (o *options) addKeepRules(ctx context.Context, address string) error {
	client := api.NewClient(address)
	if o.Load.TLS != nil {
		client = api.NewTLSClient(address, o.Load.TLS, cmp.Or(o.Load.APIToken, o.Load.Token))
	}
	for index, filter := range o.Cluster.KeepFilters {
		rule := api.KeepRuleRequest{Name: fmt.Sprint("bench-", index), Where: filter}
		if _, err := client.AddKeepRule(ctx, rule); err != nil {
			return err
		}
	}
	return nil
}

// waitForAlignedStart delays the load so that its last request arrives just before a bucket closes. Every run then
// measures the same phase of a bucket, and the wait for sealing shrinks by the same time.
func (o *options) waitForAlignedStart(ctx context.Context, workload *loadgen.Workload) error {
	margin := max(2*time.Second, o.Cluster.Bucket/100)
	delay := o.Cluster.Bucket - getBucketOffset(time.Now().Add(workload.GetMaxOffset()+margin), o.Cluster.Bucket)
	slog.Info("aligning the run with a bucket", "delay", delay.Round(time.Second))
	return loadgen.SleepContext(ctx, delay)
}
