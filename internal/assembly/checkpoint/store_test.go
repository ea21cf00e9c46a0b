package checkpoint

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

const (
	testPackPath = "/checkpoints/0.pack"
	testEnd      = 100
)

func openStore(t *testing.T, disk vfs.FS) (*Store, error) {
	return openStoreIn(t, disk, "/checkpoints")
}

func openStoreIn(t *testing.T, disk vfs.FS, directory string) (*Store, error) {
	logger := slog.New(slog.DiscardHandler)
	peers := transport.New(simhost.NewWorld(1).GetMachine("a").Start().Network, logger)
	t.Cleanup(peers.Close)
	return Open(Config{Disk: disk, Directory: directory, Transport: peers, Logger: logger})
}

// writeTestPack stores records, many of them with equal times, in two segments with an empty one between them.
func writeTestPack(t *testing.T) (disk vfs.FS, records []Record) {
	disk = vfs.NewMem()
	store, err := openStore(t, disk)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for _, timeRange := range []model.TimeRange{{To: 30}, {From: 30, To: 70}, {From: 70, To: testEnd}} {
		var builder Builder
		for time := timeRange.From; time < timeRange.To && timeRange.From != 30; time++ {
			for range random.IntN(2) * random.IntN(200) {
				added := Record{Time: time, ID: &model.TraceID{byte(random.Int())}, Payload: make([]byte, random.IntN(200))}
				builder.AddRecord(IncomingLinks, added.Time, added.ID, added.Payload)
				builder.AddRecord(Windows, added.Time, added.ID, nil)
				records = append(records, added)
			}
		}
		store.AddSegment(builder.BuildSegment(0, timeRange))
	}
	require.Empty(t, store.GetStatus().Ranges)
	require.NoError(t, store.writePack())
	require.EqualValues(t, testEnd, store.GetStatus().Ranges[0].To)
	return disk, records
}

func readPages(store *Store, pageSize int) (records []Record, err error) {
	var cache BlockCache
	defer cache.Release()
	for next := new(Continuation); next != nil; {
		end := len(records) + pageSize
		next, err = store.ScanRecords(&cache, 0, IncomingLinks, *next, testEnd, func(record Record) bool {
			if len(records) == end {
				return false
			}
			records = append(records, Record{record.Time, new(*record.ID), append([]byte{}, record.Payload...)})
			return true
		})
	}
	return records, err
}

func editPack(t *testing.T, disk vfs.FS, edit func(data []byte) []byte) {
	data, err := host.ReadFile(disk, testPackPath)
	require.NoError(t, err)
	require.NoError(t, host.WriteFile(disk, testPackPath, edit(data)))
}

func TestRecordsArePagedAfterARestart(t *testing.T) {
	disk, expected := writeTestPack(t)
	store, err := openStore(t, disk)
	require.NoError(t, err)
	for _, pageSize := range []int{1, 77, len(expected)} {
		actual, err := readPages(store, pageSize)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	store.releaseSegments(testEnd)
	_, err = readPages(store, 1)
	require.ErrorIs(t, err, ErrReleased)
	require.NoError(t, store.deleteReleasedPacks())
	require.Zero(t, store.GetStatus())
}

func TestDamagedRangesAreNoLongerCovered(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit     func([]byte) []byte
		expected []model.TimeRange
	}{
		"flipped record": {func(data []byte) []byte { data[len(data)-1]++; return data }, []model.TimeRange{{To: 70}}},
		"truncated":      {func(data []byte) []byte { return data[:len(data)-1] }, []model.TimeRange{{To: 70}}},
		"flipped header": {func(data []byte) []byte { data[prefixSize+5]++; return data }, nil},
		"flipped size":   {func(data []byte) []byte { data[prefixSize-1]++; return data }, nil},
		"empty":          {func([]byte) []byte { return nil }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			disk, _ := writeTestPack(t)
			editPack(t, disk, testCase.edit)
			store, err := openStore(t, disk)
			require.NoError(t, err)
			for range 2 {
				_, err = readPages(store, 1000)
				require.Error(t, err)
				require.Equal(t, testCase.expected, store.ListRanges(0))
			}
		})
	}
}

func TestPackOfNewerVersionIsRefused(t *testing.T) {
	disk, _ := writeTestPack(t)
	editPack(t, disk, func(data []byte) []byte {
		data[versionOffset]++
		headerSize := prefixSize + binary.LittleEndian.Uint32(data[versionOffset+1:])
		binary.LittleEndian.PutUint64(data, xxh3.Hash(data[versionOffset:headerSize]))
		return data
	})
	_, err := openStore(t, disk)
	require.ErrorContains(t, err, "has format version 2")
	_, err = disk.Stat(testPackPath)
	require.NoError(t, err)
}

func TestPacksWithoutRecordsReplaceEachOther(t *testing.T) {
	disk, expected := writeTestPack(t)
	store, err := openStore(t, disk)
	require.NoError(t, err)
	for time := model.Time(testEnd); time < 2*testEnd; time++ {
		store.AddSegment(new(Builder).BuildSegment(model.Partition(time%2), model.TimeRange{From: time, To: time + 2}))
		require.NoError(t, store.writePack())
		require.NoError(t, store.deleteReleasedPacks())
	}
	names, err := disk.List("/checkpoints")
	require.NoError(t, err)
	require.Len(t, names, 2)

	reopened, err := openStore(t, disk)
	require.NoError(t, err)
	require.Equal(t, store.GetStatus(), reopened.GetStatus())
	require.Equal(t, []model.TimeRange{{To: 2 * testEnd}}, reopened.ListRanges(0))
	actual, err := readPages(reopened, 1000)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
