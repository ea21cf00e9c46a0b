package host

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

type inputFunction func([]byte) error

func (f inputFunction) HandleInput(data []byte) (isIncomplete bool, err error) { return true, f(data) }

// runWithEventConns calls check for a connection of a batcher and for a dialled one, with and without TLS.
func runWithEventConns(t *testing.T, writeTimeout time.Duration, check func(*testing.T, *EventConn, net.Conn)) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientConfig := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName = "example.com"
	for name, test := range map[string]struct{ isPolled, isEncrypted bool }{
		"dialled": {}, "dialled TLS": {isEncrypted: true}, "polled": {isPolled: true}, "polled TLS": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			batcher := NewReadBatcher()
			t.Cleanup(batcher.poller.close)
			tested, peer := openPipe(t, batcher)
			if test.isPolled {
				tested, peer = peer, tested
			}
			if test.isEncrypted {
				server, client := tls.Server(tested, certificateSource.TLS), tls.Client(peer, clientConfig)
				var handshakes errgroup.Group
				handshakes.Go(func() error { return client.HandshakeContext(t.Context()) })
				require.NoError(t, server.HandshakeContext(t.Context()))
				require.NoError(t, handshakes.Wait())
				tested, peer = server, client
			}
			check(t, NewEventConn(tested, writeTimeout), peer)
			require.NoError(t, GetSocket(peer).Close())
			require.Eventually(t, func() bool { return batcher.taskCount.Load() == 0 }, time.Minute, time.Millisecond)
		})
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestEventConnPassesAllInputBeforeItsEnd(t *testing.T) {
	for _, size := range []int{0, 1, 3 << 20} {
		runWithEventConns(t, time.Minute, func(t *testing.T, conn *EventConn, peer net.Conn) {
			expected := generateBytes(size)
			go func() {
				_, _ = peer.Write(expected)
				_ = GetSocket(peer).(socket).CloseWrite()
			}()
			var received []byte
			require.ErrorIs(t, conn.ServeInput(inputFunction(func(data []byte) error {
				received = append(received, data...)
				return nil
			})), io.EOF)
			require.True(t, bytes.Equal(expected, received))
		})
	}
}

// sendUntilQueued returns the data that it has sent, of which some is not in the socket.
func sendUntilQueued(conn *EventConn) (sent []byte) {
	data := generateBytes(100_000)
	for isQueued := false; !isQueued; {
		conn.Send(data)
		sent = append(sent, data...)
		conn.queue.mutex.Lock()
		isQueued = len(conn.queue.pending) > 3*len(data)
		conn.queue.mutex.Unlock()
	}
	return sent
}

func TestEventConnSendsQueuedOutputInOrder(t *testing.T) {
	runWithEventConns(t, time.Minute, func(t *testing.T, conn *EventConn, peer net.Conn) {
		expected := sendUntilQueued(conn)
		received := make([]byte, len(expected))
		_, err := io.ReadFull(peer, received)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received))
		conn.WaitForOutput()
	})
}

func TestEventConnReadsNoInputWhileItsOutputIsQueued(t *testing.T) {
	runWithEventConns(t, time.Minute, func(t *testing.T, conn *EventConn, peer net.Conn) {
		sent, result := sendUntilQueued(conn), make(chan error, 1)
		_, err := peer.Write([]byte{0})
		require.NoError(t, err)
		go func() {
			result <- conn.ServeInput(inputFunction(func(data []byte) error {
				if len(data) == 0 {
					return nil
				}
				return io.ErrNoProgress
			}))
		}()
		time.Sleep(20 * time.Millisecond)
		conn.queue.mutex.Lock()
		isStillQueued := conn.queue.emptied != nil // A large socket buffer may have taken the output.
		conn.queue.mutex.Unlock()
		require.False(t, isStillQueued && len(result) > 0, "the input was read")
		_, err = io.ReadFull(peer, sent)
		require.NoError(t, err)
		require.ErrorIs(t, <-result, io.ErrNoProgress)
	})
}

func TestEventConnClosesIfItsPeerDoesNotRead(t *testing.T) {
	data := make([]byte, 100_000)
	runWithEventConns(t, time.Hour, func(t *testing.T, conn *EventConn, _ net.Conn) {
		for range 500 {
			conn.Send(data)
		}
		require.ErrorIs(t, conn.ServeInput(inputFunction(func([]byte) error { return nil })), net.ErrClosed)
	})
	runWithEventConns(t, 10*time.Millisecond, func(t *testing.T, conn *EventConn, _ net.Conn) {
		go func() {
			for range 500 { // The queue never reaches its size limit.
				conn.Send(data)
				conn.WaitForOutput()
			}
		}()
		require.ErrorIs(t, conn.ServeInput(inputFunction(func([]byte) error { return nil })), net.ErrClosed)
	})
}

func TestLargeReadOfAnEventConnIsABacklog(t *testing.T) {
	batcher := NewReadBatcher()
	t.Cleanup(batcher.poller.close)
	client, server := openPipe(t, batcher)
	inputs := make(chan struct{})
	go func() {
		_ = NewEventConn(server, time.Minute).ServeInput(inputFunction(func(data []byte) error {
			for range 2 * len(data) { // The test changes the socket between the two sends.
				inputs <- struct{}{}
			}
			return nil
		}))
	}()
	socket := &server.(*polledConn).socket
	for _, isBacklog := range []bool{false, true} {
		_, err := client.Write([]byte{0})
		require.NoError(t, err)
		<-inputs
		if isBacklog {
			socket.mutex.Lock()
			socket.taskReadSize = backlogSize - 1
			socket.mutex.Unlock()
		}
		<-inputs
		require.Eventually(t, func() bool { return batcher.taskCount.Load() == 0 }, time.Minute, time.Millisecond)
		require.Equal(t, isBacklog, batcher.hasBacklog.Load())
	}
}

func TestReadersFollowAnIncreaseOfTheProcessors(t *testing.T) {
	const processorCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	batcher := NewReadBatcher()
	t.Cleanup(batcher.poller.close)
	runtime.GOMAXPROCS(processorCount)
	var readerCount atomic.Int64
	for range processorCount {
		client, server := openPipe(t, batcher)
		go func() {
			_ = NewEventConn(server, time.Minute).ServeInput(inputFunction(func(data []byte) error {
				if len(data) > 0 {
					readerCount.Add(1)
					<-t.Context().Done()
				}
				return nil
			}))
		}()
		_, err := client.Write([]byte{0})
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return readerCount.Load() == processorCount }, 10*time.Second, time.Millisecond)
}
