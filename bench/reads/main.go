// Command reads times the read API on a large store, and checks every answer.
//
// It fills a running cluster of `flowdedup up` through OTLP, unless an earlier run has done so. The store
// has the shape of a day at default settings, in short buckets. docs/exploring.md describes the method.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
)

// benchmark is the command line and the cluster that it names.
type benchmark struct {
	DataDirectory string `name:"data-dir" default:"flowdedup-data" help:"Data directory of a running flowdedup up."`
	BucketCount   int    `name:"buckets" default:"144" help:"Number of buckets."`
	FlowCount     int    `name:"flows" default:"40000" help:"Number of flows in a full bucket."`
	OldFlowCount  int    `name:"old-flows" help:"Number of flows in all buckets but the first and the last 8."`
	RepeatCount   int    `name:"repeats" default:"9" help:"Number of timed requests of each query."`
	UserCount     int    `name:"users" help:"Time this many concurrent users of the web page instead."`

	Only regexp.Regexp `default:"." help:"Time only the queries whose names match this regular expression."`

	nodes  []localcluster.Node
	client *api.Client
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var parsed benchmark
	parser := kong.Parse(&parsed, kong.Name("reads"), kong.Description("Times the read API on a large store."))
	parser.FatalIfErrorf(parsed.runBenchmark(ctx))
}

// Validate is called by the command-line parser.
func (b *benchmark) Validate() error {
	if b.BucketCount < 2 || b.FlowCount < 1000 || b.RepeatCount < 1 {
		return fmt.Errorf("--buckets, --flows and --repeats are %d, %d and %d, but must be at least 2, 1000 and 1",
			b.BucketCount, b.FlowCount, b.RepeatCount)
	}
	b.OldFlowCount = cmp.Or(b.OldFlowCount, b.FlowCount)
	if b.OldFlowCount < b.FlowCount/8 || b.OldFlowCount > b.FlowCount {
		return fmt.Errorf("--old-flows is %d, but must be from an eighth of --flows to --flows", b.OldFlowCount)
	}
	return nil
}

func (b *benchmark) runBenchmark(ctx context.Context) error {
	manifest, err := localcluster.ReadManifest(b.DataDirectory)
	if err != nil {
		return fmt.Errorf("start `flowdedup up --window 1s --bucket 5s --lookback 10s` first: %w", err)
	}
	b.nodes, b.client = manifest.Nodes, api.NewClient(manifest.Nodes[0].API)
	buckets, err := b.listFilledBuckets(ctx)
	if err == nil && len(buckets) < b.BucketCount {
		if err = b.fillStore(ctx, b.BucketCount-len(buckets)); err == nil {
			buckets, err = b.listFilledBuckets(ctx)
		}
	}
	if err != nil {
		return err
	}
	if len(buckets) < b.BucketCount {
		return fmt.Errorf("%d buckets have %d flows, expected %d buckets", len(buckets), b.OldFlowCount, b.BucketCount)
	}
	fmt.Printf("%d nodes, %d buckets of %d flows, %d traces in the newest\n",
		len(b.nodes), len(buckets), b.FlowCount, buckets[len(buckets)-1].TraceCount)
	if b.UserCount > 0 {
		return b.timeUsers(ctx, buckets[len(buckets)-1])
	}
	return b.timeQueries(ctx, buckets)
}

// listFilledBuckets ends with a full bucket.
func (b *benchmark) listFilledBuckets(ctx context.Context) ([]api.Bucket, error) {
	buckets, err := b.client.ListBuckets(ctx)
	for len(buckets) > 0 && int(buckets[len(buckets)-1].FlowCount) < b.FlowCount {
		buckets = buckets[:len(buckets)-1]
	}
	return slices.DeleteFunc(buckets, func(bucket api.Bucket) bool { return int(bucket.FlowCount) < b.OldFlowCount }), err
}
