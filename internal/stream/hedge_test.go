package stream_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
	"flowdedup/internal/testkit/simhost"
)

func (n *testNode) delaySyncs(delay time.Duration) {
	n.SetSyncLatency(simhost.Latency{Min: delay, Max: delay})
}

func (c *testCluster) requireNoSeal() {
	for id, stream := range c.metadata.GetState().Streams {
		require.False(c.t, stream.IsSealed, "stream %d", id)
	}
}

func TestHedgedBlocksCountOnceAndSealNoStream(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The shorter delay ends a cancellation within its epoch, and the longer one after it.
		for _, delay := range []time.Duration{150 * time.Millisecond, 900 * time.Millisecond} {
			for _, slowNode := range []*testNode{c.follower, c.standby, c.follower} {
				slowNode.delaySyncs(delay)
				require.NoError(t, c.appendRequest())
				require.False(t, c.writer.service.GetStatus().HasStandby, "the block was not hedged")
				time.Sleep(3 * delay)
				slowNode.delaySyncs(0)
				require.True(t, c.writer.service.GetStatus().HasStandby)
			}
			time.Sleep(settleTime)
		}
		c.requireAcknowledgedRequests(c.standby)
		locations, _ := c.readLocations(c.standby)

		for _, node := range []*testNode{c.writer, c.follower, c.standby} {
			node.damageFiles(t, ".index", 0)
		}
		derivedLocations, _ := c.readLocations(c.standby)
		require.ElementsMatch(t, locations, derivedLocations)
		c.requireAcknowledgedRequests(c.standby)
		c.requireNoSeal()
	})
}

func TestStreamThatLostAHedgeTakesOverFromTheWinner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.follower.delaySyncs(200 * time.Millisecond)
		require.NoError(t, c.appendRequest())
		c.follower.delaySyncs(0)
		crashNodes(c.standby)
		require.NoError(t, c.appendRequest())
		c.appendRequests()
		require.Len(t, c.metadata.GetState().Streams, 6, "the writer needed a new stream")
		c.requireAcknowledgedRequests(c.follower)
	})
}

func TestSlowWriterKeepsItsStreams(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The standby gets nothing while the writer syncs a directory, a block and an index.
		c.writer.delaySyncs(1500 * time.Millisecond)
		require.NoError(t, c.appendRequest())
		time.Sleep(settleTime)
		c.requireAcknowledgedRequests(c.standby)
		c.requireNoSeal()
	})
}

// startConsecutiveCommits commits a request of trace 1, and returns while the next block, which has a request of
// secondID with the same arrival, waits for a slow follower.
func (c *testCluster) startConsecutiveCommits(secondID model.TraceID) stream.Commit {
	c.writer.delaySyncs(5 * time.Millisecond)
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	var commits []stream.Commit
	for _, id := range []model.TraceID{{1}, secondID} {
		var batch summary.Batch
		request := encodeRequest(c.t, id)
		_, err := new(otlp.Scanner).Scan(request, c.writer.service.GetRules(), &batch)
		require.NoError(c.t, err)
		commit, _, err := c.writer.service.StartAppend(otlp.Payload{Data: request}, &batch)
		require.NoError(c.t, err)
		commits = append(commits, commit)
		synctest.Wait()
	}
	time.Sleep(4 * time.Millisecond)
	c.follower.delaySyncs(300 * time.Millisecond)
	require.NoError(c.t, commits[0].WaitForCommit(c.t.Context()))
	require.True(c.t, c.writer.service.GetStatus().HasStandby, "the first block was hedged")
	return commits[1]
}

func (c *testCluster) setFormatVersion(version model.FormatVersion) {
	c.metadata.updateState(func(state *state.State) { state.FormatVersion = version })
}

func TestEqualRequestsOfOneArrivalAreCommittedOnOneStreamAtFormatVersion5(t *testing.T) {
	for secondID, isHedgeExpected := range map[model.TraceID]bool{{1}: false, {2}: true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.setFormatVersion(model.FormatVersion5)
			err := c.startConsecutiveCommits(secondID).WaitForCommit(t.Context())
			require.NoError(t, err)
			require.Equal(t, isHedgeExpected, !c.writer.service.GetStatus().HasStandby)
		})
	}
}

func TestEqualRequestOfOneArrivalFailsWithItsStreamAtFormatVersion5(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.setFormatVersion(model.FormatVersion5)
		commit := c.startConsecutiveCommits(model.TraceID{1})
		crashNodes(c.follower)
		startTime := time.Now()
		err := commit.WaitForCommit(t.Context())
		require.Less(t, time.Since(startTime), time.Second)
		require.ErrorContains(t, err, "equal spans")
		require.NoError(t, c.appendRequest())
	})
}

func TestEqualRequestOfOneArrivalSurvivesItsFollower(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		commit := c.startConsecutiveCommits(model.TraceID{1})
		crashNodes(c.follower)
		err := commit.WaitForCommit(t.Context())
		require.NoError(t, err)
	})
}

func TestOrdinalsOfAnEpochContinueAcrossStreamsAndTheFormatChange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1050 * time.Millisecond)))
		c.setFormatVersion(model.FormatVersion5)
		require.NoError(t, c.appendRequest())
		c.setFormatVersion(model.FormatVersion6)
		require.NoError(t, c.appendRequest())
		c.follower.delaySyncs(200 * time.Millisecond)
		require.NoError(t, c.appendRequest())
		require.NoError(t, c.appendRequest())
		c.follower.delaySyncs(0)
		time.Sleep(settleTime)
		for range 2 {
			locations, _ := c.readLocations(c.standby)
			streams := map[model.StreamID]bool{}
			for _, location := range locations {
				require.EqualValues(t, location.ID[0]-1, location.Positions[0].Ordinal)
				streams[location.Positions[0].Stream] = true
			}
			require.Len(t, streams, 2)
			c.requireAcknowledgedRequests(c.standby)
			for _, node := range []*testNode{c.writer, c.follower, c.standby} {
				node.damageFiles(t, ".index", 0) // The second pass reads derived indexes.
			}
		}
	})
}

// countCommits appends requests for duration, and returns the number that each follower has committed.
func (c *testCluster) countCommits(duration time.Duration) map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		counts[c.appendAndFindStream().Follower.Node]++
	}
	return counts
}

func TestWriterLeavesAFollowerThatIsSlowerThanItsStandby(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		follower, standby := c.follower.process.Node, c.standby.process.Node
		c.follower.delaySyncs(25 * time.Millisecond) // That is too little for a hedge.
		require.Equal(t, 2, c.countCommits(15 * time.Second)[follower], "one block in 10 s tests the follower")

		c.standby.delaySyncs(25 * time.Millisecond)
		time.Sleep(settleTime)
		require.Len(t, c.countCommits(time.Second), 2)
		require.Len(t, c.countCommits(8*time.Second), 1, "the writer alternates between equally slow followers")

		c.follower.delaySyncs(0)
		time.Sleep(settleTime)
		require.Zero(t, c.countCommits(5 * time.Second)[standby])
		c.requireAcknowledgedRequests(c.standby)
		c.requireNoSeal()
	})
}

func TestWriterKeepsASlowFollowerIfItsStandbyIsColocated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		separated := c.addZone(1)[0]
		separated.delaySyncs(25 * time.Millisecond)
		counts := c.countCommits(5 * time.Second)
		require.Len(t, counts, 1)
		require.Contains(t, counts, separated.process.Node)
	})
}
