//go:build simulation

package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/internal/testkit/verify"
)

const (
	loadDuration   = 40 * time.Second
	requestTimeout = 10 * time.Second
	// progressTimeout bounds every wait for a cluster whose faults have ended.
	progressTimeout = 2 * time.Minute
)

// scenario holds the parameters that a seed selects.
type scenario struct {
	NodeCount, ZoneCount        int
	Settings                    model.Settings
	NetworkLatency, SyncLatency simhost.Latency
	// ConcurrentFaultCount is the number of faults that can be active at once. If it is 1, each fault
	// affects one machine and the cluster recovers before the next.
	ConcurrentFaultCount int
	// AvoidsFaults makes clients skip the servers that have a fault. Requests then rarely have an
	// unknown outcome, so the verifier knows the counts exactly and not as ranges.
	AvoidsFaults bool
	// MaxSiblingCount and DurationThresholds apply until the first change of flow identity.
	MaxSiblingCount    int
	DurationThresholds []time.Duration
	// Retention, unless zero, applies until the load ends.
	Retention time.Duration
	// WorkCosts has the processor time for one unit of each kind of work. Other work takes none.
	WorkCosts map[string]time.Duration
	// Archive is nil without an archive. An ArchiveRetention of zero is the default.
	Archive          *sharedArchive
	ArchiveRetention time.Duration
	// Agents is nil if the clients send directly.
	Agents *agentScenario
}

func drawScenario() scenario {
	const millisecond = time.Millisecond
	window := drawElement(time.Second, 2*time.Second, 2500*millisecond)
	return scenario{
		NodeCount: drawElement(3, 3, 3, 4, 4, 5, 6),
		ZoneCount: drawElement(1, 1, 2, 3),
		Settings: model.Settings{
			Window:         window,
			Bucket:         drawElement(3*time.Second, 5*time.Second, 7*time.Second),
			Lookback:       drawElement(2*window, 3*window, 5*window),
			PartitionCount: drawElement(4, 7, 16),
			ShardCount:     drawElement(1, 2, 3),
		},
		NetworkLatency:       simhost.Latency{Max: drawElement(millisecond, 3*millisecond, 15*millisecond)},
		SyncLatency:          simhost.Latency{Max: drawElement(millisecond, 5*millisecond, 20*millisecond)},
		ConcurrentFaultCount: drawElement(1, 2, 2, 3),
		AvoidsFaults:         drawElement(false, true),
		MaxSiblingCount:      drawElement(0, 0, 1, 2),
		DurationThresholds:   drawDurationThresholds(),
		Retention:            drawElement(0, 0, 0, drawDuration(8*time.Second, 25*time.Second).Truncate(time.Second)),
	}
}

// drawDurationThresholds returns thresholds within the range of the generated traces' durations, or none.
func drawDurationThresholds() []time.Duration {
	return drawElement([]time.Duration{}, nil, []time.Duration{12 * time.Millisecond, 50 * time.Millisecond})
}

// newLargeScenario returns a scenario for nodeCount nodes with the default shard count. It limits the
// partitions, because each owner's connection to each node costs the simulator about 50 KB.
func newLargeScenario(nodeCount int) scenario {
	large := drawScenario()
	large.NodeCount, large.ConcurrentFaultCount = nodeCount, 1
	large.Settings.PartitionCount, large.Settings.ShardCount = 256, 0
	return large
}

