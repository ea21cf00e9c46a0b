package consensus_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

// startWithDamage stops all nodes, damages each at its element of parts without leaving any parity, and starts them.
func (f *fixture) startWithDamage(extension string, parts ...string) {
	for _, node := range f.Nodes {
		node.Crash()
	}
	for index, part := range parts {
		f.startNodeWithDamage(f.Nodes[index], extension, part)
	}
}

// removeParity also makes the next start of node, which is stopped, verify its tables.
func (f *fixture) removeParity(node *consensustest.Node) {
	disk := node.Machine.Start().Disk
	for _, file := range listFiles(node, ".parity") {
		require.NoError(f.t, disk.Remove(file.Path))
	}
	require.NoError(f.t, host.WriteFile(disk, "/raft/pebble/CORRUPT", nil))
	node.Machine.Crash()
}

func (f *fixture) startNodeWithDamage(node *consensustest.Node, extension, part string) {
	f.removeParity(node)
	f.damageContent(node, extension, part, 1)
	node.Start()
	require.True(f.t, node.GetInstance().Service.HasQuarantine())
}

// startWithDamagedValues is startWithDamage for the values of writeRandomValues at indexes.
func (f *fixture) startWithDamagedValues(indexes ...int) {
	var parts []string
	for _, index := range indexes {
		parts = append(parts, makeRandomValue(index)[1000:1016])
	}
	f.startWithDamage(".blob", parts...)
}

func TestGroupSurvivesDifferentDamageBeyondTheParityOfEachReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.readAfterDamage(20))
		f.requireReplicatedState(0)
	})
}

func TestMergeAdvancesTheOnlyReplicaThatHasAKey(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.writeRandomValues()
		f.Nodes[2].Crash()
		f.attachRows(0, 6)
		f.writeKeys(5, 10)
		f.Nodes[1].Crash()
		// Only node 0 has this entry, which commits after the merge.
		f.expected["key-last"] = "value"
		_, err := f.callLeader(f.client, "key-last", "value", time.Second)
		require.Error(t, err)
		f.startWithDamagedValues(0, 0, 2)
		f.requireReplicatedState(0)
	})
}

func TestMergeWaitsForEveryMember(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.writeRandomValues()
		f.startWithDamagedValues(0, 1)
		f.requireUnavailable()
		f.Nodes[2].WipeDisk()
		f.Nodes[2].Start()
		f.requireReplicatedState(0)
	})
}

func TestMergeOmitsNoKeyThatIsDamagedEverywhere(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.writeRandomValues()
		f.startWithDamagedValues(1, 1, 1)
		f.requireUnavailable()
	})
}

func TestMergeUsesNoReplicaWhoseMissingEntriesReadADamagedKey(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		keys := f.writeRandomValues()
		f.Nodes[2].Crash()
		_, err := f.callLeader(f.client, keys[2], "second", time.Minute)
		require.NoError(t, err)
		f.writeKeys(2, 10)
		f.startWithDamagedValues(0, 0, 2)
		f.requireUnavailable()
	})
}

func TestMergeUsesNoQuarantineFromBeforeAReplicaWasRestored(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.writeRandomValues()
		f.startWithDamagedValues(0, 1, 2)
		f.requireReplicatedState(0)
		// The end of every log becomes unreadable, so the second quarantines cannot be merged.
		value := makeRandomValue(3)[:8<<10]
		_, err := f.callLeader(f.client, "key-last", value, time.Minute)
		require.NoError(t, err)
		f.waitUntilSettled()
		for _, node := range f.Nodes {
			node.Crash()
		}
		for _, node := range f.Nodes {
			node.Start()
			node.Crash()
		}
		f.startWithDamagedValues(3, 3, 3)
		f.requireUnavailable()
	})
}

// attachLongKeys proposes 500 rows whose locations fill many blocks, and returns the random parts of their keys.
func (f *fixture) attachLongKeys() (suffixes string) {
	var rows consensus.AttachedRows
	suffixes = makeRandomValue(0) + makeRandomValue(1)
	for index := range 500 {
		key := fmt.Sprintf("%s%03d%s", rowPrefix, index, suffixes[500*index:][:500])
		f.attachedRows[key] = fmt.Sprint("value", index)
		rows.AddRow([]byte(key), []byte(f.attachedRows[key]))
	}
	_, err := f.getGroup(f.Nodes[0]).ProposeWithRows(f.t.Context(), rows, nil)
	require.NoError(f.t, err)
	return suffixes
}

func (f *fixture) requireRestoredRows() {
	f.requireReplicatedState(0)
	f.WaitUntil("the rows are restored", func() bool {
		return f.Nodes[0].GetInstance().Service.GetDamage() == consensus.Damage{}
	})
}

