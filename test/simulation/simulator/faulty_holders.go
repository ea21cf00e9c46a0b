//go:build simulation

package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

// runFaultyHolders uses the smallest cluster that can evict two machines.
func runFaultyHolders(seed uint64, logger *slog.Logger) {
	parameters := drawScenario()
	parameters.NodeCount, parameters.ZoneCount, parameters.ConcurrentFaultCount = 10, 3, 2
	injectFault := []func(context.Context, *server){injectLastingSlowDisk, injectStarvation}[seed/2%2]
	runScenario(parameters, func(c *cluster) { c.injectFaultyHolders(injectFault) }, logger)
}

// injectFaultyHolders gives both holders of one checkpoint a fault with which they still answer calls. It lasts until
// the spans of its first maxFaultDuration are decided, which must not take over progressTimeout.
func (c *cluster) injectFaultyHolders(injectFault func(context.Context, *server)) {
	<-c.requestStarts
	time.Sleep(drawDuration(10*time.Second, 15*time.Second))
	holders := drawElement(c.servers[0].getView().GetState().Checkpoints...).Holders
	ctx, cancel := context.WithCancel(context.Background())
	var faults sync.WaitGroup
	var observer *server
	for _, target := range c.servers {
		if slices.Contains(holders, target.id) {
			faults.Go(func() { c.runFault("faulty holder", target, func(s *server) { injectFault(ctx, s) }) })
		} else {
			observer = target
		}
	}
	startTime := observer.getView().GetTime()
	waitUntil(progressTimeout, func() error {
		if cursor := observer.getView().GetState().Cursor; cursor < startTime.Add(maxFaultDuration) {
			return fmt.Errorf("decisions end %s after the fault of the holders %v", cursor.Sub(startTime), holders)
		}
		return nil
	})
	current := observer.getView().GetState()
	c.logger.Info("decisions continued", "evicted", len(current.Evictions), "down", current.CountDownMembers(),
		"elapsed", current.Time.Sub(startTime))
	cancel()
	faults.Wait()
}

func injectLastingSlowDisk(ctx context.Context, s *server) {
	s.SetSyncLatency(simhost.Latency{Min: 400 * time.Millisecond, Max: 600 * time.Millisecond})
	<-ctx.Done()
	s.SetSyncLatency(s.cluster.SyncLatency)
}

// injectStarvation models a machine that lacks CPU time: its process runs for short periods between pauses.
func injectStarvation(ctx context.Context, s *server) {
	maxPause := drawElement(time.Second, 2*time.Second, 5*time.Second)
	for host.Sleep(ctx, drawDuration(50*time.Millisecond, 200*time.Millisecond)) == nil {
		s.pauseProcess(func() { time.Sleep(drawDuration(maxPause/2, maxPause)) })
	}
}
