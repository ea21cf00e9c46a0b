package consensus_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/testkit/simhost"
)

func (f *fixture) waitForFailover() {
	f.t.Helper()
	f.WaitForNode("another node replaces node0 as leader", func(node *consensustest.Node) bool {
		return node.GetStatus(testGroup).IsLeader && !f.Nodes[0].GetStatus(testGroup).IsLeader
	})
}

func TestOnlyLeaderServesRequests(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, f *fixture) {
		for _, node := range f.Nodes[1:] {
			_, err := f.getGroup(node).Propose(t.Context(), []byte("key=value"))
			require.ErrorIs(t, err, consensus.ErrNotLeader)
			require.ErrorIs(t, f.getGroup(node).WaitForReadBarrier(t.Context()), consensus.ErrNotLeader)
		}
		followerClient := consensus.NewClient(f.transport, func() []string { return []string{f.Nodes[1].Address} })
		winner, err := f.callLeader(followerClient, "key0", "second", time.Minute)
		require.NoError(t, err)
		require.Equal(t, f.expected["key0"], winner)
		require.True(t, f.Nodes[0].GetStatus(testGroup).IsSettled)
		require.Empty(t, f.Nodes[3].Machine.ListFiles(), "a node without replicas opens no store")
		f.requireReplicatedState(0)
	})
}

func TestConcurrentProposalsExceedByteBudget(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		group := f.getGroup(f.Nodes[0])
		_, err := group.Propose(t.Context(), make([]byte, consensus.MaxCommandSize+1))
		require.ErrorContains(t, err, "command size")
		var proposals errgroup.Group
		for index := range 5 {
			key, value := fmt.Sprint("key-large", index), string(make([]byte, 4<<20))
			f.expected[key] = value
			proposals.Go(func() error {
				_, err := group.Propose(t.Context(), []byte(key+"="+value))
				return err
			})
		}
		require.NoError(t, proposals.Wait())
		f.requireReplicatedState(0)
	})
}

func TestLeadershipFailsOverAndReturns(t *testing.T) {
	faults := map[string]func(f *fixture, leader, follower *simhost.Machine){
		"crash":            func(f *fixture, _, _ *simhost.Machine) { f.Nodes[0].Crash() },
		"partition":        func(f *fixture, leader, follower *simhost.Machine) { f.World.Partition(leader, follower) },
		"outgoing blocked": func(f *fixture, leader, follower *simhost.Machine) { f.World.PartitionOneWay(leader, follower) },
		"incoming blocked": func(f *fixture, leader, follower *simhost.Machine) { f.World.PartitionOneWay(follower, leader) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				group, leaderships := f.getGroup(f.Nodes[0]), make(chan context.Context, 2)
				go group.RunWhileLeader(t.Context(), func(ctx context.Context) {
					leaderships <- ctx
					<-ctx.Done()
				})
				leadership := <-leaderships
				injectFault(f, f.Nodes[0].Machine, f.Nodes[1].Machine)
				injectFault(f, f.Nodes[0].Machine, f.Nodes[2].Machine)
				require.Error(t, group.WaitForReadBarrier(t.Context()))
				f.waitForFailover()
				<-leadership.Done()
				f.writeKeys(5, 10)
				f.World.Heal()
				f.Nodes[0].Start()
				f.requireReplicatedState(0)
			})
		})
	}
}

func TestLeadershipSkipsUnreachablePreferredNode(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.World.Partition(f.Nodes[0].Machine, f.Nodes[1].Machine)
		f.setDesiredNodes(1, 2, 0)
		f.WaitUntil("node0 has handed over", func() bool { return !f.Nodes[0].GetStatus(testGroup).IsLeader })
		f.writeKeys(1, 10)
	})
}

func TestReplicasMoveWithMultiChunkSnapshots(t *testing.T) {
	runInVirtualTime(t, 6, func(_ *testing.T, f *fixture) {
		f.writeKeys(12, 300<<10)
		f.Nodes[2].Crash()
		f.setDesiredNodes(3, 4, 5)
		f.requireReplicatedState(0)
		f.Nodes[2].Start()
		f.WaitUntil("the removed replica runs", func() bool { return f.Nodes[2].GetInstance().Service.GetStoredBytes() > 0 })
		f.requireReplicatedState(0)
	})
}

func TestReceiverCrashesDuringSnapshot(t *testing.T) {
	runInVirtualTime(t, 4, func(_ *testing.T, f *fixture) {
		f.writeKeys(12, 300<<10)
		f.World.SetNetworkLatency(simhost.Latency{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond})
		f.setDesiredNodes(0, 1, 3)
		const step = 100 * time.Millisecond
		for uptime := step; f.Nodes[3].GetStatus(testGroup).AppliedIndex == 0; uptime += step {
			f.Nodes[3].Crash()
			f.Nodes[3].Start()
			time.Sleep(uptime)
		}
		f.requireReplicatedState(0)
	})
}

