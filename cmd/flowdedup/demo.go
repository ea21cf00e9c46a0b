package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/loadgen"
)

const (
	demoWindow         = 2 * time.Second
	demoBucket         = 20 * time.Second
	demoLookback       = 30 * time.Second
	demoSpansPerSecond = 2000
	demoReportInterval = 3 * time.Second
)

// runDemo sends the demo load to nodes and prints the cluster's counters until ctx ends.
func runDemo(ctx context.Context, nodes []localcluster.Node, settings model.Settings) error {
	config := loadgen.Config{
		Profile: loadgen.ProfileDemo, Rate: demoSpansPerSecond, Seed: rand.Uint64(),
		Window: settings.Window, Lookback: settings.Lookback,
	}
	for _, node := range nodes {
		config.Endpoints = append(config.Endpoints, node.OTLPGRPC)
	}
	generator, err := loadgen.New(config)
	if err != nil {
		return err
	}
	fmt.Printf("Sending %d spans/s. One trace is stored for each flow in each %s bucket.\n",
		demoSpansPerSecond, settings.Bucket)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return generator.Run(ctx) })
	client, startTime := api.NewClient(nodes[0].API), time.Now()
	for host.Sleep(ctx, demoReportInterval) == nil {
		if line := describeReduction(ctx, client); ctx.Err() == nil {
			fmt.Printf("%6s  %s\n", time.Since(startTime).Round(time.Second), line)
		}
	}
	return tasks.Wait()
}

func describeReduction(ctx context.Context, client *api.Client) string {
	stats, err := client.GetStats(ctx)
	if err != nil {
		return "no statistics: " + err.Error()
	}
	line := fmt.Sprintf("spans in %9s   traces in %8s   flows stored %5s", humanize.Comma(int64(stats.SpansAccepted)),
		humanize.Comma(int64(stats.TracesDecided)), humanize.Comma(int64(stats.RepresentativesStored)))
	if stats.RepresentativesStored == 0 {
		return line
	}
	ratio := float64(stats.TracesDecided) / float64(stats.RepresentativesStored)
	return fmt.Sprintf("%s   reduction %.0fx (%.2f%% of traces dropped)", line, ratio, 100-100/ratio)
}
