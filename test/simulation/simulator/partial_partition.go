//go:build simulation

package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

// From catchUpTimeout after the start of a partial partition, the decision lag must be at most maxCurrentLag. That
// allows for a report interval and two frontier steps of a large cluster.
const (
	catchUpTimeout = 30 * time.Second
	maxCurrentLag  = 18 * time.Second
)

// injectLongPartialPartition cuts one server, usually a leader, off from some of the others for maxFaultDuration.
func (c *cluster) injectLongPartialPartition() {
	<-c.requestStarts
	time.Sleep(rand.N(5 * time.Second))
	state := c.servers[0].getView().GetState()
	id := drawElement(state.MetadataGroup.Leader, drawElement(state.Shards...).Leader, drawElement(c.servers...).id)
	target := c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.id == id })]
	c.runFault("long partial partition", target, func(s *server) {
		s.runDuringPartition(drawElement(0.2, 0.5, 0.5, 0.8), func() { c.checkDecisionsContinue(s) })
	})
}

// checkDecisionsContinue fails the run if, within maxFaultDuration, a server other than failed sees the cluster
// refuse spans or stay behind.
func (c *cluster) checkDecisionsContinue(failed *server) {
	var highestLag time.Duration
	for startTime := time.Now(); time.Since(startTime) < maxFaultDuration; time.Sleep(invariantCheckInterval) {
		for _, s := range c.servers {
			if s == failed {
				continue
			}
			state := s.getView().GetState()
			lag := s.getView().GetTime().Sub(state.CompleteCursor) - state.Settings.Window
			if state.Refusal != "" || time.Since(startTime) > catchUpTimeout && lag > maxCurrentLag {
				failRun("availability: %s sees a decision lag of %s and the refusal %q", s.id, lag, state.Refusal)
			}
			highestLag = max(highestLag, lag)
		}
	}
	c.logger.Info("decisions continued", "highest_lag", highestLag.Seconds())
}
