package metadata

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

// runLostMetadataTest calls test with a running cluster whose metadata replicas are on the nodes in lost.
func runLostMetadataTest(t *testing.T, test func(c *testCluster, survivors []*testNode, lost []model.NodeID)) {
	runClusterTest(t, 6, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		lost := []model.NodeID{"node0", "node1", "node2"}
		require.Equal(c, lost, c.nodes[0].GetState().MetadataGroup.Voters)
		test(c, c.nodes[3:], lost)
	})
}

// restartSurvivors crashes all nodes, and starts survivors.
func (c *testCluster) restartSurvivors(survivors ...*testNode) {
	c.crashNodes(c.nodes...)
	startWithoutWaiting(survivors...)
	time.Sleep(5 * time.Second)
}

// recoverFromStaleCopy returns the state that survivors recover from a copy that precedes the call of runCommand.
func (c *testCluster) recoverFromStaleCopy(
	survivors []*testNode, lost []model.NodeID, runCommand func() error,
) *state.State {
	stale, err := host.ReadFile(survivors[0].config.Host.Disk, survivors[0].config.GetStateCopyPath())
	require.NoError(c, err)
	require.NoError(c, runCommand())
	time.Sleep(2 * time.Second)
	for _, node := range survivors {
		node.stop()
		require.NoError(c, host.WriteFile(node.config.Host.Disk, node.config.GetStateCopyPath(), stale))
	}
	c.restartSurvivors(survivors...)
	require.NoError(c, survivors[0].Admin.DeclareLost(c.newContext(), lost))
	return survivors[0].GetState()
}

func TestRestartedSurvivorsContinueFromTheirCopyOfTheMetadata(t *testing.T) {
	t.Parallel()
	for emptiedCount := range state.GroupSize + 1 {
		runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
			stream := c.openStream(survivors[0], survivors[1])
			time.Sleep(2 * time.Second)
			last := c.nodes[0].GetState()
			c.restartSurvivors(survivors...)
			if emptiedCount > 0 {
				c.emptyNodes(c.nodes[state.GroupSize-emptiedCount : state.GroupSize]...)
			}
			if emptiedCount < state.GroupSize {
				lost = lost[:state.GroupSize-emptiedCount]
			}
			declaredAt := last.Time.Add(5 * time.Second)
			require.NoError(c, survivors[2].Admin.DeclareLost(c.newContext(), lost))
			c.requireProgress(c.nodes[state.GroupSize-emptiedCount:]...)
			state := survivors[0].GetState()
			require.Contains(c, state.Streams, stream.ID)
			require.Greater(c, state.LastStreamID, last.LastStreamID)
			require.True(c, slices.ContainsFunc(state.Losses, func(loss model.TimeRange) bool {
				return loss.From <= last.Cursor && loss.To > declaredAt
			}), state.Losses)
		})
	}
}

func TestStaleCopyRestoresNoEarlierRetention(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		const retention = 1000 * time.Hour
		state := c.recoverFromStaleCopy(survivors, lost, func() error {
			return survivors[0].Admin.SetLimits(c.newContext(), model.Limits{Retention: retention})
		})
		require.Equal(c, retention, state.Limits.Retention)
	})
}

func TestStaleCopyKeepsALaterDrain(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		state := c.recoverFromStaleCopy(survivors, lost, func() error {
			return survivors[0].Admin.SetDraining(c.newContext(), "node5", true)
		})
		require.True(c, state.Members["node5"].IsDraining)
	})
}

func TestStaleCopyKeepsALaterServiceLimit(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		state := c.recoverFromStaleCopy(survivors, lost, func() error {
			return survivors[0].Admin.SetServiceLimit(c.newContext(),
				control.ServiceLimitChange{Service: "batch", Mode: quota.Fixed})
		})
		require.True(c, state.ServiceLimits["batch"].IsActive())
	})
}

func TestStaleCopyKeepsTheEndOfADrainAndOfAServiceLimit(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		setOverrides := func(isDraining bool, mode quota.Mode) error {
			return errors.Join(survivors[0].Admin.SetDraining(c.newContext(), "node5", isDraining),
				survivors[0].Admin.SetServiceLimit(c.newContext(), control.ServiceLimitChange{Service: "batch", Mode: mode}))
		}
		require.NoError(c, setOverrides(true, quota.Fixed))
		time.Sleep(10 * time.Second)
		state := c.recoverFromStaleCopy(survivors, lost, func() error { return setOverrides(false, quota.Automatic) })
		require.Equal(c, &control.Overrides{}, control.GetOverrides(state))
	})
}