// The tests of disk faults run in real time, because Pebble holds mutexes across disk operations.

func TestLeaderWithHungDiskLosesLeadership(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3)
	f.waitUntilSettled()
	f.Nodes[0].Machine.SetDiskHung(true)
	f.writeKeys(1, 10)
	f.waitForFailover()
	f.writeKeys(5, 10)
	f.Nodes[0].Machine.SetDiskHung(false)
	f.setDesiredNodes(1, 0, 2)
	f.requireReplicatedState(0)
}

func TestGroupProgressesOnSlowDisks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3)
	f.waitUntilSettled()
	for _, node := range f.Nodes[1:] {
		node.Machine.SetSyncLatency(simhost.Latency{Min: 1500 * time.Millisecond, Max: 2 * time.Second})
		defer node.Machine.SetSyncLatency(simhost.Latency{})
	}
	f.Nodes[0].Crash()
	f.writeKeys(1, 10)
}

func TestDiskErrorStopsOnlyItsNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3)
	f.waitUntilSettled()
	// The larger value makes Pebble rotate its write-ahead log within the failing commit.
	for _, valueSize := range []int{10, 1 << 20} {
		f.Nodes[1].Machine.SetDiskError(syscall.EIO)
		f.writeKeys(1, valueSize)
		require.ErrorContains(t, f.Nodes[1].WaitForExit(), syscall.EIO.Error())
		f.Nodes[1].Machine.SetDiskError(nil)
		f.Nodes[1].Start()
		f.requireReplicatedState(0)
	}
}

func TestFollowerBehindTruncatedLogReceivesSnapshot(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[2].Crash()
		f.exceedLogSizeLimit()
		f.Nodes[2].Start()
		f.requireReplicatedState(0)
		require.Equal(t, 1, f.countInstalledSnapshots(2))
	})
}

func (f *fixture) exceedLogSizeLimit() {
	command := append([]byte("key0="), make([]byte, 1<<20)...)
	for range 70 {
		_, err := f.getGroup(f.Nodes[0]).Propose(f.t.Context(), command)
		require.NoError(f.t, err)
	}
	time.Sleep(time.Second)
}

func (f *fixture) countInstalledSnapshots(nodeIndex int) int {
	families, err := f.Nodes[nodeIndex].GetInstance().Metrics.(prometheus.Gatherer).Gather()
	require.NoError(f.t, err)
	counts := map[string]int{}
	for _, family := range families {
		counts[family.GetName()] = int(family.Metric[0].GetCounter().GetValue())
	}
	return counts["flowdedup_raft_snapshots_installed_total"]
}

func TestLogIsKeptDuringAnInterruptedSnapshot(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, f *fixture) {
		f.writeKeys(24, 1<<20)
		f.World.SetNetworkLatency(simhost.Latency{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
		f.setDesiredNodes(0, 1, 3)
		time.Sleep(2 * time.Second)
		f.World.Isolate(f.Nodes[3].Machine)
		f.exceedLogSizeLimit()
		require.Zero(t, f.countInstalledSnapshots(3))
		f.World.Heal()
		f.requireReplicatedState(0)
		require.Equal(t, 1, f.countInstalledSnapshots(3))
	})
}

func TestSnapshotContinuesAfterFailedChunks(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"connection resets": func(f *fixture) { f.Nodes[3].Machine.ResetConnections() },
		"lost responses": func(f *fixture) {
			f.World.PartitionOneWay(f.Nodes[3].Machine, f.Nodes[0].Machine)
			time.Sleep(25 * time.Second)
			f.World.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInVirtualTime(t, 4, func(t *testing.T, f *fixture) {
				f.writeKeys(24, 1<<20)
				f.World.SetNetworkLatency(simhost.Latency{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
				f.setDesiredNodes(0, 1, 3)
				// A chunk takes a round trip, so no interval suffices for the whole snapshot.
				for faultCount := 0; f.Nodes[3].GetStatus(testGroup).AppliedIndex == 0; faultCount++ {
					require.Less(t, faultCount, 40, "the snapshot makes no progress")
					time.Sleep(1500 * time.Millisecond)
					interrupt(f)
				}
				f.requireReplicatedState(0)
			})
		})
	}
}

// The second proposal reuses the buffer of the first, which is safe only while the Raft library copies proposals.
func TestUncommittedProposalsKeepTheirContent(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.World.SetNetworkLatency(simhost.Latency{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
		for _, key := range []string{"keyA", "keyB"} {
			f.expected[key] = strings.Repeat(key, 30_000)
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, err := f.getGroup(f.Nodes[0]).Propose(ctx, []byte(key+"="+f.expected[key]))
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		f.requireReplicatedState(0)
	})
}
