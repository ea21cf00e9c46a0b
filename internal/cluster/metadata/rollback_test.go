package metadata

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"
)

const laterRetention = 1000 * time.Hour

// quorumRollback describes the loss of both copies of the writes that the third voter has missed.
type quorumRollback struct {
	// isEmptied is false if the first copy is rolled back like the second.
	isEmptied, isThirdRestarted, areOthersRestarted bool
	// changesRetention adds a write that the cluster record has.
	changesRetention bool
}

// loseQuorumWrites opens a stream while the third voter is cut off, and restarts the first two without it. It returns
// their last state.
func (c *testCluster) loseQuorumWrites(rollback quorumRollback) (last *state.State) {
	third, restoreDisks := c.nodes[2], backUpNodes(c.nodes[:2]...)
	c.world.Isolate(third.server)
	time.Sleep(10 * time.Second)
	if rollback.changesRetention {
		require.NoError(c, c.nodes[0].Admin.SetLimits(c.newContext(), model.Limits{Retention: laterRetention}))
	}
	c.openStream(c.nodes[0], c.nodes[1])
	time.Sleep(2 * time.Second)
	last, restarted := c.nodes[0].GetState(), slices.Clone(c.nodes[:2])
	if rollback.isThirdRestarted {
		restarted = append(restarted, third)
	}
	if rollback.areOthersRestarted {
		restarted = append(restarted, c.nodes[state.GroupSize:]...)
	}
	c.crashNodes(restarted...)
	if restoreDisks(); rollback.isEmptied {
		c.nodes[0].wipeDisk()
	}
	c.world.Heal()
	c.startNodes(restarted...)
	c.requireProgress(c.nodes...)
	return last
}

func TestOtherMembersKeepTheWritesOfARolledBackQuorum(t *testing.T) {
	t.Parallel()
	for bits := range 16 {
		rollback := quorumRollback{bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0}
		t.Run(fmt.Sprintf("%+v", rollback), func(t *testing.T) {
			t.Parallel()
			runLostMetadataTest(t, func(c *testCluster, _ []*testNode, _ []model.NodeID) {
				last := c.loseQuorumWrites(rollback)
				for _, node := range c.nodes {
					current := node.GetState()
					require.Equal(c, last.Limits, current.Limits)
					require.Contains(c, current.Streams, last.LastStreamID)
					require.Equal(c, rollback.areOthersRestarted, len(current.Losses) > 0)
				}
			})
		})
	}
}

func TestRollbackIsMarkedIfTheNewerCopiesAreUnreadable(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, _ []model.NodeID) {
		restoreDisks := backUpNodes(c.nodes[:state.GroupSize]...)
		require.NoError(c, survivors[0].Admin.SetLimits(c.newContext(), model.Limits{Retention: laterRetention}))
		time.Sleep(10 * time.Second)
		last := c.nodes[0].GetState()
		for _, node := range survivors {
			node.stop()
			require.NoError(c, host.WriteFile(node.config.Host.Disk, node.config.GetStateCopyPath(), []byte("damaged")))
		}
		c.crashNodes(c.nodes...)
		restoreDisks()
		c.startNodes(c.nodes...)
		requireMarkedLoss(c, last)
	})
}

func TestRollbackIsMarkedIfTheNodesWithCopiesFailDuringTheRecovery(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, _ []model.NodeID) {
		voters := c.nodes[:state.GroupSize]
		restoreDisks := backUpNodes(voters...)
		time.Sleep(10 * time.Second)
		last := c.nodes[0].GetState()
		c.crashNodes(c.nodes...)
		restoreDisks()
		// Without the first voter, the others hear of the copies but elect no leader.
		c.world.Isolate(voters[0].server)
		startWithoutWaiting(c.nodes...)
		time.Sleep(5 * time.Second)
		c.crashNodes(survivors...)
		c.world.Heal()
		c.requireProgress(voters...)
		requireMarkedLoss(c, last)
	})
}

func requireMarkedLoss(c *testCluster, last *state.State) {
	losses := c.nodes[0].GetState().Losses
	require.True(c, slices.ContainsFunc(losses, model.TimeRange{From: last.Cursor, To: last.Time}.Overlaps), losses)
}

// The disks are those of a power loss before the write, after which one was replaced.
func TestWriteIsKeptOrMarkedIfNoSurvivingDiskKnowsOfIt(t *testing.T) {
	t.Parallel()
	var failure error
	runClusterTest(t, state.GroupSize, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		c.loseQuorumWrites(quorumRollback{isEmptied: true, isThirdRestarted: true, changesRetention: true})
		if current := c.nodes[0].GetState(); current.Limits.Retention != laterRetention && len(current.Losses) == 0 {
			failure = errors.New("a confirmed retention is undone without a mark")
		}
	})
	knownissues.ExpectFailure(t, failure)
}
