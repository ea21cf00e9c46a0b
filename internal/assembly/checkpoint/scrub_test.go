package checkpoint

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

// storeTestPack returns a machine with the pack of writeTestPack, and the size of that.
func storeTestPack(t *testing.T) (*simhost.Machine, int64) {
	source, _ := writeTestPack(t)
	data, err := host.ReadFile(source, testPackPath)
	require.NoError(t, err)
	machine := simhost.NewWorld(1).GetMachine("a")
	disk := machine.Start().Disk
	require.NoError(t, disk.MkdirAll("/checkpoints", 0o700))
	require.NoError(t, host.WriteFile(disk, testPackPath, data))
	machine.Kill()
	return machine, int64(len(data))
}

func runWithScrub(t *testing.T, test func(t *testing.T, store *Store, machine *simhost.Machine, packSize int64)) {
	synctest.Test(t, func(t *testing.T) {
		machine, packSize := storeTestPack(t)
		store, err := openStore(t, machine.Start().Disk)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go store.runScrub(ctx)
		time.Sleep(time.Minute)
		require.EqualValues(t, testEnd, store.GetStatus().Ranges[0].To)
		test(t, store, machine, packSize)
	})
}

func TestScrubDiscardsDamagedSegment(t *testing.T) {
	runWithScrub(t, func(t *testing.T, store *Store, machine *simhost.Machine, packSize int64) {
		require.NoError(t, machine.FlipBit(testPackPath, packSize-1))
		time.Sleep(2 * scrubPause)
		require.EqualValues(t, 70, store.GetStatus().Ranges[0].To)
		require.Equal(t, []model.TimeRange{{To: 70}}, store.ListRanges(0))
	})
}

func TestUnreadableSegmentIsNoCopyAndIsDiscardedOnceTheErrorLasts(t *testing.T) {
	runWithScrub(t, func(t *testing.T, store *Store, machine *simhost.Machine, packSize int64) {
		machine.AddBadSector(testPackPath, packSize-1)
		time.Sleep(2 * scrubPause)
		require.EqualValues(t, 70, store.GetStatus().Ranges[0].To)
		machine.RemoveBadSectors()
		time.Sleep(time.Minute)
		require.EqualValues(t, testEnd, store.GetStatus().Ranges[0].To)

		machine.AddBadSector(testPackPath, packSize-1)
		time.Sleep(2 * host.LastingErrorTime)
		require.Equal(t, []model.TimeRange{{To: 70}}, store.ListRanges(0))
		response, err := store.readSegments(t.Context(), []readQuery{{Missing: []model.TimeRange{{To: testEnd}}}}, 1<<30)
		require.NoError(t, err)
		require.Equal(t, 1, response.AnsweredCount)
	})
}

func TestPackWithUnreadableHeaderDoesNotPreventAStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine, _ := storeTestPack(t)
		machine.AddBadSector(testPackPath, 0)
		store, err := openStore(t, machine.Start().Disk)
		require.NoError(t, err)
		require.Empty(t, store.ListRanges(0))
	})
}

func TestScrubFindsDamageInARealFileThatItHasAlreadyVerified(t *testing.T) {
	source, _ := writeTestPack(t)
	data, err := host.ReadFile(source, testPackPath)
	require.NoError(t, err)
	directory := t.TempDir()
	path := filepath.Join(directory, filepath.Base(testPackPath))
	require.NoError(t, os.WriteFile(path, data, 0o600))
	store, err := openStoreIn(t, vfs.Default, directory)
	require.NoError(t, err)
	for range 2 {
		store.scrubPacks(t.Context(), false)
	}
	require.Equal(t, []model.TimeRange{{To: testEnd}}, store.ListRanges(0))

	data[len(data)-1] ^= 1
	// The file's times have the granularity of the kernel's tick.
	for version := host.GetCachedVersion(vfs.Default, path); ; {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if version == (host.FileVersion{}) || host.GetCachedVersion(vfs.Default, path) != version {
			break
		}
	}
	store.scrubPacks(t.Context(), false)
	require.Equal(t, []model.TimeRange{{To: 70}}, store.ListRanges(0))
	store.packs[0].closeFile()
}
