package raftstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

const salvageValueSize = 100 << 10

func restartStore(machine *simhost.Machine) *Store {
	machine.Crash()
	return newStore(machine.Start().Disk, "/raft", databaseName, slog.New(slog.DiscardHandler))
}

func makeTestValue(group GroupID) []byte { return bytes.Repeat([]byte{byte(group)}, salvageValueSize) }

// writeGroups stores a value and an attached row for each of groups 1 to 3. It returns the blob file with the values,
// which has no parity file.
func writeGroups(t *testing.T, machine *simhost.Machine) simhost.File {
	s := restartStore(machine)
	require.NoError(t, s.openDatabase())
	batch := &Batch{writes: s.database.NewBatch()}
	for group := GroupID(1); group <= 3; group++ {
		record := Record{FormatVersion: formatVersion, ID: 7, Term: 5}
		batch.Set(MakeGroupKey(recordKeyTag, group), codec.Encode(record))
		batch.Set(append(makeMachinePrefix(group, 0), 'x'), makeTestValue(group))
		var rows AttachedRows
		rows.AddRow([]byte("row"), makeTestValue(group))
		require.NoError(t, s.GetRowFiles(group).appendRows(batch, rows.data))
	}
	s.SyncRowFiles(batch)
	require.NoError(t, s.CommitBatch(batch, pebble.Sync))
	require.NoError(t, s.database.Flush())
	require.NoError(t, s.Close())
	files := machine.ListFiles()
	blob := files[slices.IndexFunc(files, func(file simhost.File) bool { return strings.HasSuffix(file.Path, ".blob") })]
	require.NoError(t, s.disk.Remove(blob.Path+pebblefs.ParityExtension))
	require.NoError(t, host.SyncDirectory(s.disk, s.getDatabasePath()))
	return blob
}

func openStore(t *testing.T, machine *simhost.Machine) (*Store, map[GroupID]Record) {
	s := restartStore(machine)
	records, err := s.openExisting()
	require.NoError(t, err)
	return s, records
}

// requireSalvagedGroups checks that only group 2 has lost its state, and that every group has its attached row.
func requireSalvagedGroups(t *testing.T, s *Store, records map[GroupID]Record) {
	require.True(t, s.hasQuarantine)
	require.Equal(t, []GroupID{1, 2, 3}, slices.Sorted(maps.Keys(records)))
	require.NoError(t, s.loadRowFiles())
	for group, record := range records {
		value, err := (&Reader{source: s.database}).Get(append(makeMachinePrefix(group, 0), 'x'))
		require.NoError(t, err)
		if group == 2 {
			require.Nil(t, value)
			require.Equal(t, Record{FormatVersion: formatVersion, ID: 7, Generation: 2}, record)
		} else {
			require.Equal(t, makeTestValue(group), value)
			require.EqualValues(t, 5, record.Term)
		}
		location, err := (&Reader{source: s.database}).Get(append(MakeGroupKey(RowKeyTag, group), "row"...))
		require.NoError(t, err)
		value, err = (&RowReader{files: s.GetRowFiles(group)}).ReadValue(location)
		require.NoError(t, err)
		require.Equal(t, makeTestValue(group), value)
	}
	require.NoError(t, s.Close())
}

func TestScrubReadsThroughPebbleOnlyIfAFileDiffersFromItsParity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := simhost.NewWorld(1).GetMachine("node")
		blob := writeGroups(t, machine)
		s, _ := openStore(t, machine)
		defer func() { require.NoError(t, s.Close()) }()
		acceptRead := func(int) bool { return true }
		require.False(t, s.files.AreTablesIntact(s.database, acceptRead))
		s.VerifyParity(acceptRead)
		require.True(t, s.files.AreTablesIntact(s.database, acceptRead))

		cachedSize := s.blockCache.Size()
		s.VerifyKeys(t.Context(), func(int) {})
		require.Equal(t, cachedSize, s.blockCache.Size())
		require.NoError(t, machine.FlipBit(blob.Path, blob.Size/2))
		s.VerifyKeys(t.Context(), func(int) {})
		require.True(t, pebblefs.IsCorruption(s.GetFailure()))
	})
}

