package consensus_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/host"
	"flowdedup/test/knownissues"
)

func TestGroupWithoutALeaderServesReadsOnFullFileSystems(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.fillFileSystems()
		f.Nodes[0].Crash()
		_, err := f.callLeader(f.client, "key0", "", 10*time.Second)
		f.setDiskCapacities(0)
		f.Nodes[0].Start()
		f.requireReplicatedState(0)
		knownissues.ExpectFailure(t, err)
	})
}

func TestGroupServesReadsWhenAFollowerFillsJustAfterTheLeader(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.requireReplicatedState(0)
		f.Nodes[0].Machine.SetDiskCapacity(1)
		// Only the followers write this entry, so the leader cannot apply it.
		_, err := f.callLeader(f.client, "key0", "second", 100*time.Millisecond)
		require.Error(t, err)
		f.Nodes[2].Machine.SetDiskCapacity(1)
		_, err = f.callLeader(f.client, "key0", "third", 10*time.Second)
		require.Error(t, err)
		_, err = f.callLeader(f.client, "key0", "", 10*time.Second)
		f.setDiskCapacities(0)
		f.requireReplicatedState(0)
		knownissues.ExpectFailure(t, err)
	})
}

func TestGroupSurvivesADifferentMissingTableOnEachReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		for range f.Nodes {
			f.restartNodes() // Each start writes a table.
			f.requireReplicatedState(0)
		}
		for index, node := range f.Nodes {
			node.Crash()
			disk := node.Machine.Start().Disk
			require.NoError(t, disk.Remove(strings.TrimSuffix(listFiles(node, ".sst.parity")[index].Path, ".parity")))
			require.NoError(t, host.SyncDirectory(disk, "/raft/pebble"))
			node.Machine.Crash()
		}
		f.restartNodes()
		_, err := f.callLeader(f.client, "key0", "", time.Minute)
		knownissues.ExpectFailure(t, err)
	})
}

func TestOnlyQuarantinedReplicaLosesNoEntryThatTheIntactOneLacks(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.writeRandomValues()
		f.Nodes[2].Crash()
		f.writeKeys(5, 10)
		f.startWithDamagedValues(0)
		f.Nodes[1].WipeDisk()
		f.Nodes[1].Start()
		f.Nodes[2].Start()
		knownissues.ExpectFailure(t, f.checkCommittedKeys())
	})
}

// checkCommittedKeys writes a key, and returns an error unless node 0 then has all of f.expected.
func (f *fixture) checkCommittedKeys() error {
	f.writeKeys(1, 10)
	f.waitUntilSettled()
	actual, err := f.readLocalKeys(f.Nodes[0])
	require.NoError(f.t, err)
	if !maps.Equal(f.expected, actual) {
		return fmt.Errorf("the group has %d of %d committed keys", len(actual), len(f.expected))
	}
	return nil
}

func TestMergeLosesNoEntryIfBothReplicasHaveDamagedBatchCounters(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.writeRandomValues()
		f.Nodes[2].Crash()
		f.writeKeys(5, 10)
		for _, node := range f.Nodes[:2] {
			node.Crash()
			node.Start() // This writes a table, whose first block has the batch counters.
			node.Crash()
		}
		for _, node := range f.Nodes[:2] {
			tables := listFiles(node, ".sst.parity")
			require.NoError(t, node.Machine.FlipBit(strings.TrimSuffix(tables[len(tables)-1].Path, ".parity"), 20))
			f.removeParity(node)
			node.Start()
			require.True(t, node.GetInstance().Service.HasQuarantine())
		}
		f.Nodes[2].Start()
		knownissues.ExpectFailure(t, f.checkCommittedKeys())
	})
}

// `flowdedup status` names a group as emptied, and `declare-lost` accepts its running nodes, only after HasNoReplica.
func TestEmptiedGroupWithAQuarantinedReplicaIsReported(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		hasNoReplica := func() bool {
			return f.Nodes[1].GetInstance().Service.HasNoReplica(t.Context(), testGroup, consensustest.ListPeers(0, 1, 2))
		}
		f.writeRandomValues()
		f.startWithDamagedValues(0)
		for _, node := range f.Nodes[1:] {
			node.WipeDisk()
			node.Start()
		}
		var failure error
		if _, err := f.callLeader(f.client, "key0", "", time.Minute); err != nil && !hasNoReplica() {
			failure = fmt.Errorf("HasNoReplica is false for a group that serves no read: %w", err)
		}
		f.Nodes[0].WipeDisk()
		f.Nodes[0].Start()
		f.WaitUntil("no node has a replica", hasNoReplica)
		knownissues.ExpectFailure(t, failure)
	})
}