func TestMergeRestoresAttachedRowsWhoseLocationsAreDamaged(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		suffixes := f.attachLongKeys()
		f.writeRandomValues()
		f.startWithDamage(".sst", suffixes[50_100:][:16], suffixes[125_100:][:16], suffixes[200_100:][:16])
		f.requireRestoredRows()
	})
}

func TestMergeLocatesTheRowsThatTheIntactReplicaLacks(t *testing.T) {
	for name, isLaterRowDamaged := range map[string]bool{"earlier row's location": false, "later row's location": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
				f.writeRandomValues()
				if isLaterRowDamaged {
					f.Nodes[2].Crash()
				}
				part := f.attachLongKeys()[125_100:][:16]
				if !isLaterRowDamaged {
					f.requireReplicatedState(0)
					f.Nodes[2].Crash()
				}
				f.attachRows(0, 6)
				for _, node := range f.Nodes[:2] {
					node.Crash()
					node.Start() // This moves the locations to a table.
				}
				f.startWithDamage(".sst", part, part)
				f.Nodes[2].Start()
				f.writeKeys(1, 10)
				f.requireRestoredRows()
			})
		})
	}
}

func TestMergePrecedesARestorationFromAReplicaThatIsBehind(t *testing.T) {
	for _, isMergeable := range []bool{true, false} {
		runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
			f.writeRandomValues()
			f.Nodes[2].Crash()
			older := maps.Clone(f.expected)
			if isMergeable {
				f.writeKeys(5, 10)
				f.startWithDamagedValues(0, 1)
			} else {
				// Both copies of the first entry that the intact replica lacks are damaged.
				_, err := f.callLeader(f.client, "key-large", makeRandomValue(3), time.Minute)
				require.NoError(t, err)
				f.writeKeys(5, 10)
				for _, node := range f.Nodes[:2] {
					node.Crash()
					node.Start() // This moves the value to a blob file.
				}
				f.startWithDamagedValues(3, 3)
			}
			f.Nodes[2].Start()
			if isMergeable {
				f.requireReplicatedState(0)
			} else {
				f.requireLossOnlyAfterDeclaration(older, true, 0, 1)
			}
		})
	}
}

func TestMergeFollowsTheQuarantineOfASnapshotsSender(t *testing.T) {
	for name, test := range map[string]struct{ hasUncommittedEntry, isThirdDamaged bool }{
		"third is behind": {}, "recipient was ahead": {hasUncommittedEntry: true}, "third is damaged": {isThirdDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				recipient, sender, third := f.Nodes[0], f.Nodes[1], f.Nodes[2]
				f.attachRows(0, 6) // The snapshot starts with a small chunk that offers these.
				f.writeRandomValues()
				third.Crash()
				f.expected["key-large"] = makeRandomValue(3)
				_, err := f.callLeader(f.client, "key-large", f.expected["key-large"], time.Minute)
				require.NoError(t, err)
				sender.Crash()
				if test.hasUncommittedEntry {
					f.expected["key-last"] = "value"
					_, err = f.callLeader(f.client, "key-last", "value", time.Second)
					require.Error(t, err)
				}
				f.startWithDamagedValues(0)
				// The sender validates the others, but completes no transfer.
				sender.Machine.SetLink(simhost.Link{BytesPerSecond: 8 << 10})
				sender.Start()
				if test.isThirdDamaged {
					f.startNodeWithDamage(third, ".blob", makeRandomValue(2)[1000:1016])
				} else {
					third.Start()
				}
				time.Sleep(9 * time.Second)
				require.Zero(t, recipient.GetStatus(testGroup).AppliedIndex)
				sender.Crash()
				sender.Machine.SetLink(simhost.Link{})
				time.Sleep(3 * time.Second)
				f.startNodeWithDamage(sender, ".blob", makeRandomValue(1)[1000:1016])
				startTime := time.Now()
				f.requireReplicatedState(0)
				require.Less(t, time.Since(startTime), 30*time.Second, "virtual time")
			})
		})
	}
}

func TestFailedMergeLosesNoEntryThatTheIntactReplicaLacks(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		keys := f.writeRandomValues()
		f.Nodes[2].Crash()
		f.attachRows(0, 6)
		// This entry reads the key that both quarantines lack.
		_, err := f.callLeader(f.client, keys[0], "second", time.Minute)
		require.NoError(t, err)
		f.writeKeys(5, 10)
		f.startWithDamagedValues(0, 0)
		f.Nodes[2].Start()
		f.writeKeys(1, 10)
		f.requireReplicatedState(0)
	})
}
