package transport_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

const serverAddress = "server:1"

var serverPeer = transport.Peer{Node: "server", Address: serverAddress}

type echoMessage struct {
	transport.Attachment
	Text  string
	Delay time.Duration
}

var echoMethod = transport.Method[echoMessage, echoMessage]{Name: "test.Echo", Lane: transport.BulkLane}

func startTransports(t *testing.T) (world *simhost.World, client, server *transport.Transport) {
	t.Helper()
	world = simhost.NewWorld(1)
	return world, startServer(t, world, "client"), startServer(t, world, "server")
}

// startServer serves echoMethod on port 1 of machine.
func startServer(t *testing.T, world *simhost.World, machine string) *transport.Transport {
	t.Helper()
	network := world.GetMachine(machine).Start().Network
	server := transport.New(network, slog.New(slog.DiscardHandler))
	server.SetOwnNode(model.NodeID(machine))
	echoMethod.Handle(server, func(_ context.Context, request *echoMessage) (*echoMessage, error) {
		if request.Text == "fail" {
			return nil, errors.New("requested failure")
		}
		time.Sleep(request.Delay)
		request.Parts = [][]byte{bytes.Clone(request.Data)}
		return request, nil
	})
	listener, err := network.Listen(machine + ":1")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(listener) })
	t.Cleanup(func() {
		server.Close()
		serving.Wait()
	})
	return server
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, _ := startTransports(t)
		var calls sync.WaitGroup
		for index := range 20 {
			calls.Go(func() {
				request := &echoMessage{Text: "invalid UTF-8 \xff", Delay: time.Duration(20-index) * time.Second}
				request.Parts = [][]byte{{byte(index)}, bytes.Repeat([]byte{byte(index)}, 1<<index)}
				response, err := echoMethod.Call(t.Context(), client, serverPeer, request)
				if assert.NoError(t, err) {
					assert.Equal(t, request.Text, response.Text)
					assert.Equal(t, bytes.Join(request.Parts, nil), response.Data)
				}
			})
		}
		calls.Wait()
	})
}

func TestOnlyUnusedConnectionsAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client, _ := startTransports(t)
		appendMethod := echoMethod
		appendMethod.Lane = transport.AppendLane
		_, err := appendMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.NoError(t, err)
		_, err = echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{Delay: time.Minute})
		require.NoError(t, err)

		time.Sleep(time.Minute)
		world.Isolate(world.GetMachine("server"))
		_, err = echoMethod.CallWithTimeout(t.Context(), time.Second, client, serverPeer, &echoMessage{})
		require.ErrorIs(t, err, transport.ErrNotSent)
		_, err = appendMethod.CallWithTimeout(t.Context(), time.Second, client, serverPeer, &echoMessage{})
		require.NotErrorIs(t, err, transport.ErrNotSent)
	})
}

func TestCallErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, server := startTransports(t)
		_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{Text: "fail"})
		require.ErrorContains(t, err, "requested failure")
		require.NotErrorIs(t, err, transport.ErrNotSent)

		_, err = echoMethod.Call(t.Context(), client, transport.Peer{Address: "server:2"}, &echoMessage{})
		require.ErrorIs(t, err, transport.ErrNotSent)

		client.SetClusterID(1)
		server.SetClusterID(2)
		_, err = echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.ErrorContains(t, err, "caller belongs to cluster")
	})
}

func TestTimeoutInterruptsBlockedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client, _ := startTransports(t)
		_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.NoError(t, err)

		world.Isolate(world.GetMachine("server"))
		large := &echoMessage{Attachment: transport.Attachment{Parts: [][]byte{make([]byte, 32<<20)}}}
		_, err = echoMethod.CallWithTimeout(t.Context(), time.Second, client, serverPeer, large)
		require.Error(t, err)

		world.Heal()
		response, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{Text: "healed"})
		require.NoError(t, err)
		require.Equal(t, "healed", response.Text)
	})
}

func TestBulkCallsToOwnAddressBypassTheNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, server := startTransports(t)
		server.SetOwnAddress(serverAddress)
		splitMethod := transport.Method[echoMessage, echoMessage]{Name: "test.Split", Lane: transport.BulkLane}
		splitMethod.Handle(server, func(_ context.Context, request *echoMessage) (*echoMessage, error) {
			request.Parts = [][]byte{nil, []byte("<"), bytes.Clone(request.Data), []byte(">")}
			return request, nil
		})
		request := &echoMessage{Text: "local", Attachment: transport.Attachment{Parts: [][]byte{{'a'}, {'b'}}}}
		response, err := splitMethod.Call(t.Context(), server, serverPeer, request)
		require.NoError(t, err)
		require.Equal(t, "local <ab>", response.Text+" "+string(response.Data))

		_, err = echoMethod.Call(t.Context(), server, serverPeer, &echoMessage{Text: "fail"})
		require.ErrorContains(t, err, "requested failure")
		_, err = echoMethod.CallWithTimeout(t.Context(), time.Second, server, serverPeer, &echoMessage{Delay: time.Hour})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, server.GetSentBytes())
	})
}

func TestConnectionsThatSendNothingAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, client, _ := startTransports(t)
		network := world.GetMachine("idle").Start().Network
		var openCount atomic.Int64
		for range 4200 {
			conn, err := network.Dial(t.Context(), serverAddress)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			openCount.Add(1)
			go func() {
				_, _ = conn.Read(make([]byte, 1))
				openCount.Add(-1)
			}()
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, openCount.Load(), int64(4096))
		_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
		require.NoError(t, err)
	})
}