func drawLoad(settings model.Settings) loadgen.Config {
	load := loadgen.Config{
		Seed: rand.Uint64(), Duration: loadDuration, Window: settings.Window, Lookback: settings.Lookback,
		Rate: 60, Flows: drawElement(3, 10, 30), Hosts: drawElement(3, 6), BatchSize: 32,
		Profile:           drawElement(loadgen.ProfileFinchline, loadgen.ProfileFinchline, loadgen.ProfileLoops),
		Protocol:          drawElement(loadgen.ProtocolGRPC, loadgen.ProtocolHTTP),
		Compression:       drawElement("none", "none", "gzip", "snappy"),
		OnceOnlyFraction:  drawElement(0.02, 0.2),
		StragglerFraction: drawElement(0, 0.15),
		LateFraction:      drawElement(0, 0.02),
		DuplicateFraction: drawElement(0, 0.1),
		PairLinkFraction:  drawElement(0, 0.2, 0.4),
		BatchLinkFraction: drawElement(0, 0, 0.4),
		RequestTimeout:    requestTimeout,
		RetryTimeout:      drawElement(time.Second, 5*time.Second, 20*time.Second),

		Encoder:    drawElement(loadgen.EncoderPlain, loadgen.EncoderCollector, loadgen.EncoderGo, loadgen.EncoderJavaScript),
		Flood:      drawFlood(),
		FloodRatio: 0.1,
	}
	if load.Profile == loadgen.ProfileFinchline && load.Seed%2 == 0 {
		load.SubflowFraction = 0.4
	}
	if rand.N(4) == 0 {
		// Some spans then open a second window, and some are late only because of an earlier late span.
		load.LateFraction, load.MaxLateDelay = 0.4, 1.8*float64(settings.Window+settings.Lookback)/float64(settings.Window)
	}
	return load
}

// drawFlood returns the kinds of a flood that shares the load's requests, or none for two thirds of the seeds.
func drawFlood() []string {
	if rand.N(3) != 0 {
		return nil
	}
	return drawElement(
		[]string{loadgen.FloodUniqueNames, loadgen.FloodHub},
		[]string{loadgen.FloodUniqueNames, loadgen.FloodLargeResource},
		[]string{loadgen.FloodUniqueServices, loadgen.FloodConstantTraceID},
		[]string{loadgen.FloodUniqueServices, loadgen.FloodHub},
	)
}

func runScenario(parameters scenario, injectFaults func(*cluster), logger *slog.Logger) {
	load := drawLoad(parameters.Settings)
	if parameters.Archive != nil {
		load.OldLinkFraction = 0.5
	}
	logger.Info("scenario", "cluster", fmt.Sprintf("%+v", parameters), "load", fmt.Sprintf("%+v", load))
	c := startCluster(parameters, logger)
	go c.watchInvariants()
	waitUntil(progressTimeout, c.checkHealth)

	verification := verify.Config{HasFaults: true, SealTimeout: progressTimeout, MaxSaveDelay: maxFaultDuration}
	verification.HasKeepRules = load.Seed%3 == 0
	verification.HasArchive, verification.ArchivedLinkTimeout = parameters.Archive != nil, verify.MaxArchivedLinkDelay
	verification.IsWorking = func(address string) bool {
		return slices.ContainsFunc(c.listMembers(), func(s *server) bool { return s.addresses.API == address })
	}
	if parameters.ConcurrentFaultCount > 1 {
		verification.Deadline = -1
	}
	for _, server := range c.servers {
		load.Endpoints = append(load.Endpoints, server.getOTLPAddress(load.Protocol))
		verification.APIs = append(verification.APIs, server.addresses.API)
	}
	load.Dial, load.WrapSender = c.dialServer, c.wrapSender
	if c.Agents != nil {
		c.startAgents(&load, &verification)
	}
	generator, err := loadgen.New(load)
	if err != nil {
		failRun("create the load: %v", err)
	}
	var faults sync.WaitGroup
	faults.Go(func() { injectFaults(c) })
	if c.Retention != 0 {
		faults.Go(c.stopExpiryAfterLoad)
	}
	report, err := verify.Run(context.Background(), generator, verification)
	if err == nil {
		err = report.GetError()
	}
	if err != nil {
		failRun("verifier: %v", err)
	}
	faults.Wait()
	waitUntil(progressTimeout, c.checkHealth)
	waitUntil(progressTimeout, c.checkQuiescence)
	if c.Archive != nil {
		waitUntil(progressTimeout, c.checkArchive)
	}
	if c.Retention != 0 {
		c.checkExpiry()
	}
	logger.Info("passed", "totals", fmt.Sprintf("%+v", report.Totals))
}
