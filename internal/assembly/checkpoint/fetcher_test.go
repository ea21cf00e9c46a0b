package checkpoint

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/testkit/simhost"
)

// takeover is the catalog of a cluster in which node0 has taken over partition 0, whose holders are node1 and node2.
type takeover struct {
	state.View
	t            *testing.T
	world        *simhost.World
	current      atomic.Pointer[state.State]
	discardCount atomic.Int32
	owner        *Store
}

func (c *takeover) GetState() *state.State { return c.current.Load() }

func (c *takeover) WatchState() (*state.State, <-chan struct{}) {
	changed := make(chan struct{})
	time.AfterFunc(100*time.Millisecond, func() { close(changed) })
	return c.GetState(), changed
}

func (c *takeover) DiscardCheckpoints(context.Context, state.CheckpointVersion) error {
	c.discardCount.Add(1)
	return nil
}

// startTakeover starts the owner's fetcher, with both holders marked down and the standby node3 empty.
func startTakeover(t *testing.T) *takeover {
	current := statetest.NewState(t, 4)
	current.CheckpointTime = current.Settings.GetCheckpointInterval(current.Settings.Origin).To
	current.Reported = current.CheckpointTime.Add(time.Minute)
	current.Partitions[0] = state.Assignment{Owner: "node0"}
	current.Checkpoints = []state.CheckpointCopies{{Standby: "node3", Holders: []model.NodeID{"node1", "node2"}}}
	current.Members["node1"].IsDown, current.Members["node2"].IsDown = true, true
	c := &takeover{t: t, world: simhost.NewWorld(1)}
	c.current.Store(current)
	c.owner = c.startStore("node0")
	c.startStore("node3")
	c.owner.SetWaiting(map[model.Partition]bool{0: true})
	var fetching sync.WaitGroup
	fetching.Go(func() { newFetcher(c.owner).run(t.Context()) })
	t.Cleanup(fetching.Wait)
	return c
}

func (c *takeover) startTransport(node model.NodeID) *transport.Transport {
	network := c.world.GetMachine(string(node)).Start().Network
	peers := transport.New(network, slog.New(slog.DiscardHandler))
	peers.SetOwnNode(node)
	listener, err := network.Listen(c.GetState().GetAddress(node))
	require.NoError(c.t, err)
	var serving sync.WaitGroup
	serving.Go(func() { peers.Serve(listener) })
	c.t.Cleanup(serving.Wait)
	c.t.Cleanup(peers.Close)
	return peers
}

func (c *takeover) startStore(node model.NodeID) *Store {
	store, err := Open(Config{
		Disk: vfs.NewMem(), Directory: "/checkpoints", Node: node, Catalog: c, Transport: c.startTransport(node),
		CheckSpace: func() error { return nil }, Fetched: notify.NewSignal(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(c.t, err)
	return store
}

// startHolder starts a node that has every segment before state.Reported.
func (c *takeover) startHolder(node model.NodeID) {
	current := c.GetState()
	covered := model.TimeRange{From: current.Settings.Origin, To: current.Reported}
	c.startStore(node).AddSegment(new(Builder).BuildSegment(0, covered))
}

func TestCheckpointIsFetchedFromADownHolderThatAnswers(t *testing.T) {
	for _, holder := range []model.NodeID{"node1", "node2"} {
		synctest.Test(t, func(t *testing.T) {
			c := startTakeover(t)
			c.startHolder(holder)
			time.Sleep(10 * time.Second)
			require.Equal(t, []model.TimeRange{model.TimeRange(c.GetState().GetCheckpointVersion())}, c.owner.ListRanges(0))
		})
	}
}

func TestEmptyAnswersOfDownHoldersDiscardNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTakeover(t)
		c.startStore("node1")
		c.startStore("node2")
		time.Sleep(time.Minute)
		require.Zero(t, c.discardCount.Load())
	})
}

func TestCallToADownHolderEndsWhenTheOtherReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTakeover(t)
		hung := c.startTransport("node1")
		readMethod.Handle(hung, func(ctx context.Context, _ *readRequest) (*readResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		time.Sleep(5 * time.Second)
		c.startHolder("node2")
		next := c.GetState().Clone()
		next.EditMember("node2").IsDown = false
		c.current.Store(next)
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, c.owner.ListRanges(0))
	})
}
