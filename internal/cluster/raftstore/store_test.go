package raftstore

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/testkit/simhost"
)

func (s *Store) replaceDisk(disk vfs.FS) { s.disk, s.files.FS = disk, disk }

// After any bit flip the store is either quarantined or holds a prefix of its batches.
func TestDamagedStoreNeverOpensWithMissingBatches(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	startStore := func() *Store {
		machine.Crash()
		return newStore(machine.Start().Disk, "/raft", databaseName, slog.New(slog.DiscardHandler))
	}
	original := startStore()
	require.NoError(t, original.openDatabase())
	for index := range 3 {
		if index == 1 {
			// Reopening moves the first batch to a table and deletes its write-ahead log.
			require.NoError(t, original.database.Close())
			_, err := original.openExisting()
			require.NoError(t, err)
		}
		batch := &Batch{writes: original.database.NewBatch()}
		batch.Set(fmt.Append(nil, "x", index), nil)
		require.NoError(t, original.CommitBatch(batch, pebble.Sync))
	}
	require.NoError(t, original.Close())
	require.NoError(t, pebblefs.SyncAndClose(original.disk.OpenDir("/raft/pebble/wal"))) // Makes that deletion durable.
	snapshot, files := machine.TakeSnapshot(), machine.ListFiles()
	for _, file := range files {
		if strings.HasSuffix(file.Path, ".sst") {
			continue // Tables are checked when they are read.
		}
		for offset := int64(0); offset < file.Size; offset += 1 + file.Size/100 {
			machine.RestoreSnapshot(snapshot)
			require.NoError(t, machine.FlipBit(file.Path, offset))
			damaged := startStore()
			_, err := damaged.openExisting()
			require.NoError(t, err, "%s at offset %d", file.Path, offset)
			keys := ""
			if !damaged.hasQuarantine {
				require.NoError(t, (&Reader{source: damaged.database}).Scan([]byte("x"), nil, func(key, _ []byte) (bool, error) {
					keys += string(key)
					return true, nil
				}))
			}
			require.Contains(t, []string{"", "x0", "x0x1", "x0x1x2"}, keys, "%s at offset %d", file.Path, offset)
			require.NoError(t, damaged.Close())
		}
	}
}

// The first record of a MANIFEST lists the tables, and only the second has their last sequence number.
func TestStoreWithDamagedManifestNeverHidesItsTables(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	s := newStore(machine.Start().Disk, "/raft", databaseName, slog.New(slog.DiscardHandler))
	require.NoError(t, s.openDatabase())
	require.NoError(t, s.database.Set([]byte("x"), nil, pebble.Sync))
	for range 2 {
		require.NoError(t, s.database.Close())
		_, err := s.openExisting()
		require.NoError(t, err)
	}
	require.False(t, s.hasQuarantine)
	require.NoError(t, s.database.Close())
	for _, file := range machine.ListFiles() {
		if strings.Contains(file.Path, "/MANIFEST-") {
			require.NoError(t, machine.FlipBit(file.Path, file.Size-1))
		}
	}
	_, err := s.openExisting()
	require.NoError(t, err)
	require.True(t, s.hasQuarantine)
	require.NoError(t, s.Close())
}

