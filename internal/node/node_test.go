package node

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func TestStoreIDSurvivesCrashButNotWipe(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	openAndCrash := func() uint64 {
		defer machine.Crash()
		storeID, _, err := openDataDirectory(machine.Start().Disk, "/var/lib/data", "node", slog.Default())
		require.NoError(t, err)
		return storeID
	}
	for range 10 {
		original := openAndCrash()
		require.Equal(t, original, openAndCrash())
		machine.WipeDisk()
		require.NotEqual(t, original, openAndCrash())
		machine.WipeDisk()
	}
}

func TestDirectoryOfUnsupportedVersionIsRefusedUnchanged(t *testing.T) {
	for _, version := range []model.FormatVersion{model.OldestFormatVersion - 1, model.LatestFormatVersion + 1} {
		disk := vfs.NewMem()
		require.NoError(t, disk.MkdirAll("/data", 0o700))
		require.NoError(t, writeIdentity(disk, "/data/node.json", directoryIdentity{Version: version, Node: "node"}))
		listing := disk.String()
		_, _, err := openDataDirectory(disk, "/data", "node", slog.Default())
		require.ErrorContains(t, err, "this build supports versions")
		require.Equal(t, listing, disk.String())
		identity, _ := readIdentity(disk, "/data/node.json")
		require.Equal(t, version, identity.Version)
	}
}

func TestRequestsAreRefusedBeforeReplicas(t *testing.T) {
	for _, test := range []struct {
		usedBytes                        int64
		availableBytes                   uint64
		acceptsRequests, acceptsReplicas bool
	}{
		{700, 9000, true, true},
		{850, 9000, false, true},
		{950, 9000, false, false},
		{0, 700, false, true},
		{0, 300, false, false},
	} {
		var monitor diskMonitor
		monitor.latest.Store(&diskSample{
			budget: 1000, diskUsage: diskUsage{usedBytes: test.usedBytes},
			fileSystem: vfs.DiskUsage{TotalBytes: 10_000, AvailBytes: test.availableBytes},
		})
		require.Equal(t, test.acceptsRequests, monitor.checkRequestSpace() == nil, "%+v", test)
		require.Equal(t, test.acceptsReplicas, monitor.checkReplicaSpace() == nil, "%+v", test)
	}
}

func TestComponentsStopInReverseOrderAfterFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		components := supervisor{requestStop: cancel}
		var stopped []string
		for _, name := range []string{"first", "second"} {
			components.startComponent(name, func(ctx context.Context) error {
				<-ctx.Done()
				stopped = append(stopped, name)
				return ctx.Err()
			})
		}
		components.startComponent("hung", func(context.Context) error {
			<-t.Context().Done()
			return nil
		})
		components.startComponent("failing", func(context.Context) error { return io.ErrShortWrite })
		<-ctx.Done()
		require.EqualError(t, components.stopComponents(), "failing: short write\nhung did not stop within 15s")
		require.Equal(t, []string{"second", "first"}, stopped)
	})
}

func TestIdentityWithAFlippedBitIsIntactOrReplaced(t *testing.T) {
	for version := model.OldestFormatVersion; version <= model.LatestFormatVersion; version++ {
		disk := vfs.NewMem()
		expected, err := loadStoreID(disk, "/node.json", "node")
		require.NoError(t, err)
		require.NoError(t, raiseDirectoryVersion(disk, "/", model.Process{}, version))
		data, err := host.ReadFile(disk, "/node.json")
		require.NoError(t, err)
		for bit := range 8 * len(data) {
			damaged := slices.Clone(data)
			damaged[bit/8] ^= 1 << (bit % 8)
			// With the race detector, MemFS overwrites the buffer of a write.
			require.NoError(t, host.WriteFile(disk, "/node.json", slices.Clone(damaged)))
			storeID, err := loadStoreID(disk, "/node.json", "node")
			require.NoError(t, err, "%s", damaged)
			stored, err := host.ReadFile(disk, "/node.json")
			require.NoError(t, err)
			require.Equal(t, storeID == expected, slices.Equal(stored, damaged), "%s", damaged)
		}
	}
}

func TestIdentitySurvivesAnOutageOfAllReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := simhost.NewWorld(1).GetMachine("node")
		openDirectory := func() (uint64, error) {
			defer machine.Crash()
			storeID, _, err := openDataDirectory(machine.Start().Disk, "/data", "node", slog.Default())
			return storeID, err
		}
		expected, err := openDirectory()
		require.NoError(t, err)
		require.NoError(t, host.WriteFile(machine.Start().Disk, "/data/cluster", []byte("record")))
		machine.Crash()
		machine.AddBadSector("/data/node.json", 0)
		machine.AddBadSector("/data/cluster", 0)
		_, err = openDirectory()
		require.Error(t, err)
		machine.RemoveBadSectors()
		actual, err := openDirectory()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestUnreadableIdentityIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := simhost.NewWorld(1).GetMachine("node")
		openDirectory := func() uint64 {
			defer machine.Crash()
			storeID, _, err := openDataDirectory(machine.Start().Disk, "/data", "node", slog.Default())
			require.NoError(t, err)
			return storeID
		}
		process := model.Process{Node: "node", StoreID: openDirectory()}
		// A running node knows the content.
		machine.AddBadSector("/data/node.json", 0)
		require.NoError(t, raiseDirectoryVersion(machine.Start().Disk, "/data", process, model.LatestFormatVersion))
		machine.Crash()
		require.Equal(t, process.StoreID, openDirectory())

		machine.AddBadSector("/data/node.json", 0)
		replacement := openDirectory()
		require.NotEqual(t, process.StoreID, replacement)
		require.Equal(t, replacement, openDirectory())
	})
}
