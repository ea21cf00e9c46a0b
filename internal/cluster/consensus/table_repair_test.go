package consensus_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/host"
)

func (f *fixture) restartNodes() {
	for _, node := range f.Nodes {
		node.Crash()
	}
	for _, node := range f.Nodes {
		node.Start()
	}
}

// writeRandomValues stores makeRandomValue of each node's index in the blob files of all nodes, and returns the keys.
func (f *fixture) writeRandomValues() (keys []string) {
	for index := range f.Nodes {
		key := fmt.Sprint("key", len(f.expected))
		keys, f.expected[key] = append(keys, key), makeRandomValue(index)
		_, err := f.callLeader(f.client, key, f.expected[key], time.Minute)
		require.NoError(f.t, err)
	}
	f.waitUntilSettled() // Applied rows are synced only with the next log entry, which the following call writes.
	f.requireReplicatedState(0)
	f.restartNodes() // This moves the values to blob files.
	f.requireReplicatedState(0)
	return keys
}

// damageContent flips a bit in sectorCount sectors from each occurrence of part in node's files with extension.
func (f *fixture) damageContent(node *consensustest.Node, extension, part string, sectorCount int) {
	flipCount := 0
	for _, file := range listFiles(node, extension) {
		content, err := host.ReadFile(node.Machine.CloneSyncedFiles(), file.Path)
		require.NoError(f.t, err)
		for offset := range content {
			for sector := 0; sector < sectorCount && bytes.HasPrefix(content[offset:], []byte(part)); sector++ {
				require.NoError(f.t, node.Machine.FlipBit(file.Path, int64(offset+sector*4096)))
				flipCount++
			}
		}
	}
	require.Positive(f.t, flipCount)
}

// readAfterDamage flips a bit in sectorCount sectors of a different value on each node, and returns the error of a read
// after all have restarted.
func (f *fixture) readAfterDamage(sectorCount int) error {
	f.writeRandomValues()
	for index, node := range f.Nodes {
		f.damageContent(node, ".blob", makeRandomValue(index)[1000:1016], sectorCount)
	}
	for _, node := range f.Nodes {
		require.ErrorContains(f.t, node.WaitForExit(), "checksum mismatch")
	}
	f.restartNodes()
	_, err := f.callLeader(f.client, "key0", "", time.Minute)
	return err
}

func TestGroupSurvivesADifferentDamagedKeyOnEachReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.readAfterDamage(1))
		f.requireReplicatedState(0)
	})
}

// makeRandomValue returns a value that fills a block of its own, and does not compress.
func makeRandomValue(seed int) string {
	value := make([]byte, 100<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(value)
	return base64.RawStdEncoding.EncodeToString(value)
}

// runWithTables calls test once every node has keys in table and blob files.
func runWithTables(t *testing.T, test func(*testing.T, *fixture)) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.writeKeys(10, 10<<10)
		f.requireReplicatedState(0)
		f.restartNodes()
		f.requireReplicatedState(0)
		test(t, f)
	})
}

// requireRepairOnEveryNode damages the same sector of each of Pebble's files with pattern, on all stopped nodes.
func (f *fixture) requireRepairOnEveryNode(pattern string, isBadSector bool) {
	for _, node := range f.Nodes {
		disk := node.GetInstance().Host.Disk
		if pattern != "/MANIFEST-" {
			require.NoError(f.t, host.WriteFile(disk, "/raft/pebble/CORRUPT", nil))
		}
		node.Crash()
		damagedCount := 0
		for _, file := range listFiles(node, pattern) {
			if path.Ext(file.Path) == ".parity" || path.Ext(file.Path) == ".mirror" {
				continue
			}
			damagedCount++
			if isBadSector {
				node.Machine.AddBadSector(file.Path, file.Size*3/4)
			} else {
				require.NoError(f.t, node.Machine.FlipBit(file.Path, file.Size*3/4), file)
			}
		}
		require.Positive(f.t, damagedCount)
	}
	f.restartNodes()
	f.requireReplicatedState(0)
	for _, node := range f.Nodes {
		require.False(f.t, node.GetInstance().Service.HasQuarantine())
	}
}

func TestDamagedFilesOfEveryReplicaAreRepaired(t *testing.T) {
	for _, pattern := range []string{".sst", ".blob", "/MANIFEST-"} {
		for _, isBadSector := range []bool{false, true} {
			t.Run(fmt.Sprint(pattern, " bad sector ", isBadSector), func(t *testing.T) {
				runWithTables(t, func(_ *testing.T, f *fixture) { f.requireRepairOnEveryNode(pattern, isBadSector) })
			})
		}
	}
}

func TestTruncatedTablesOfEveryReplicaAreRepaired(t *testing.T) {
	for _, extension := range []string{".sst", ".blob"} {
		runWithTables(t, func(t *testing.T, f *fixture) {
			for index, node := range f.Nodes {
				node.Crash()
				disk, missingSize, damagedCount := node.Machine.Start().Disk, []int{1, 5000, 28 << 10}[index], 0
				for _, file := range listFiles(node, extension) {
					if path.Ext(file.Path) == extension {
						content, err := host.ReadFile(disk, file.Path)
						require.NoError(t, err)
						require.NoError(t, host.WriteFile(disk, file.Path, content[:max(0, len(content)-missingSize)]))
						damagedCount++
					}
				}
				require.Positive(t, damagedCount)
				node.Machine.Crash()
			}
			for _, node := range f.Nodes {
				node.Start()
				require.False(t, node.GetInstance().Service.HasQuarantine(), extension)
			}
			f.requireReplicatedState(0)
		})
	}
}

func TestScrubReplacesMissingAndDamagedParityFiles(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		for index, node := range f.Nodes {
			disk := node.GetInstance().Host.Disk
			for _, file := range listFiles(node, ".parity") {
				if index == 0 {
					require.NoError(t, disk.Remove(file.Path))
				} else {
					require.NoError(t, node.Machine.FlipBit(file.Path, file.Size/2))
				}
			}
			require.NoError(t, host.WriteFile(disk, "/raft/pebble/999999.sst.parity", nil))
		}
		time.Sleep(2 * time.Minute)
		for _, file := range listFiles(f.Nodes[0], ".parity") {
			require.Len(t, listFiles(f.Nodes[0], strings.TrimSuffix(file.Path, ".parity")), 2)
		}
		f.requireRepairOnEveryNode(".blob", false)
	})
}
