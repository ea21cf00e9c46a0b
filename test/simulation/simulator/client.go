//go:build simulation

package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/simhost"
)

const (
	// maxHealthyLatency bounds a request to a working node while one other machine has failed.
	maxHealthyLatency = time.Second
	// damageRecoveryTime allows a node to restore the Raft replicas of a quarantined store.
	damageRecoveryTime = 5 * time.Second
	// One in durabilitySampleInterval prompt acknowledgements is checked against the disks, and every slow one.
	durabilitySampleInterval = 16
)

// dialServer fails at once for the API of a server that cannot answer, so that the verifier keeps
// reading from the others during faults.
func (c *cluster) dialServer(ctx context.Context, address string) (net.Conn, error) {
	if slices.ContainsFunc(c.servers, func(s *server) bool { return s.addresses.API == address && !s.isScheduled() }) {
		return nil, syscall.EHOSTUNREACH
	}
	return c.clientNetwork.Dial(ctx, address)
}

// wrapSender sends no request to a server that cannot read it. Its outcome would be unknown, which
// widens the verifier's expected ranges without exercising the server.
func (c *cluster) wrapSender(sender loadgen.Sender) loadgen.Sender {
	return loadgen.SenderFunc(func(ctx context.Context, connection int, body []byte) loadgen.Response {
		target, startTime := c.servers[connection%c.NodeCount], time.Now()
		if !target.isScheduled() || target.hasFault && c.AvoidsFaults {
			return loadgen.Response{Outcome: loadgen.OutcomeNotSent, Err: syscall.EHOSTUNREACH}
		}
		c.announceRequest()
		response := sender.Send(ctx, connection, body)
		c.checkAttempt(target, body, response, time.Since(startTime))
		return response
	})
}

// announceRequest ends one waitForRequestInFlight.
func (c *cluster) announceRequest() {
	select {
	case c.requestStarts <- struct{}{}:
	default:
	}
}

// waitForRequestInFlight returns at a random moment of the next request's commit, or after one second.
func (c *cluster) waitForRequestInFlight() {
	select {
	case <-c.requestStarts:
		time.Sleep(rand.N(2 * (c.NetworkLatency.Max + c.SyncLatency.Max)))
	case <-time.After(time.Second):
	}
}

func (s *server) isScheduled() bool { return s.process != nil && !s.process.isPaused }

// checkAttempt records a client's result, and checks its availability and durability.
func (c *cluster) checkAttempt(target *server, body []byte, response loadgen.Response, latency time.Duration) {
	startTime := time.Now().Add(-latency)
	c.logger.Debug("attempt",
		"target", target.id, "arrival", response.ArrivalMs, "latency", latency, "error", response.Err)
	isPrompt := response.Outcome == loadgen.OutcomeAcknowledged && latency <= maxHealthyLatency
	if !isPrompt && target.isHealthySince(startTime) && !c.hasSeveralFaults(startTime) &&
		!target.isRestartingForRepair(startTime) {
		failRun("availability: a request to the working node %s took %s: %v", target.id, latency, response.Err)
	}
	if response.Outcome == loadgen.OutcomeAcknowledged {
		c.checkDurability(string(target.id), body, response, latency)
	}
}

// checkDurability takes an acknowledgement that sender has just returned.
func (c *cluster) checkDurability(sender string, body []byte, response loadgen.Response, latency time.Duration) {
	startTime, isPrompt := time.Now().Add(-latency), latency <= maxHealthyLatency
	if isPrompt && rand.N(durabilitySampleInterval) != 0 || !isPrompt && c.isReleased(model.Time(response.ArrivalMs)) {
		return
	}
	if response.RejectedSpans > 0 {
		body = removeFlood(body)
	}
	copyCount, spans := 0, newRequestContent(body)
	for _, s := range c.servers {
		if s.lastDataLoss.After(startTime) || s.hasSyncedCopy(body, spans) {
			copyCount++
		}
	}
	if copyCount < 2 {
		failRun("durability: %s acknowledged a request that is synced on %d machines", sender, copyCount)
	}
}

// isReleased reports whether a request that arrived at arrival has been decided and is no longer needed.
func (c *cluster) isReleased(arrival model.Time) bool {
	return slices.ContainsFunc(c.servers, func(s *server) bool {
		view := s.getView()
		return view != nil && view.GetState().Cursor.Sub(arrival) > c.Settings.Window+c.Settings.Lookback
	})
}

// hasSeveralFaults counts flipped bits as a fault until their files are deleted, since any read can find them.
func (c *cluster) hasSeveralFaults(since time.Time) bool {
	return c.ConcurrentFaultCount != 1 || slices.ContainsFunc(c.servers, func(damaged *server) bool {
		return damaged.lastDamageTime.Add(damageRecoveryTime).After(since) &&
			slices.ContainsFunc(c.servers, func(s *server) bool { return s != damaged && !s.isHealthySince(since) })
	})
}

// isHealthySince allows a client requestTimeout to notice that a connection from before a fault is broken.
func (s *server) isHealthySince(moment time.Time) bool {
	return !s.hasFault && s.lastFaultEnd.Add(2*requestTimeout).Before(moment)
}

// isRestartingForRepair reports whether s is stopping because it has found damage in its Raft store, or was restarted
// for that reason shortly before moment. handleExit fails the run if there was no damage.
func (s *server) isRestartingForRepair(moment time.Time) bool {
	return s.isDamaged && (s.lastRepairStart.Add(2*requestTimeout).After(moment) ||
		slices.ContainsFunc(s.ListFiles(), func(file simhost.File) bool {
			return file.Path == dataDirectory+"/raft/pebble/CORRUPT"
		}))
}

// hasSyncedCopy looks for body as sent, and for its request as a node or an agent encodes it.
func (s *server) hasSyncedCopy(body []byte, spans requestContent) bool {
	synced := s.CloneSyncedFiles()
	return slices.ContainsFunc(s.listStreamFiles(), func(file simhost.File) bool {
		content, _ := host.ReadFile(synced, file.Path) // A file whose directory entry is unsynced is absent.
		isDamaged := slices.Contains(s.damagedPaths, file.Path)
		log := cutLog(file.Path, content, isDamaged)
		return bytes.Contains(log, body) || spans.isInColumns(log, isDamaged) || isCompressedByAgent(log, body)
	})
}
