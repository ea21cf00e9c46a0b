//go:build simulation

package main

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"flowdedup/internal/testkit/loadgen"
)

// runBusyFailover cuts off one of five nodes at the start of a bucket, under a load that four can carry. It logs
// whether those four acknowledge every request within a second.
func runBusyFailover(_ uint64, logger *slog.Logger) {
	const nodeCount, loadShare = 5, 0.7
	parameters := newOverloadScenario()
	parameters.NodeCount, parameters.Settings.PartitionCount, parameters.Settings.ShardCount = nodeCount, 80, nodeCount
	c := startCluster(parameters, logger)
	go c.watchInvariants()
	waitUntil(progressTimeout, c.checkHealth)

	faultDelay := time.Until(time.Now().Add(2 * overloadBucket).Truncate(overloadBucket))
	time.AfterFunc(faultDelay, func() { c.world.Isolate(c.servers[nodeCount-1].Machine) })
	load := loadgen.Config{
		Seed: rand.Uint64(), Rate: loadShare * capacity * nodeCount / 3, Duration: faultDelay + overloadBucket,
		Flows: overloadFlowCount, Services: overloadServiceCount, BatchSize: overloadBatchSize,
		Window: c.Settings.Window, Lookback: c.Settings.Lookback, Dial: c.dialServer, RetryTimeout: time.Minute,
	}
	for _, receiver := range c.servers {
		load.Endpoints = append(load.Endpoints, receiver.addresses.OTLPGRPC)
	}
	// The simulated network has no TCP timeout, which ends all requests of a connection at once.
	timeoutAt := time.Now().Add(faultDelay + 10*time.Second)
	load.WrapSender = func(sender loadgen.Sender) loadgen.Sender {
		return loadgen.SenderFunc(func(ctx context.Context, connection int, body []byte) loadgen.Response {
			if connection%nodeCount == nodeCount-1 && time.Now().Before(timeoutAt) {
				var cancel context.CancelFunc
				ctx, cancel = context.WithDeadline(ctx, timeoutAt)
				defer cancel()
			}
			return sender.Send(ctx, connection, body)
		})
	}
	generator, err := loadgen.New(load)
	if err == nil {
		err = generator.Run(context.Background())
	}
	if err != nil {
		failRun("run the load: %v", err)
	}
	failureCount, slowestMs := int64(0), 0.0
	for _, healthy := range generator.GetSummary().Endpoints[:nodeCount-1] {
		failureCount, slowestMs = failureCount+healthy.Attempts.GetFailureCount(), max(slowestMs, healthy.MaxAttemptMs)
	}
	logger.Info("failover", "failures", failureCount, "slowest_ms", slowestMs,
		"met", failureCount == 0 && slowestMs < 1000)
}
