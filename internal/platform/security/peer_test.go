package security

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
)

func newTestGuard(t testing.TB) *Guard {
	issuer := credential.Issuer{Directory: t.TempDir(), Validity: time.Hour}
	require.NoError(t, issuer.CreateCluster(nil))
	guard, err := New(Config{Directory: filepath.Join(issuer.Directory, "node"), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return guard
}

// connectPeers returns a connection to a listener of guard, and calls serve with its other end.
func connectPeers(t testing.TB, guard *Guard, serve func(net.Conn)) *peerConn {
	network := guard.WrapNetwork(host.NewSystemHost().Network)
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			serve(accepted)
		}
	}()
	conn, err := network.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn.(*peerConn)
}

type countingConn struct {
	net.Conn
	writeCount, writtenBytes int
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount++
	c.writtenBytes += len(data)
	return c.Conn.Write(data)
}

func TestWriteBuffersFillsRecordsAndBatchesWrites(t *testing.T) {
	const recordOverhead = 22 // header, content type and authentication tag in TLS 1.3
	received, output := io.Pipe()
	conn := connectPeers(t, newTestGuard(t), func(accepted net.Conn) { _, _ = io.Copy(output, accepted) })
	socket, random := conn.socket.Conn, rand.NewChaCha8([32]byte{})
	partSizes := rapid.SliceOf(rapid.OneOf(rapid.IntRange(0, 3*batchSize), rapid.IntRange(recordSize-1, recordSize+1)))
	rapid.Check(t, func(t *rapid.T) {
		parts := net.Buffers{{1}}
		for _, size := range partSizes.Draw(t, "part sizes") {
			parts = append(parts, make([]byte, size))
			_, _ = random.Read(parts[len(parts)-1])
		}
		expected, counter, result := slices.Concat(parts...), &countingConn{Conn: socket}, make(chan error)
		conn.socket.Conn = counter
		go func() { result <- conn.WriteBuffers(parts) }()
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(received, actual)
		require.NoError(t, err)
		require.NoError(t, <-result)
		require.True(t, bytes.Equal(expected, actual))
		recordCount := (len(expected) + recordSize - 1) / recordSize
		require.Equal(t, len(expected)+recordCount*recordOverhead, counter.writtenBytes)
		require.LessOrEqual(t, counter.writeCount, 1+len(expected)/(batchSize-recordSize))
	})
}

func TestPeerConnectionFailsOnceItsAuthorityIsRemoved(t *testing.T) {
	guard := newTestGuard(t)
	conn := connectPeers(t, guard, func(accepted net.Conn) { _, _ = io.Copy(accepted, accepted) })
	exchangeByte := func() error {
		require.NoError(t, conn.WriteBuffers(net.Buffers{{1}}))
		_, err := conn.Conn.Read(make([]byte, 1))
		return err
	}
	require.NoError(t, exchangeByte())
	guard.current.Store(newTestGuard(t).current.Load())
	require.Error(t, exchangeByte())
}

// BenchmarkPeerWrite sends messages over loopback. With -cpu 1 it measures the CPU time of both ends.
func BenchmarkPeerWrite(b *testing.B) {
	for _, shape := range []struct{ partCount, partSize int }{{2, 50}, {1000, 200}, {5, 200_000}} {
		parts := slices.Repeat(net.Buffers{make([]byte, shape.partSize)}, shape.partCount)
		for name, write := range map[string]func(*peerConn) error{
			"unmodified": func(conn *peerConn) error { _, err := new(slices.Clone(parts)).WriteTo(conn.Conn); return err },
			"records":    func(conn *peerConn) error { return writeRecords(conn.Conn, parts) },
			"batches":    func(conn *peerConn) error { return conn.WriteBuffers(parts) },
		} {
			b.Run(fmt.Sprintf("%dx%d/%s", shape.partCount, shape.partSize, name), func(b *testing.B) {
				conn := connectPeers(b, newTestGuard(b), func(accepted net.Conn) { _, _ = io.Copy(io.Discard, accepted) })
				b.SetBytes(int64(shape.partCount * shape.partSize))
				for b.Loop() {
					require.NoError(b, write(conn))
				}
			})
		}
	}
}

func TestCertificateBecomesInvalidWithoutAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newTestGuard(t)
		require.True(t, guard.IsCertificateValid())
		time.Sleep(time.Hour + time.Second)
		require.False(t, guard.IsCertificateValid())
	})
}
