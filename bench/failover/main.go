//go:build linux

// Command failover sends a verified load through agents to a local cluster in three zones, whose nodes have a CPU
// limit. It applies one fault, and prints each second's latency and each node's share of the requests.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/agentfleet"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
)

// warmupSeconds is the time without CPU limits, in which the nodes learn the templates and the flows.
const warmupSeconds = 6

var zones = []string{"a", "b", "c"}

type options struct {
	Load loadgen.Config `embed:"" group:"Load"`

	Binary   string  `required:"" type:"existingfile" help:"flowdedup binary."`
	Nodes    int     `default:"9" help:"Number of nodes. They take turns in the zones."`
	BasePort int     `default:"14400" help:"First of the 4 ports per node."`
	NodeCPUs string  `name:"node-cpus" required:"" help:"CPU list that all nodes share."`
	CPULimit float64 `name:"cpu-limit" default:"0.2" help:"Share of a core that each node may use."`

	Bucket time.Duration `default:"30s" help:"The cluster's bucket length."`

	Fault        string        `default:"none" enum:"none,kill,pause,cut,slow,restart,command" help:"The fault: ${enum}."`
	Targets      []int         `default:"0" help:"Indexes of the nodes with the fault. They restart one by one."`
	FaultStart   time.Duration `default:"20s" help:"Time of the fault."`
	RestartPause time.Duration `default:"10s" help:"Time between the end of a restart and the next one."`
	WaitFor      string        `default:"readyz" enum:"readyz,rolloutz,status" help:"The end of a restart: ${enum}."`
	Slowdown     float64       `default:"10" help:"Divisor of the CPU limit of a slow node."`
	Command      string        `help:"Shell command that is the fault. It gets a target's process ID as its argument."`
	OtherClients bool          `help:"Other programs also send to the cluster."`
	Verify       bool          `default:"true" negatable:"" help:"Check the promises after the load."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var parsed options
	parser := kong.Parse(&parsed, kong.Name("failover"))
	parser.FatalIfErrorf(parsed.runBenchmark(ctx))
}

func (o *options) runBenchmark(ctx context.Context) error {
	if o.Fault == "cut" {
		if err := checkPrivateNetwork(); err != nil {
			return err
		}
	}
	load := &o.Load
	load.Seed, load.Duration = cmp.Or(load.Seed, 1+rand.Uint64N(1<<48)), cmp.Or(load.Duration, 2*o.FaultStart)
	load.BatchTimeout = cmp.Or(load.BatchTimeout, 2*time.Second)
	load.Window, load.Lookback = cmp.Or(load.Window, 8*time.Second), cmp.Or(load.Lookback, 5*time.Second)
	directory, err := os.MkdirTemp("", "flowdedup-failover-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := o.startCluster(ctx, directory)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	limiter := newLimiter(cluster, o.CPULimit)
	loadContext, endLoad := context.WithCancel(ctx)
	defer endLoad()

	checks := verify.Config{SampleSize: 1, HasFaults: true, MaxSaveDelay: 4 * time.Second, Logger: slog.Default()}
	checks.HasOtherClients = o.OtherClients
	for _, node := range cluster.Nodes {
		load.Endpoints, checks.APIs = append(load.Endpoints, node.OTLPGRPC), append(checks.APIs, node.API)
	}
	fleet := &agentfleet.Fleet{IsEnabled: true, Zones: zones}
	if err := fleet.Configure(load, new(credential.ClientFlags)); err != nil {
		return err
	}
	faultResult := make(chan error, 1)
	table := &table{
		nodes: cluster.Nodes, fleet: fleet, limiter: limiter, cpuLimit: o.CPULimit, faultStart: o.FaultStart,
		usedTimes: make([]time.Duration, o.Nodes), latencies: loadgen.NewLatencyHistogram(),
	}
	load.OnAcknowledgement = table.addAcknowledgement
	load.OnSample = func(sample loadgen.Sample) {
		table.addSample(sample)
		if table.rowCount == warmupSeconds {
			go limiter.run(loadContext)
		}
		if table.rowCount == int(o.FaultStart.Seconds()) {
			go func() { faultResult <- o.applyFault(loadContext, cluster, limiter) }()
		}
		if sample.ElapsedSeconds > load.Duration.Seconds()+load.BatchTimeout.Seconds() {
			endLoad()
		}
	}
	go printStatusChanges(loadContext, api.NewClient(cluster.Nodes[o.Nodes-1].API))
	err = o.runLoad(ctx, checks)
	table.printTotals()
	if table.rowCount >= int(o.FaultStart.Seconds()) {
		err = errors.Join(err, <-faultResult)
	}
	return err
}

func (o *options) runLoad(ctx context.Context, checks verify.Config) error {
	generator, err := loadgen.New(o.Load)
	if err != nil {
		return err
	}
	defer func() { fmt.Printf("dropped %d spans\n", generator.GetSummary().DroppedSpans) }()
	if !o.Verify {
		return generator.Run(ctx)
	}
	report, err := verify.Run(ctx, generator, checks)
	if err != nil {
		return err
	}
	fmt.Println(report)
	return report.GetError()
}

func (o *options) startCluster(ctx context.Context, directory string) (*localcluster.Cluster, error) {
	taskset, err := exec.LookPath("taskset")
	if err != nil {
		return nil, err
	}
	launchers := map[int][]string{}
	for index := range o.Nodes {
		// A node with more processors than its limit sees idle ones, so its background work would not yield to requests.
		launchers[index] = []string{
			taskset, "-c", o.NodeCPUs, "env", "FLOWDEDUP_SERVE_ZONE=" + zones[index%len(zones)],
			fmt.Sprint("GOMAXPROCS=", math.Ceil(o.CPULimit)),
		}
		if o.Fault == "cut" {
			launchers[index] = append(launchers[index], "setpriv", "--keep-groups", fmt.Sprint("--regid=", firstGroupID+index))
		}
	}
	return localcluster.Start(ctx, localcluster.Config{
		Executable: o.Binary, DataDirectory: directory, NodeCount: o.Nodes, BasePort: o.BasePort, Launchers: launchers,
		ServeFlags: []string{
			fmt.Sprint("--window=", o.Load.Window), fmt.Sprint("--lookback=", o.Load.Lookback),
			fmt.Sprint("--bucket=", o.Bucket), "--pprof",
		},
	})
}

func (o *options) applyFault(ctx context.Context, cluster *localcluster.Cluster, limiter *limiter) (err error) {
	for _, index := range o.Targets {
		fmt.Println(o.Fault, cluster.Nodes[index].ID)
		switch process := cluster.Processes[index]; o.Fault {
		case "kill":
			err = process.Kill()
		case "pause":
			limiter.setLimit(index, process.Pid, 0)
		case "cut":
			err = cutOffNode(ctx, cluster.Nodes[index], firstGroupID+index)
		case "slow":
			limiter.setLimit(index, process.Pid, o.CPULimit/o.Slowdown)
		case "restart":
			err = o.restartNode(ctx, cluster, limiter, index)
		case "command":
			err = exec.CommandContext(ctx, "sh", "-c", o.Command, "sh", fmt.Sprint(process.Pid)).Run()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restartNode lets the node start without a CPU limit.
func (o *options) restartNode(ctx context.Context, cluster *localcluster.Cluster, limiter *limiter, index int) error {
	node := cluster.Nodes[index]
	if err := cluster.Processes[index].Stop(); err != nil {
		return err
	}
	process, err := localcluster.StartProcess(node.Argv, node.LogFile)
	if err != nil {
		return err
	}
	cluster.Processes[index] = process
	err = process.WaitUntil(ctx, func() bool { return node.IsReady(ctx) })
	limiter.setLimit(index, process.Pid, o.CPULimit)
	switch {
	case err != nil:
		return err
	case o.WaitFor == "rolloutz":
		err = process.WaitUntil(ctx, func() bool { return passesRolloutProbe(ctx, node) })
	case o.WaitFor == "status":
		err = exec.CommandContext(ctx, o.Binary, "status", "--wait", "--api", node.API).Run()
	}
	return cmp.Or(err, loadgen.SleepContext(ctx, o.RestartPause))
}

func passesRolloutProbe(ctx context.Context, node localcluster.Node) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.API+"/rolloutz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
