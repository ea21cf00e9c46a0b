//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// waitForMember waits until the status of node satisfies isExpected.
func waitForMember(t *testing.T, cluster *harness.Cluster, node *harness.Node, isExpected func(api.Node) bool) {
	t.Helper()
	harness.WaitUntil(t, func(ctx context.Context) error {
		status, err := cluster.GetLiveNode().Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		isMatch := func(member api.Node) bool { return member.ID == node.ID && isExpected(member) }
		if status.Health == api.HealthUnavailable || !slices.ContainsFunc(status.Nodes, isMatch) {
			return fmt.Errorf("%s is not in the expected state: %+v", node.ID, status)
		}
		return nil
	})
}

// waitForRecovery waits until every node accepts spans and the cluster tolerates the next failure.
func waitForRecovery(t *testing.T, cluster *harness.Cluster, load *harness.Load) {
	t.Helper()
	cluster.WaitUntilSealed(load.WaitForAcknowledgements(cluster.Nodes...))
	waitForStatusText(t, cluster, "^OK")
}

// restartAllNodes kills every node before it starts any. It returns a time at which none was running.
func restartAllNodes(cluster *harness.Cluster) time.Time {
	for _, node := range cluster.Nodes {
		node.Pause() // Kill waits for the exit, during which the other nodes would make progress.
	}
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	outageTime := time.Now()
	for _, node := range cluster.Nodes {
		node.Start()
	}
	for _, node := range cluster.Nodes {
		node.WaitUntilReady()
	}
	return outageTime
}

func TestBucketsAreSealedWhileAnyOneNodeIsDown(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*harness.Node) }{
		"SIGKILL": {(*harness.Node).Kill, (*harness.Node).Start},
		"SIGSTOP": {(*harness.Node).Pause, (*harness.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{})
			load := cluster.StartLoad()
			for index, node := range cluster.Nodes {
				fault.begin(node)
				otherNodes := slices.Concat(cluster.Nodes[:index], cluster.Nodes[index+1:])
				cluster.WaitUntilSealed(load.WaitForAcknowledgements(otherNodes...))
				fault.end(node)
				waitForRecovery(t, cluster, load)
			}
			load.VerifyHistory()
		})
	}
}

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	load := cluster.StartLoad()
	for _, node := range slices.Concat(cluster.Nodes, cluster.Nodes) {
		node.Stop()
		node.Start()
		load.WaitForAcknowledgements(node)
	}
	load.VerifyHistory()
}

func TestKillingAllNodesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	load := cluster.StartLoad(harness.WithoutDeadline)
	waitForRecovery(t, cluster, load)
	for range 3 {
		restartAllNodes(cluster)
		load.WaitForAcknowledgements(cluster.Nodes...)
	}
	load.VerifyHistory()
}

func TestKillBetweenClaimAndStore(t *testing.T) {
	t.Parallel()
	const tracesPerAttempt = 3000
	cluster := harness.Start(t, harness.Options{})
	traceCount := 0
	// Every attempt must keep all its flows. It is repeated only if the kill came after the last store.
	harness.WaitUntil(t, func(ctx context.Context) error {
		spans := make([]harness.Span, tracesPerAttempt)
		for index := range spans {
			traceCount++
			spans[index] = harness.Span{Trace: harness.NewTraceID(traceCount), Name: fmt.Sprint("operation ", traceCount)}
		}
		arrival := cluster.Nodes[0].SendSpans(spans...)
		cluster.WaitUntilTime(arrival.Add(cluster.Window))
		for cluster.GetStats().TracesDecided < uint64(traceCount) {
			require.NoError(t, ctx.Err())
		}
		outageTime := restartAllNodes(cluster)

		records := cluster.ReadSealedRecords(arrival, arrival)
		require.Len(t, records, tracesPerAttempt)
		slices.SortFunc(records, func(a, b *api.Record) int { return slices.Compare(a.TraceID[:], b.TraceID[:]) })
		for index, record := range records {
			require.Equal(t, spans[index].Trace, record.TraceID)
			require.EqualValues(t, 1, record.OccurrenceCount)
			require.Contains(t, string(record.Traces), fmt.Sprintf("%q", spans[index].Name))
		}
		if !slices.ContainsFunc(records, func(record *api.Record) bool { return record.StoredAt.After(outageTime) }) {
			return errors.New("every claim was stored before the kill")
		}
		return nil
	})
}

func TestPausedLeaderResumesAfterItWasReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 4})
	load := cluster.StartLoad()
	waitForRecovery(t, cluster, load)
	founder := cluster.Nodes[0] // The first founder is the initial metadata leader.
	founder.Pause()
	waitForMember(t, cluster, founder, func(member api.Node) bool {
		return member.State == api.NodeDown && member.PartitionCount == 0 && member.ReplicaCount == 0
	})
	founder.Resume()
	waitForMember(t, cluster, founder, func(member api.Node) bool { return member.PartitionCount > 0 })
	waitForRecovery(t, cluster, load)
	load.VerifyHistory()
}

func TestJoiningAndDrainingUnderLoadRefuseNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	founders := cluster.Nodes
	load := cluster.StartLoad()
	added := cluster.AddNode()
	waitForMember(t, cluster, added, func(member api.Node) bool {
		return member.PartitionCount > 0 && member.ReplicaCount > 0
	})
	harness.RunCommand(t, "node", "drain", "--api", added.API, string(founders[0].ID))
	load.WaitForAcknowledgements(founders...)
	require.Empty(t, load.GetEndpointSummary(founders[0]).LastError)

	harness.RunCommand(t, "node", "remove", "--api", added.API, string(founders[0].ID))
	waitUntilStopped(t, founders[0])
	founders[0].WipeDisk()
	load.WaitForAcknowledgements(founders[1:]...)
	for _, node := range founders[1:] {
		require.Empty(t, load.GetEndpointSummary(node).LastError)
	}
	load.VerifyHistory()
}

func TestSpansAcceptedSurvivesCrashes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	var arrival time.Time
	for index, node := range cluster.Nodes {
		arrival = node.SendSpans(harness.Span{Trace: harness.NewTraceID(index + 1), Name: "request"})
		node.Kill()
		node.Start()
		node.WaitUntilReady()
	}
	cluster.WaitUntilSealed(arrival)
	require.GreaterOrEqual(t, cluster.GetStats().SpansAccepted, uint64(len(cluster.Nodes)))
	var spanCount uint64
	for _, bucket := range getAPI[api.BucketList](t, cluster.Nodes[0], "/api/v1/buckets").Buckets {
		spanCount += bucket.SpanCount
	}
	require.EqualValues(t, len(cluster.Nodes), spanCount, "unlike spans_accepted, span_count is exact")
}
