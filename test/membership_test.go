//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

// uniqueFlowSender sends traces that each have their own flow, so that every one must be stored.
type uniqueFlowSender struct {
	traceIDs []model.TraceID
	arrivals []time.Time
}

func (s *uniqueFlowSender) sendToEach(nodes ...*harness.Node) {
	for _, node := range nodes {
		number := len(s.traceIDs) + 1
		span := harness.Span{Trace: harness.NewTraceID(number), Name: fmt.Sprint("operation ", number)}
		s.traceIDs, s.arrivals = append(s.traceIDs, span.Trace), append(s.arrivals, node.SendSpans(span))
	}
}

func (s *uniqueFlowSender) listStoredTraceIDs(cluster *harness.Cluster) (stored []model.TraceID) {
	for _, record := range cluster.ReadSealedRecords(s.arrivals[0], s.arrivals[len(s.arrivals)-1]) {
		stored = append(stored, record.TraceID)
	}
	return stored
}

func waitUntilStopped(t *testing.T, node *harness.Node) {
	harness.WaitUntil(t, func(context.Context) error {
		if node.IsRunning() {
			return errors.New("the removed node is running")
		}
		return nil
	})
}

func TestReplacingEveryNodeKeepsEveryFlow(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	var sender uniqueFlowSender
	for index, founder := range cluster.Nodes {
		sender.sendToEach(cluster.Nodes[index:]...)
		replacement := cluster.AddNode()
		harness.RunCommand(t, "node", "drain", "--api", replacement.API, string(founder.ID))
		sender.sendToEach(founder, replacement)
		harness.RunCommand(t, "node", "remove", "--api", replacement.API, string(founder.ID))
		waitUntilStopped(t, founder)
	}
	require.ElementsMatch(t, sender.traceIDs, sender.listStoredTraceIDs(cluster))
	require.EqualValues(t, len(sender.traceIDs), cluster.GetStats().SpansAccepted)
}

func TestSurvivorContinuesAfterMajorityIsDeclaredLost(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	lost, survivor := cluster.Nodes[:2], cluster.Nodes[2]
	var sender uniqueFlowSender
	sender.sendToEach(cluster.Nodes...)
	cluster.WaitUntilSealed(sender.arrivals[2])
	sender.sendToEach(survivor)
	lost[0].Kill()
	lost[1].Kill()
	harness.RunCommand(t, "node", "declare-lost", "--api", survivor.API, string(lost[0].ID), string(lost[1].ID))
	require.ElementsMatch(t, sender.traceIDs, sender.listStoredTraceIDs(cluster))

	for _, node := range lost {
		node.Start()
	}
	for _, node := range lost {
		waitUntilStopped(t, node)
		node.WipeDisk()
		node.Restart()
	}
	survivor.WaitUntilReady()
	sender.sendToEach(cluster.Nodes...)
	require.ElementsMatch(t, sender.traceIDs, sender.listStoredTraceIDs(cluster))
}
