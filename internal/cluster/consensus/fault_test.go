package consensus_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestFirstWriteWinsUnderFaults")
	seedCount = flag.Uint64("seed-count", 8, "number of seeds of TestFirstWriteWinsUnderFaults")
)

// history checks write-once registers. Such a history is linearizable if all operations on a key report
// the same winner, and none that starts after the first report finds the key absent.
type history struct {
	mutex   sync.Mutex
	winners map[string]string
}

// recordStart returns the winner that an operation on key must report, or "" if none is known yet.
func (h *history) recordStart(key string) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	winner := h.winners[key]
	h.winners[key] = winner
	return winner
}

func (h *history) recordResult(key, winnerAtStart, result string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.winners[key] == "" {
		h.winners[key] = result
	}
	if result != h.winners[key] && (result != "" || winnerAtStart != "") {
		return fmt.Errorf("operation on %s returned %q, expected %q", key, result, h.winners[key])
	}
	return nil
}

// runClient claims and reads the few keys that belong to the current time.
func (f *fixture) runClient(ctx context.Context, random *rand.Rand, operations *history) error {
	start := time.Now()
	for host.Sleep(ctx, time.Duration(random.IntN(200))*time.Millisecond) == nil {
		key, value := fmt.Sprint("key-", int(time.Since(start)/(500*time.Millisecond))-random.IntN(12)), ""
		if random.IntN(2) == 0 {
			value = fmt.Sprintf("%0500d", random.Uint64())
		}
		// A new client for each operation also reaches deposed leaders.
		address := f.Nodes[random.IntN(len(f.Nodes))].Address
		client := consensus.NewClient(f.transport, func() []string { return []string{address} })
		winnerAtStart := operations.recordStart(key)
		if result, err := f.callLeader(client, key, value, 600*time.Millisecond); err == nil {
			if err := operations.recordResult(key, winnerAtStart, result); err != nil {
				return err
			}
		}
	}
	return nil
}

// injectFault applies one random fault. Only the node at dataLossIndex loses synced data.
func (f *fixture) injectFault(random *rand.Rand, dataLossIndex int, snapshots [][]simhost.Snapshot) {
	order := random.Perm(len(f.Nodes))
	node, other, dataLossNode := f.Nodes[order[0]], f.Nodes[order[1]], f.Nodes[dataLossIndex]
	kind := random.IntN(12)
	f.t.Logf("%s fault %d, nodes %v, data loss on node %d", time.Now().Format(time.StampMilli), kind, order, dataLossIndex)
	snapshots[order[0]] = append(snapshots[order[0]], node.Machine.TakeSnapshot())
	switch kind {
	case 0:
		node.Crash()
	case 1:
		for _, restarted := range f.Nodes {
			restarted.Crash()
			restarted.Start()
		}
	case 2, 3, 4:
		restartFromSnapshot(dataLossNode, snapshots[dataLossIndex][random.IntN(len(snapshots[dataLossIndex]))])
	case 5:
		dataLossNode.WipeDisk()
		dataLossNode.Start()
	case 6:
		f.World.Isolate(node.Machine)
	case 7:
		f.World.PartitionOneWay(node.Machine, other.Machine)
	case 8:
		f.setDesiredNodes(order[:3]...)
	case 9:
		node.Machine.ResetConnections()
	default:
		f.endFaults()
	}
}

func (f *fixture) endFaults() {
	f.World.Heal()
	for _, node := range f.Nodes {
		node.Start()
	}
}

func runFaultSchedule(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	f := newFixture(t, seed, 3+random.IntN(3))
	f.World.SetNetworkLatency(simhost.Latency{Min: time.Millisecond, Max: time.Millisecond << random.IntN(7)})
	snapshots := make([][]simhost.Snapshot, len(f.Nodes))
	for index := range snapshots {
		snapshots[index] = []simhost.Snapshot{f.World.GetMachine("client").TakeSnapshot()} // An empty disk.
	}
	operations := &history{winners: map[string]string{}}
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	var clients errgroup.Group
	for index := range uint64(4) {
		clients.Go(func() error { return f.runClient(ctx, rand.New(rand.NewPCG(seed, index+1)), operations) })
	}
	for range 5 {
		dataLossIndex := random.IntN(len(f.Nodes))
		for range 12 {
			time.Sleep(time.Duration(random.Int64N(int64(50 * time.Millisecond << random.IntN(8)))))
			f.injectFault(random, dataLossIndex, snapshots)
		}
		f.endFaults()
		f.writeKeys(1, 10)
		f.waitUntilSettled()
	}
	stopClients()
	require.NoError(t, clients.Wait())
	f.writeKeys(1, 10)
	for key, winner := range operations.winners {
		result, err := f.callLeader(f.client, key, "final", time.Minute)
		require.NoError(t, err)
		require.NoError(t, operations.recordResult(key, winner, result))
		f.expected[key] = result
	}
	f.requireReplicatedState(0)
}

func TestFirstWriteWinsUnderFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runFaultSchedule(t, seed) })
		})
	}
}