func TestPowerLossWhileOpeningKeepsTheStore(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	s := newStore(files, "/raft", databaseName, slog.New(slog.DiscardHandler))
	require.NoError(t, s.openDatabase())
	require.NoError(t, s.database.Set([]byte("x"), nil, pebble.Sync))
	require.NoError(t, s.database.Close())
	var crashedDisks []vfs.FS
	// Pebble removes its old marker file between creating the new one and syncing their directory.
	s.replaceDisk(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpRemove && strings.Contains(operation.Path, "marker.") && len(crashedDisks) < 30 {
			crashedDisks = append(crashedDisks, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	_, err := s.openExisting()
	require.NoError(t, err)
	require.NoError(t, s.Close())
	require.NotEmpty(t, crashedDisks)
	for _, disk := range crashedDisks {
		restarted := newStore(disk, s.directory, databaseName, s.logger)
		_, err := restarted.openExisting()
		require.NoError(t, err)
		require.False(t, restarted.hasQuarantine)
		require.NoError(t, restarted.Close())
	}
}

func TestUsageIncludesBlobFilesAfterRestart(t *testing.T) {
	const valueSize = 1 << 20
	s := newStore(vfs.NewMem(), "/raft", databaseName, slog.New(slog.DiscardHandler))
	require.NoError(t, s.openDatabase())
	require.NoError(t, s.database.Set([]byte("x"), make([]byte, valueSize), pebble.Sync))
	require.NoError(t, s.database.Flush())
	// The first restart deletes the write-ahead log that also holds the value.
	for range 2 {
		require.NoError(t, s.database.Close())
		_, err := s.openExisting()
		require.NoError(t, err)
	}
	s.RefreshUsage()
	require.InEpsilon(t, valueSize, s.storedBytes.Load(), 0.1)
	require.NoError(t, s.Close())
}

// lockObserver calls onLock whenever Pebble opens a database.
type lockObserver struct {
	vfs.FS
	onLock func()
}

func (o lockObserver) Lock(name string) (io.Closer, error) {
	o.onLock()
	return o.FS.Lock(name)
}

func TestRecordsMatchStoreThatIsDamagedWhileOpening(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	s := newStore(machine.Start().Disk, "/raft", databaseName, slog.New(slog.DiscardHandler))
	require.NoError(t, s.openDatabase())
	batch := &Batch{writes: s.database.NewBatch()}
	batch.Set(MakeGroupKey(recordKeyTag, MetadataGroup), codec.Encode(Record{FormatVersion: formatVersion, ID: 1}))
	require.NoError(t, s.CommitBatch(batch, pebble.Sync))
	snapshot := machine.TakeSnapshot()
	require.NoError(t, s.database.Close())
	machine.Crash()
	machine.RestoreSnapshot(snapshot)
	openCount := 0
	s.replaceDisk(lockObserver{FS: machine.Start().Disk, onLock: func() {
		openCount++
		if openCount == 2 {
			assert.NoError(t, machine.FlipBit("/raft/pebble/wal/000002.log", 40))
		}
	}})
	records, err := s.openExisting()
	require.NoError(t, err)
	require.Empty(t, records)
	require.Zero(t, s.batchCount)
	require.NoError(t, s.Close())
}

func TestMissingBlobFileIsCorruption(t *testing.T) {
	s := newStore(vfs.NewMem(), "/raft", databaseName, slog.New(slog.DiscardHandler))
	require.NoError(t, s.openDatabase())
	require.NoError(t, s.database.Set([]byte("x"), make([]byte, 1<<20), pebble.Sync))
	require.NoError(t, s.database.Flush())
	names, err := s.disk.List("/raft/pebble")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".blob") {
			require.NoError(t, s.disk.Remove("/raft/pebble/"+name))
		}
	}
	_, err = (&Reader{source: s.database}).Get([]byte("x"))
	require.Error(t, err)
	require.ErrorIs(t, s.GetFailure(), pebble.ErrCorruption)
	require.NoError(t, s.Close())
}

func TestNewerFormatVersionIsRefused(t *testing.T) {
	s := newStore(vfs.NewMem(), "/raft", databaseName, slog.New(slog.DiscardHandler))
	require.NoError(t, s.openDatabase())
	record := codec.Encode(Record{FormatVersion: formatVersion + 1})
	require.NoError(t, s.database.Set(MakeGroupKey(recordKeyTag, MetadataGroup), record, pebble.Sync))
	require.NoError(t, s.database.Close())
	_, err := s.openExisting()
	require.ErrorContains(t, err, "unsupported format version 3")
	require.False(t, s.hasQuarantine)
}

func TestBatchStaysWithinItsGroup(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	writes := database.NewIndexedBatch()
	var batches []*Batch
	for group := range GroupID(2) {
		batch := &Batch{Reader: Reader{source: writes, prefix: makeMachinePrefix(group, 0)}, writes: writes}
		for _, key := range []string{"a", "b", "\xff"} {
			batch.Set([]byte(key), nil)
		}
		batches = append(batches, batch)
	}
	batches[0].DeleteRange([]byte("b"), nil)
	for group, expected := range [][]string{{"a"}, {"\xff", "b", "a"}} {
		var keys []string
		require.NoError(t, batches[group].ScanReverse(nil, nil, func(key, _ []byte) (bool, error) {
			keys = append(keys, string(key))
			return true, nil
		}))
		require.Equal(t, expected, keys)
	}
}
