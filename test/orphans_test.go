//go:build long

package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

// runOrphanTest calls test with three nodes, which may exit. They keep their logs for about a minute.
func runOrphanTest(t *testing.T, test func(*testing.T, *simcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 8 * time.Second, Bucket: 20 * time.Second, Lookback: 40 * time.Second, PartitionCount: 8, ShardCount: 2,
		})
		c.Exits = make(chan error, 16)
		c.StartNodes()
		c.WaitUntilReady()
		c.WaitUntilSealed(c.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "shared"}))
		test(t, c)
	})
}

func sendOrphanedSpans(c *simcluster.Cluster) time.Time {
	return c.SendSpansTo(0,
		harness.Span{Trace: harness.NewTraceID(2), Name: "orphaned"},
		harness.Span{Trace: harness.NewTraceID(3), Name: "orphaned"})
}

func checkLossIsMarked(t *testing.T, c *simcluster.Cluster, arrival time.Time) error {
	buckets, err := c.Client.ListBuckets(t.Context())
	require.NoError(t, err)
	if !slices.ContainsFunc(buckets, func(bucket api.Bucket) bool {
		return bucket.MayHaveLostSpans && !bucket.Start.After(arrival) && bucket.End.After(arrival)
	}) {
		return fmt.Errorf("the bucket of %s is not marked", arrival)
	}
	return nil
}

// requireSurvivingHistory checks that the bucket of arrival is marked and no trace is counted twice. It returns an
// error if the cluster lacks the traces of sendOrphanedSpans.
func requireSurvivingHistory(t *testing.T, c *simcluster.Cluster, arrival time.Time) error {
	traceCounts := map[string]int{}
	for _, bucket := range c.WaitUntilSealed(time.Now()) {
		for record, err := range c.Client.ListRepresentatives(t.Context(), bucket.Start, nil) {
			require.NoError(t, err)
			require.Equal(t, record.RootName == "orphaned", record.MayBePartial)
			traceCounts[record.RootName] += int(record.OccurrenceCount)
		}
	}
	require.Equal(t, 1, traceCounts["shared"])
	require.NoError(t, checkLossIsMarked(t, c, arrival), "trace counts: %v", traceCounts)
	if traceCounts["orphaned"] != 2 {
		return fmt.Errorf("%d of 2 acknowledged traces are counted", traceCounts["orphaned"])
	}
	return nil
}

// requireKeptRecords restores the stopped nodes at the first count indexes as a separate cluster, and checks that it
// has the traces of sendOrphanedSpans.
func requireKeptRecords(t *testing.T, c *simcluster.Cluster, count int) {
	for index := range count {
		c.StopNode(index)
		c.RestoreDirectory(index, "inspection")
	}
	for index := range count {
		c.RestartNode(index)
	}
	c.Client = c.NewClient(0)
	time.Sleep(10 * time.Second)
	if count == 2 {
		require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DeclareNodesLost, "c"))
	}
	time.Sleep(time.Minute)
	traceCount := 0
	for _, bucket := range c.WaitUntilSealed(time.Now()) {
		if record := c.ReadRecords(bucket)["orphaned"]; record != nil {
			traceCount += int(record.OccurrenceCount)
		}
	}
	require.Equal(t, 2, traceCount)
}

// requireDivergenceExits waits until count nodes have exited because they have records that the cluster lacks.
func requireDivergenceExits(t *testing.T, c *simcluster.Cluster, count int) {
	for range count {
		err := <-c.Exits
		require.ErrorIs(t, err, state.ErrRemoved)
		require.ErrorContains(t, err, "flowdedup restore")
	}
}

// declareMajorityLost leaves nodes a and b running, and node c as the only member.
func declareMajorityLost(t *testing.T, c *simcluster.Cluster) {
	cutOffNode(c, 2)
	time.Sleep(10 * time.Second)
	c.Client = c.NewClient(2)
	require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DeclareNodesLost, "a", "b"))
}

// replaceLostMajority adds two nodes that reach only node c.
func replaceLostMajority(c *simcluster.Cluster) {
	for _, name := range []string{"d", "e"} {
		partitionMachines(c, c.Machines[:2], []*simhost.Machine{c.World.GetMachine(name)})
		c.AddNode(name)
	}
	time.Sleep(15 * time.Second)
}

