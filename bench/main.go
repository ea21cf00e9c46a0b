// Command bench measures acknowledged spans per server CPU-second at steady state. It runs on Linux.
//
// By default it builds flowdedup, starts a local cluster and verifies the run. With --endpoint and --pid it measures
// any running OTLP receiver under the same load, without verification. docs/load-testing.md describes the method.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"flowdedup/internal/testkit/agentfleet"
	"flowdedup/internal/testkit/loadgen"
)

// options is the command line.
type options struct {
	Load        loadgen.Config          `embed:"" group:"Load"`
	Credentials loadgen.CredentialFiles `embed:"" group:"Credentials"`
	Cluster     clusterOptions          `embed:"" group:"Local cluster"`

	Agents agentfleet.Fleet `group:"Load" embed:""`

	Reference bool `help:"The reference load: Collector-encoded gzip over TLS, default bucket and lookback."`

	PIDs       []int         `name:"pid" help:"With --endpoint: the processes to measure, comma-separated."`
	Warmup     time.Duration `help:"Load before the measured --duration. Default: 2 windows + lookback + 10s."`
	MaxP99     time.Duration `name:"max-p99" default:"250ms" help:"Fail above this p99 acknowledgement latency."`
	TimeSeries string        `placeholder:"FILE" help:"Write one JSON line of counters per second."`
	JSONFile   string        `name:"json" placeholder:"FILE" help:"Write the result as JSON, also if the run fails."`
}

const progressInterval = 20 * time.Second

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var parsed options
	parser := kong.Parse(&parsed, kong.Name("bench"), kong.Vars{"default_rate": "300000"},
		kong.Description("Measures acknowledged spans per server CPU-second at steady state."))
	parser.FatalIfErrorf(parsed.runBenchmark(ctx))
}

// Validate is called by the command-line parser.
func (o *options) Validate() error {
	switch {
	case (len(o.PIDs) == 0) != (len(o.Load.Endpoints) == 0):
		return errors.New("--endpoint and --pid must be used together")
	case len(o.PIDs) > 0 && o.Cluster.KillNode:
		return errors.New("--kill-node cannot be used with --pid")
	case o.Load.ShardCount > 1:
		return errors.New("--shard-count is not supported, because one process must count all spans")
	}
	return nil
}

func (o *options) applyDefaults() {
	// releaseDelay covers the report interval and the time until stream files are deleted.
	const releaseDelay = 10 * time.Second
	load := &o.Load
	load.Seed = cmp.Or(load.Seed, 1+rand.Uint64N(1<<48))
	if o.Reference {
		load.Encoder, load.Compression, o.Cluster.TLS = loadgen.EncoderCollector, "gzip", true
		load.Lookback, o.Cluster.Bucket = cmp.Or(load.Lookback, 5*time.Minute), cmp.Or(o.Cluster.Bucket, 10*time.Minute)
	}
	o.Cluster.Bucket = cmp.Or(o.Cluster.Bucket, time.Minute)
	load.Window = cmp.Or(load.Window, 30*time.Second)
	load.Lookback = cmp.Or(load.Lookback, 5*time.Second)
	o.Warmup = cmp.Or(o.Warmup, 2*load.Window+load.Lookback+releaseDelay)
	load.Duration = o.Warmup + cmp.Or(load.Duration, o.Cluster.Bucket)
}

func (o *options) runBenchmark(ctx context.Context) error {
	o.applyDefaults()
	fmt.Println("seed", o.Load.Seed)
	if err := o.Credentials.LoadCredentials(&o.Load); err != nil {
		return err
	}
	if o.Agents.IsEnabled {
		o.Load.Compression = "none" // --reference compresses.
	}
	if err := o.Agents.Configure(&o.Load, &o.Credentials.ClientFlags); err != nil {
		return err
	}
	samples, err := loadgen.NewSampleWriter(os.Stderr, progressInterval, o.TimeSeries)
	if err != nil {
		return err
	}
	meter := &meter{pids: o.PIDs, startOffset: o.Warmup, endOffset: o.Load.Duration}
	if o.Cluster.KillNode {
		o.Load.Duration += takeoverDuration
	}
	o.Load.OnAcknowledgement = meter.addAcknowledgement
	o.Load.OnSample = func(sample loadgen.Sample) {
		meter.addSample(ctx, sample)
		samples.WriteSample(sample)
	}
	runLoad := o.runOnLocalCluster
	if len(o.PIDs) > 0 {
		runLoad = o.runOnEndpoints
	}
	result, err := runLoad(ctx, meter)
	result.Measurement = newMeasurement(meter, o.Load.Window, o.Cluster.Bucket)
	result.printText()
	if err = cmp.Or(errors.Join(err, meter.err, samples.Close()), o.checkResult(&result)); err == nil {
		fmt.Printf("%.0f spans per server CPU-second\n", result.Measurement.SpansPerCPUSecond)
	} else {
		err = fmt.Errorf("seed %d: %w", o.Load.Seed, err)
	}
	if o.JSONFile != "" {
		err = errors.Join(err, result.writeJSON(o.JSONFile, err))
	}
	return err
}

func (o *options) checkResult(result *result) error {
	switch load := result.Load; {
	case load.DroppedSpans > 0:
		return fmt.Errorf("%d spans were never acknowledged", load.DroppedSpans)
	case result.Measurement == nil:
		return errors.New("no span was acknowledged in the measured interval")
	case o.Load.Concurrency == 0 && load.Latency.P99Ms > o.MaxP99.Seconds()*1000:
		return fmt.Errorf("p99 acknowledgement latency is %.1f ms, above --max-p99 of %s", load.Latency.P99Ms, o.MaxP99)
	}
	return nil
}

// newGenerator also records the idle state of the servers in meter.
func (o *options) newGenerator(meter *meter) (*loadgen.Generator, error) {
	generator, err := loadgen.New(o.Load)
	if err != nil {
		return nil, err
	}
	fmt.Println(generator.GetWorkload())
	meter.idle, err = readUsages(meter.pids)
	return generator, err
}

func (o *options) runOnEndpoints(ctx context.Context, meter *meter) (result, error) {
	generator, err := o.newGenerator(meter)
	if err != nil {
		return result{}, err
	}
	err = generator.Run(ctx)
	return result{Load: generator.GetSummary()}, cmp.Or(err, ctx.Err())
}