func TestScrubFindsDamagedBlockAndOnlyItsGroupIsDropped(t *testing.T) {
	for _, isBadSector := range []bool{false, true} {
		t.Run(fmt.Sprint("bad sector ", isBadSector), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				machine := simhost.NewWorld(1).GetMachine("node")
				blob := writeGroups(t, machine)
				s, _ := openStore(t, machine)
				s.VerifyKeys(t.Context(), func(int) {})
				require.NoError(t, s.GetFailure())
				if isBadSector {
					machine.AddBadSector(blob.Path, blob.Size/2)
				} else {
					require.NoError(t, machine.FlipBit(blob.Path, blob.Size/2))
				}
				s.VerifyKeys(t.Context(), func(int) {})
				require.True(t, pebblefs.IsCorruption(s.GetFailure()))
				require.NoError(t, s.Close())
				s, records := openStore(t, machine)
				requireSalvagedGroups(t, s, records)
			})
		})
	}
}

func TestBriefReadErrorIsNoCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := simhost.NewWorld(1).GetMachine("node")
		blob := writeGroups(t, machine)
		s, _ := openStore(t, machine)
		machine.AddBadSector(blob.Path, blob.Size/2)
		time.AfterFunc(host.LastingErrorTime/2, machine.RemoveBadSectors)
		value, err := (&Reader{source: s.database}).Get(append(makeMachinePrefix(2, 0), 'x'))
		require.NoError(t, err)
		require.Equal(t, makeTestValue(2), value)
		require.NoError(t, s.GetFailure())
		require.NoError(t, s.Close())
	})
}

// renameObserver calls onRename before each rename.
type renameObserver struct {
	vfs.FS
	onRename func()
}

func (o renameObserver) Rename(oldName, name string) error {
	o.onRename()
	return o.FS.Rename(oldName, name)
}

func TestInterruptedSalvageIsCompleted(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	blob := writeGroups(t, machine)
	require.NoError(t, machine.FlipBit(blob.Path, blob.Size/2))
	s := restartStore(machine)
	require.Error(t, s.RecordFailure(pebble.ErrCorruption))
	s = restartStore(machine)
	var snapshots []simhost.Snapshot
	s.replaceDisk(renameObserver{s.disk, func() { snapshots = append(snapshots, machine.TakeSnapshot()) }})
	records, err := s.openExisting()
	require.NoError(t, err)
	requireSalvagedGroups(t, s, records)
	require.Greater(t, len(snapshots), 4)
	for _, snapshot := range snapshots {
		machine.Crash()
		machine.RestoreSnapshot(snapshot)
		s, records := openStore(t, machine)
		requireSalvagedGroups(t, s, records)
	}
}

func TestScrubFindsATableThatIsDeletedWhileItIsOpen(t *testing.T) {
	for index := range 2 {
		machine := simhost.NewWorld(1).GetMachine("node")
		writeGroups(t, machine)
		s, _ := openStore(t, machine)
		s.VerifyKeys(t.Context(), func(int) {})
		require.NoError(t, s.GetFailure())
		require.NoError(t, s.disk.Rename(s.files.ListLiveTables(s.database)[index], "/elsewhere"))
		s.VerifyKeys(t.Context(), func(int) {})
		require.True(t, pebblefs.IsCorruption(s.GetFailure()))
		require.NoError(t, s.Close())
	}
}

func TestSalvageDescribesAReplicaWhoseOutdatedKeysAreDamaged(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	s, group := restartStore(machine), GroupID(1)
	require.NoError(t, s.openDatabase())
	record := Record{FormatVersion: formatVersion, ID: 7, Term: 1, Truncated: GetFoundingPosition()}
	for record.Commit = 2; ; record.Commit++ {
		batch := &Batch{writes: s.database.NewBatch()}
		batch.Set(MakeGroupKey(recordKeyTag, group), codec.Encode(record))
		s.GetRowFiles(group).WriteEntry(batch, &raftpb.Entry{Term: &record.Term, Index: &record.Commit})
		for index := range 20 { // These separate the batch counters from the damaged block.
			batch.Set([]byte{'e', byte(index)}, make([]byte, 1000))
		}
		require.NoError(t, s.CommitBatch(batch, pebble.Sync))
		if record.Commit == 3 {
			break
		}
		require.NoError(t, s.compactAll(t.Context()))
	}
	table := s.files.ListLiveTables(s.database)[0]
	require.NoError(t, s.Close())
	require.NoError(t, s.disk.Remove(table+pebblefs.ParityExtension))
	require.NoError(t, host.SyncDirectory(s.disk, s.getDatabasePath()))
	require.NoError(t, machine.FlipBit(table, 18_000))
	s, _ = openStore(t, machine)
	require.NotNil(t, s.database)
	replicas, err := readQuarantinedReplicas(s.database)
	require.NoError(t, err)
	require.Equal(t, map[GroupID]*QuarantinedReplica{
		1: {Directory: "quarantine-1", Record: record, Applied: record.Truncated, Last: Position{Term: 1, Index: 3}},
	}, replicas)
	require.NoError(t, s.Close())
}