func TestRecoveryWaitsForAMemberThatMayHaveANewerCopy(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		c.crashNodes(survivors[0])
		time.Sleep(time.Minute)
		stream := c.openStream(survivors[1], survivors[2])
		time.Sleep(2 * time.Second)
		c.restartSurvivors(survivors[0])
		require.ErrorContains(c, survivors[0].Admin.DeclareLost(c.newContext(), lost), "node4")
		startWithoutWaiting(survivors[1:]...)
		time.Sleep(5 * time.Second)
		require.NoError(c, survivors[0].Admin.DeclareLost(c.newContext(), lost))
		c.requireProgress(survivors...)
		require.Contains(c, survivors[0].GetState().Streams, stream.ID)
	})
}

func TestRunningMemberTakesPrecedenceOverACopy(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		c.crashNodes(c.nodes[:5]...)
		startWithoutWaiting(survivors[:2]...)
		require.NoError(c, survivors[0].Admin.DeclareLost(c.newContext(), lost))
		c.requireProgress(survivors...)
		require.Empty(c, survivors[0].GetState().Losses)
	})
}

func TestDamagedCopiesAreNotUsed(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		for _, node := range survivors {
			node.stop()
			require.NoError(c, host.WriteFile(node.config.Host.Disk, node.config.GetStateCopyPath(), []byte("damaged")))
		}
		c.restartSurvivors(survivors...)
		require.ErrorContains(c, survivors[0].Admin.DeclareLost(c.newContext(), lost), "no copy of the metadata")
	})
}

// migrateWithoutLastNode crashes the last of six nodes, removes it from c.nodes, and migrates the others.
func (c *testCluster) migrateWithoutLastNode() {
	c.crashNodes(c.nodes[5])
	time.Sleep(time.Minute)
	c.nodes = c.nodes[:5]
	c.stopAtFormatVersion(model.FormatVersion4)
	for _, node := range c.nodes[state.GroupSize:] {
		disk := node.config.Host.Disk
		require.NoError(c, disk.Remove(node.config.GetStateCopyPath())) // Format version 4 has no such file.
		require.NoError(c, host.SyncDirectory(disk, node.config.Directory))
	}
	c.startNodes(c.nodes...)
	time.Sleep(time.Minute)
}

func TestRestartedSurvivorsRecoverDestroyedMetadataAfterAMigration(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		c.migrateWithoutLastNode()
		survivors = survivors[:2]
		c.restartSurvivors(survivors...)
		require.NoError(c, survivors[0].Admin.DeclareLost(c.newContext(), append(lost, "node5")))
	})
}

// backUpNodes returns a function that restores the current disks of nodes, which must then be stopped.
func backUpNodes(nodes ...*testNode) (restoreDisks func()) {
	var backups []simhost.Snapshot
	for _, node := range nodes {
		backups = append(backups, node.server.TakeSnapshot())
	}
	return func() {
		for index, node := range nodes {
			node.server.RestoreSnapshot(backups[index])
		}
	}
}

func TestReplicasWithOldDisksContinueFromANewerCopy(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, _ []model.NodeID) {
		restoreDisks := backUpNodes(c.nodes[:state.GroupSize]...)
		stream := c.openStream(survivors[0], survivors[1])
		time.Sleep(2 * time.Second)
		last := c.nodes[0].GetState()
		c.crashNodes(c.nodes...)
		restoreDisks()
		c.startNodes(c.nodes...)
		state := survivors[0].GetState()
		require.Contains(c, state.Streams, stream.ID)
		require.True(c, slices.ContainsFunc(state.Losses, model.TimeRange{From: last.Cursor, To: last.Time}.Overlaps))
	})
}