func partitionMachines(c *simcluster.Cluster, side, otherSide []*simhost.Machine) {
	for _, machine := range side {
		for _, other := range otherSide {
			c.World.Partition(machine, other)
		}
	}
}

func TestNodesDeclaredLostWhileCutOffResendTheirSpans(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		declareMajorityLost(t, c)
		replaceLostMajority(c)
		arrival := sendOrphanedSpans(c)
		c.World.Heal()
		for range 2 {
			require.ErrorIs(t, <-c.Exits, state.ErrRemoved)
		}
		require.NoError(t, requireSurvivingHistory(t, c, arrival))
	})
}

func TestLostNodeKeepsItsSpansUntilTheClusterAcceptsThem(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		declareMajorityLost(t, c)
		arrival := sendOrphanedSpans(c)
		c.World.Heal()
		require.ErrorContains(t, errors.Join(<-c.Exits, <-c.Exits), "keep its data directory")
		replaceLostMajority(c)
		c.RestartNode(0)
		require.ErrorIs(t, <-c.Exits, state.ErrRemoved)
		require.NoError(t, requireSurvivingHistory(t, c, arrival))
	})
}

func TestLostNodesKeepTheRecordsOfSpansOlderThanTheirLogs(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		declareMajorityLost(t, c)
		arrival := sendOrphanedSpans(c)
		replaceLostMajority(c)
		time.Sleep(90 * time.Second)
		c.World.Heal()
		requireDivergenceExits(t, c, 2)
		require.NoError(t, checkLossIsMarked(t, c, arrival))
		requireKeptRecords(t, c, 2)
	})
}

func TestLostNodesThatRestartHaveTheirSpansMarked(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		declareMajorityLost(t, c)
		replaceLostMajority(c)
		time.Sleep(time.Minute) // declare-lost has marked the earlier buckets.
		arrival := sendOrphanedSpans(c)
		c.StopNode(0)
		c.StopNode(1)
		c.World.Heal()
		for index := range 2 {
			c.RestartNode(index)
			require.ErrorIs(t, <-c.Exits, state.ErrRemoved)
		}
		require.NoError(t, requireSurvivingHistory(t, c, arrival))
	})
}

// rollBackCutOffFounders moves the cluster to three other nodes, and runs the founders from backups without them.
func rollBackCutOffFounders(t *testing.T, c *simcluster.Cluster) {
	restartCutOffFounders(t, c, (*simhost.Machine).RestoreSnapshot)
	c.WaitUntilReady()
}

func restartCutOffFounders(t *testing.T, c *simcluster.Cluster, resetDisk func(*simhost.Machine, simhost.Snapshot)) {
	founders := c.Machines
	var backups []simhost.Snapshot
	for _, founder := range founders {
		backups = append(backups, founder.TakeSnapshot())
	}
	for _, name := range []string{"d", "e", "f"} {
		c.AddNode(name)
	}
	c.WaitUntilReady()
	c.Client = c.NewClient(3)
	require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DrainNodes, "a", "b", "c"))
	time.Sleep(45 * time.Second)
	for index, founder := range founders {
		c.StopNode(index)
		founder.Crash()
		resetDisk(founder, backups[index])
		c.Hosts[index] = founder.Start()
	}
	partitionMachines(c, founders, c.Machines[3:])
	for index := range founders {
		c.RestartNode(index)
	}
}

// rejoinFounders ends the partition, and restarts the founders once they have exited.
func rejoinFounders(t *testing.T, c *simcluster.Cluster) {
	c.World.Heal()
	for range 3 {
		require.NotContains(t, (<-c.Exits).Error(), "keep its data directory")
	}
	for index := range 3 {
		c.RestartNode(index)
	}
	c.WaitUntilReady()
}

func TestFoundersRolledBackTogetherResendTheirSpans(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		rollBackCutOffFounders(t, c)
		arrival := sendOrphanedSpans(c)
		rejoinFounders(t, c)
		require.NoError(t, requireSurvivingHistory(t, c, arrival))
	})
}

func TestRolledBackFoundersThatRestartResendTheirSpans(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		rollBackCutOffFounders(t, c)
		arrival := sendOrphanedSpans(c)
		for index := range 3 {
			c.StopNode(index)
		}
		c.World.Heal()
		for index := range 3 {
			c.RestartNode(index)
			time.Sleep(15 * time.Second)
		}
		c.WaitUntilReady()
		require.NoError(t, requireSurvivingHistory(t, c, arrival))
	})
}

