package host

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

// openPipe returns a dialled connection and its other end, which belongs to batcher.
func openPipe(t *testing.T, batcher *ReadBatcher) (dialled, accepted net.Conn) {
	listener, err := tcpNetwork{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err = tcpNetwork{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err = batcher.WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return dialled, accepted
}

func TestConnectionsConformToNetConn(t *testing.T) {
	for name, test := range map[string]struct {
		interval  time.Duration
		isDialled bool
	}{"dialled": {isDialled: true}, "immediate": {}, "batched": {interval: time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			batcher := NewReadBatcher()
			batcher.SetInterval(test.interval)
			go func(ctx context.Context) { _ = batcher.Run(ctx) }(t.Context())
			nettest.TestConn(t, func() (tested, peer net.Conn, stop func(), err error) {
				if peer, tested = openPipe(t, batcher); test.isDialled {
					tested, peer = peer, tested
				}
				return tested, peer, func() { _, _ = tested.Close(), peer.Close() }, nil
			})
		})
	}
}

func TestDeferredInputWakesItsReaderOnceDeferringEnds(t *testing.T) {
	for name, wakeReaders := range map[string]func(*ReadBatcher){
		"batch":         func(b *ReadBatcher) { b.poller.startBatch() },
		"zero interval": func(b *ReadBatcher) { b.SetInterval(0) },
	} {
		t.Run(name, func(t *testing.T) {
			batcher := NewReadBatcher()
			t.Cleanup(batcher.poller.close)
			batcher.SetInterval(time.Hour)
			client, server := openPipe(t, batcher)
			attempts := make(chan struct{}, 2)
			go func() {
				_ = server.(*polledConn).waiter.Read(func(uintptr) bool {
					attempts <- struct{}{}
					return false
				})
			}()
			<-attempts
			_, err := client.Write([]byte("x"))
			require.NoError(t, err)
			require.Never(t, func() bool { return len(attempts) > 0 }, 50*time.Millisecond, 10*time.Millisecond)
			wakeReaders(batcher)
			<-attempts
		})
	}
}

func TestEachEndOfDeferringWakesTheReader(t *testing.T) {
	batcher := NewReadBatcher()
	t.Cleanup(batcher.poller.close)
	client, server := openPipe(t, batcher)
	go func() { _, _ = io.Copy(server, server) }()
	require.NoError(t, client.SetReadDeadline(time.Now().Add(30*time.Second)))
	for range 100 {
		batcher.SetInterval(time.Hour)
		_, err := client.Write([]byte("x"))
		require.NoError(t, err)
		batcher.SetInterval(0)
		_, err = client.Read(make([]byte, 1))
		require.NoError(t, err)
	}
}

func TestBatchPollsAgainAfterALargeRead(t *testing.T) {
	for result, isBacklog := range map[readResult]bool{
		{size: backlogSize - 1}: false, {size: backlogSize}: true,
		{size: partialBacklogSize - 1, isIncomplete: true}: false, {size: partialBacklogSize, isIncomplete: true}: true,
	} {
		batcher := NewReadBatcher()
		t.Cleanup(batcher.poller.close)
		_, server := openPipe(t, batcher)
		batcher.BeginTask()
		server.(*polledConn).socket.endRead(result)
		require.Equal(t, isBacklog, batcher.hasBacklog.Load())
		require.True(t, batcher.runBatch(nil))
		require.False(t, batcher.hasBacklog.Load())
	}
}

func TestExtendedDeadlineStillExpires(t *testing.T) {
	batcher := NewReadBatcher()
	t.Cleanup(batcher.poller.close)
	_, server := openPipe(t, batcher)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	time.AfterFunc(5*time.Millisecond, func() { _ = server.SetReadDeadline(time.Now().Add(40 * time.Millisecond)) })
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestWriteBuffersResumesPartialWrites(t *testing.T) {
	batcher := NewReadBatcher()
	t.Cleanup(batcher.poller.close)
	client, server := openPipe(t, batcher)
	// There are more than maxVectorCount buffers, some are empty, and together they exceed the socket buffers.
	var buffers net.Buffers
	for index := range 3 * maxVectorCount {
		buffers = append(buffers, bytes.Repeat([]byte{byte(index), byte(index >> 8), 1}, index%5*1001))
	}
	result := make(chan error, 1)
	go func() {
		result <- client.(*tcpConn).WriteBuffers(buffers)
		_ = client.Close()
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.NoError(t, <-result)
	require.True(t, bytes.Equal(bytes.Join(buffers, nil), received))
}