func TestStaleReplicaRestoresNoEarlierRetention(t *testing.T) {
	t.Parallel()
	for _, hasCopies := range []bool{true, false} {
		runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
			const retention = 1000 * time.Hour
			c.crashNodes(c.nodes[2])
			require.NoError(c, survivors[0].Admin.SetLimits(c.newContext(), model.Limits{Retention: retention}))
			time.Sleep(7 * time.Second)
			for _, node := range survivors {
				node.stop()
				if !hasCopies {
					require.NoError(c, host.WriteFile(node.config.Host.Disk, node.config.GetStateCopyPath(), []byte("damaged")))
				}
			}
			c.restartSurvivors(c.nodes[2:]...)
			require.NoError(c, survivors[0].Admin.DeclareLost(c.newContext(), lost[:2]))
			require.Equal(c, retention, survivors[0].GetState().Limits.Retention)
		})
	}
}

func TestRestartOrRestoreOfAllNodesUsesNoCopy(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, _ []*testNode, _ []model.NodeID) {
		c.crashNodes(c.nodes...)
		restoreDisks := backUpNodes(c.nodes...)
		for range 2 {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			state := c.nodes[0].GetState()
			require.Empty(c, state.Losses)
			require.Zero(c, bootstrap.CountRecoveries(state.Version))
			c.crashNodes(c.nodes...)
			restoreDisks()
		}
	})
}

func TestReplicasWithOldDisksMarkTheRollbackAfterAMigration(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, _ []model.NodeID) {
		c.migrateWithoutLastNode()
		restoreDisks := backUpNodes(c.nodes[:state.GroupSize]...)
		stream := c.openStream(survivors[0], survivors[1])
		time.Sleep(10 * time.Second)
		c.crashNodes(c.nodes...)
		restoreDisks()
		c.startNodes(c.nodes...)
		state := survivors[0].GetState()
		require.True(c, state.Streams[stream.ID] != nil || len(state.Losses) > 0, "the state lacks the stream and a loss")
	})
}

func TestStaleCopyWithANewerRecordKeepsItsLossRange(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		state := c.recoverFromStaleCopy(survivors, lost, func() error {
			return survivors[0].Admin.SetLimits(c.newContext(), model.Limits{Retention: 1000 * time.Hour})
		})
		require.NotEmpty(c, state.Losses)
	})
}

// changePersonalDataSettings adds an erasure and a keep rule, and enables masking.
func (c *testCluster) changePersonalDataSettings(node *testNode) error {
	return errors.Join(node.Admin.AddErasure(c.newContext(), model.Erasure{TraceIDs: []model.TraceID{{1}}}),
		node.Admin.ChangeKeepRule(c.newContext(), control.KeepRuleChange{ID: 1, Name: "all", Filter: "{}", MaxPerSecond: 1}),
		node.Admin.ChangeMasking(c.newContext(), control.MaskingChange{IsEnabled: new(true)}))
}

func (c *testCluster) requirePersonalDataSettings(recovered *state.State) {
	require.NotZero(c, bootstrap.CountRecoveries(recovered.Version))
	require.Len(c, recovered.Erasures.ListErasures(), 1)
	require.Len(c, recovered.KeepRules.ListRules(), 1)
	require.Equal(c, &model.Masking{IsEnabled: true}, recovered.Masking)
}

func TestStaleCopyKeepsALaterErasureKeepRuleAndMasking(t *testing.T) {
	t.Parallel()
	runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
		c.requirePersonalDataSettings(c.recoverFromStaleCopy(survivors, lost, func() error {
			return c.changePersonalDataSettings(survivors[0])
		}))
	})
}

func TestOneMembersRecordKeepsAnErasureKeepRuleAndMasking(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{true, false} {
		for index := range 3 {
			runLostMetadataTest(t, func(c *testCluster, survivors []*testNode, lost []model.NodeID) {
				informed := survivors[index]
				restoreDisks := backUpNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool {
					return n == informed
				})...)
				require.NoError(c, c.changePersonalDataSettings(informed))
				informed.Bootstrap.StoreRecord(informed.GetState())
				c.crashNodes(c.nodes...)
				restoreDisks()
				if isRolledBack {
					c.startNodes(c.nodes...)
				} else {
					c.restartSurvivors(survivors...)
					require.NoError(c, survivors[0].Admin.DeclareLost(c.newContext(), lost))
				}
				c.requirePersonalDataSettings(survivors[0].GetState())
			})
		}
	}
}