func TestRolledBackFoundersKeepTheRecordsOfSpansOlderThanTheirLogs(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", isRestarted), func(t *testing.T) {
			runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
				rollBackCutOffFounders(t, c)
				arrival := sendOrphanedSpans(c)
				time.Sleep(150 * time.Second)
				for index := 0; isRestarted && index < 3; index++ {
					c.StopNode(index)
				}
				c.World.Heal()
				if !isRestarted {
					requireDivergenceExits(t, c, 3)
				}
				for _, index := range []int{0, 1, 2, 0, 1, 2} {
					c.RestartNode(index)
					requireDivergenceExits(t, c, 1)
				}
				require.NoError(t, checkLossIsMarked(t, c, arrival))
				requireKeptRecords(t, c, 3)
			})
		})
	}
}

func TestSpansOfRolledBackFoundersReachTheClusterAfterALongPartition(t *testing.T) {
	failure := make(chan error, 1)
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		rollBackCutOffFounders(t, c)
		arrival := sendOrphanedSpans(c)
		time.Sleep(150 * time.Second)
		c.World.Heal()
		requireDivergenceExits(t, c, 3)
		failure <- requireSurvivingHistory(t, c, arrival)
	})
	knownissues.ExpectFailure(t, <-failure)
}

func TestRestoredFoundersAreASeparateClusterThatLosesNoSpans(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		rollBackCutOffFounders(t, c)
		for index := range 3 {
			c.StopNode(index)
			c.RestoreDirectory(index, "restored")
		}
		for index := range 3 {
			c.RestartNode(index)
		}
		c.WaitUntilReady()
		arrival := sendOrphanedSpans(c)
		time.Sleep(150 * time.Second)
		c.World.Heal()
		time.Sleep(time.Minute)
		require.Empty(t, c.Exits)
		require.ErrorContains(t, checkLossIsMarked(t, c, arrival), "is not marked")
		c.Client = c.NewClient(0)
		buckets := c.WaitUntilSealed(arrival)
		require.EqualValues(t, 2, c.ReadRecords(buckets[len(buckets)-1])["orphaned"].OccurrenceCount)
	})
}

func TestRolledBackFoundersWithADamagedHistoryResendTheirSpans(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		rollBackCutOffFounders(t, c)
		arrival := sendOrphanedSpans(c)
		for index := range 3 {
			c.StopNode(index)
			require.NoError(t, host.WriteFile(c.Hosts[index].Disk, "/data/history", []byte("damaged")))
		}
		c.World.Heal()
		for index := range 3 {
			c.RestartNode(index)
			time.Sleep(15 * time.Second)
		}
		c.WaitUntilReady()
		require.NoError(t, requireSurvivingHistory(t, c, arrival))
	})
}

func TestLostNodeResendsTheSpansOfItsPreviousProcess(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		declareMajorityLost(t, c)
		replaceLostMajority(c)
		time.Sleep(30 * time.Second)
		time.Sleep(90 * time.Second)
		arrival := sendOrphanedSpans(c)
		c.StopNode(0)
		c.RestartNode(0)
		time.Sleep(15 * time.Second)
		c.World.Heal()
		require.ErrorIs(t, errors.Join(<-c.Exits, <-c.Exits), state.ErrRemoved)
		c.RestartNode(0) // It must not resend them again.
		require.ErrorIs(t, <-c.Exits, state.ErrRemoved)
		require.NoError(t, requireSurvivingHistory(t, c, arrival))
	})
}

func TestEmptiedFoundersThatAreCutOffAcceptNoSpansAndRejoin(t *testing.T) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		restartCutOffFounders(t, c, func(founder *simhost.Machine, _ simhost.Snapshot) { founder.WipeDisk() })
		time.Sleep(time.Minute)
		for index := range 3 {
			status, err := c.NewClient(index).GetStatus(t.Context())
			require.NoError(t, err)
			require.Contains(t, status.Summary, "belongs to no cluster")
		}
		c.World.Heal()
		c.WaitUntilReady()
		require.Empty(t, c.Exits)
		for _, bucket := range c.WaitUntilSealed(sendOrphanedSpans(c)) {
			require.Len(t, c.ReadRecords(bucket), 1)
		}
	})
}
