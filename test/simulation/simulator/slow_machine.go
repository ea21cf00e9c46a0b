//go:build simulation

package main

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
)

// runSlowMachine slows the core of one of five nodes, under a load that the cluster can still carry. With an odd seed
// that node has half of the speed. With an even one it has an eighth, and its clients use the other nodes.
func runSlowMachine(seed uint64, logger *slog.Logger) {
	const nodeCount, loadShare = 5, 0.6
	const faultDelay, adaptationTime, loadDuration = time.Minute, 4 * time.Minute, 9 * time.Minute
	parameters := newOverloadScenario()
	parameters.NodeCount, parameters.Settings.PartitionCount, parameters.Settings.ShardCount = nodeCount, 80, nodeCount
	c := startCluster(parameters, logger)
	go c.watchInvariants()
	waitUntil(progressTimeout, c.checkHealth)

	slowdown, receivers := 2, c.servers
	if seed%2 == 0 {
		slowdown, receivers = 8, c.servers[:nodeCount-1]
	}
	time.AfterFunc(faultDelay, func() { c.processors[c.servers[nodeCount-1].process.id].slowdown = slowdown })
	load := loadgen.Config{
		Seed: rand.Uint64(), Rate: loadShare * capacity * nodeCount / 3, Duration: loadDuration,
		Flows: overloadFlowCount, Services: overloadServiceCount, BatchSize: overloadBatchSize,
		Window: c.Settings.Window, Lookback: c.Settings.Lookback, Dial: c.dialServer, RetryTimeout: time.Minute,
	}
	for _, receiver := range receivers {
		load.Endpoints = append(load.Endpoints, receiver.addresses.OTLPGRPC)
	}
	adaptedAt := time.Now().Add(faultDelay + adaptationTime)
	load.OnSample = func(sample loadgen.Sample) {
		state := c.servers[0].getView().GetState()
		logger.Info("sample", "lag", state.GetExcessLag(), "sample", sample.String())
		if len(state.Evictions) > 0 || state.IsBehind() && time.Now().After(adaptedAt) {
			failRun("slow machine: the excess lag is %s, with %d evictions", state.GetExcessLag(), len(state.Evictions))
		}
	}
	generator, err := loadgen.New(load)
	if err != nil {
		failRun("create the load: %v", err)
	}
	checks := verify.Config{HasFaults: true, SealTimeout: 10 * time.Minute, SampleSize: 10}
	checks.APIs = []string{c.servers[0].addresses.API}
	report, err := verify.Run(context.Background(), generator, checks)
	if err == nil {
		err = report.GetError()
	}
	if err != nil {
		failRun("verifier: %v", err)
	}
}
