package simhost_test

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/simhost"
)

type connectedPair struct {
	world                  *simhost.World
	client, server         *simhost.Machine
	clientConn, serverConn net.Conn
}

func runWithPair(t *testing.T, test func(*testing.T, connectedPair)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		world := simhost.NewWorld(1)
		pair := connectedPair{world: world, client: world.GetMachine("client"), server: world.GetMachine("server")}
		listener, err := pair.server.Start().Network.Listen("server:1")
		require.NoError(t, err)
		pair.clientConn, err = pair.client.Start().Network.Dial(t.Context(), "server:1")
		require.NoError(t, err)
		pair.serverConn, err = listener.Accept()
		require.NoError(t, err)
		test(t, pair)
	})
}

func writeText(t *testing.T, writer io.Writer, text string) {
	t.Helper()
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
}

// requireReceived reads from conn for one second.
func requireReceived(t *testing.T, conn net.Conn, expectedText string, expectedError error) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
	data, err := io.ReadAll(conn)
	require.ErrorIs(t, err, expectedError)
	require.Equal(t, expectedText, string(data))
}

func TestOneWayPartitionStallsOneDirectionUntilHeal(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.world.PartitionOneWay(pair.client, pair.server)
		writeText(t, pair.clientConn, "first ")
		writeText(t, pair.clientConn, "second")
		writeText(t, pair.serverConn, "reply")
		requireReceived(t, pair.clientConn, "reply", os.ErrDeadlineExceeded)
		require.NoError(t, pair.clientConn.Close())
		requireReceived(t, pair.serverConn, "", os.ErrDeadlineExceeded)
		pair.world.Heal()
		requireReceived(t, pair.serverConn, "first second", nil)
	})
}

func TestWriteToPausedMachineBlocksWhenBufferIsFull(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.server.SetPaused(true)
		require.NoError(t, pair.clientConn.SetWriteDeadline(time.Now().Add(time.Second)))
		count, err := pair.clientConn.Write(make([]byte, 1<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		requireReceived(t, pair.serverConn, "", os.ErrDeadlineExceeded)
		pair.server.SetPaused(false)
		requireReceived(t, pair.serverConn, string(make([]byte, count)), os.ErrDeadlineExceeded)
	})
}

func TestKillResetsConnections(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.server.Kill()
		requireReceived(t, pair.clientConn, "", syscall.ECONNRESET)
	})
}

func TestCrashIsSilentUntilRestart(t *testing.T) {
	runWithPair(t, func(t *testing.T, pair connectedPair) {
		pair.server.Crash()
		writeText(t, pair.clientConn, "request")
		requireReceived(t, pair.clientConn, "", os.ErrDeadlineExceeded)
		pair.server.Start()
		requireReceived(t, pair.clientConn, "", syscall.ECONNRESET)
	})
}

func createSyncedFile(t *testing.T, disk vfs.FS, text string) vfs.File {
	t.Helper()
	file, err := disk.Create("/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writeText(t, file, text)
	require.NoError(t, file.Sync())
	root, err := disk.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	return file
}

func TestCrashLosesOnlyUnsyncedData(t *testing.T) {
	sizes := map[int64]bool{}
	for seed := range uint64(50) {
		machine := simhost.NewWorld(seed).GetMachine("node")
		writeText(t, createSyncedFile(t, machine.Start().Disk, "1234"), "56")
		machine.Crash()
		sizes[machine.ListFiles()[0].Size] = true
	}
	require.Equal(t, map[int64]bool{4: true, 6: true}, sizes)
}

func TestDiskFaults(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	file := createSyncedFile(t, machine.Start().Disk, "1234")
	snapshot := machine.TakeSnapshot()

	machine.SetDiskCapacity(6)
	writeText(t, file, "56")
	_, err := file.Write([]byte("7"))
	require.ErrorIs(t, err, syscall.ENOSPC)

	require.NoError(t, machine.FlipBit("/file", 0))
	content, err := io.ReadAll(io.NewSectionReader(file, 0, 6))
	require.NoError(t, err)
	require.Equal(t, "023456", string(content))

	machine.SetDiskError(syscall.EIO)
	require.ErrorIs(t, file.Sync(), syscall.EIO)

	machine.RestoreSnapshot(snapshot)
	require.Equal(t, []simhost.File{{Path: "/file", Size: 4}}, machine.ListFiles())
	machine.WipeDisk()
	require.Empty(t, machine.ListFiles())
}
