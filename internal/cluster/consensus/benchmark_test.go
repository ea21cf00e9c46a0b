//go:build unix

package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// startSystemGroups runs 16 groups on three services with real files and sockets. It returns the
// handles of the first service once that leads them all.
func startSystemGroups(b *testing.B) (groups []*consensus.Group) {
	directory := b.TempDir()
	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	var peers []consensus.Peer
	var services []*consensus.Service
	for index := range 3 {
		system, logger := host.NewSystemHost(), slog.New(slog.DiscardHandler)
		listener, err := system.Network.Listen("127.0.0.1:0")
		require.NoError(b, err)
		config := consensus.Config{
			Host: system, Directory: filepath.Join(directory, fmt.Sprint(index)),
			Process: model.Process{Node: model.NodeID(fmt.Sprint(index))},
			Address: listener.Addr().String(), Transport: transport.New(system.Network, logger), Logger: logger,
		}
		service, err := consensus.New(config)
		require.NoError(b, err)
		context.AfterFunc(b.Context(), config.Transport.Close)
		running.Go(func() { config.Transport.Serve(listener) })
		running.Go(func() { assert.NoError(b, service.Run(b.Context())) })
		peers = append(peers, consensus.Peer{Node: config.Process.Node, Address: config.Address})
		services = append(services, service)
	}
	for _, service := range services {
		for shard := range model.Shard(16) {
			groups = append(groups, service.OpenGroup(consensus.GetShardGroup(shard), &claimMachine{}))
			groups[len(groups)-1].SetPlacement(consensus.Placement{Founders: peers, Desired: peers})
		}
	}
	for _, group := range groups[:16] {
		require.Eventually(b, func() bool { return group.GetStatus().IsSettled }, time.Minute, 10*time.Millisecond)
	}
	return groups[:16]
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPropose stores one value per group and iteration, under random keys. The CPU time is that
// of all three replicas.
func BenchmarkPropose(b *testing.B) {
	for _, valueSize := range []int{4 << 10, 256 << 10} {
		b.Run(fmt.Sprint(valueSize), func(b *testing.B) {
			groups := startSystemGroups(b)
			var value []byte
			for len(value) < valueSize {
				value = fmt.Appendf(value, "%x http.response.status_code ", rand.Uint64())
			}
			start := getCPUTime(b)
			for b.Loop() {
				var proposals errgroup.Group
				for _, group := range groups {
					proposals.Go(func() error {
						_, err := group.Propose(b.Context(), append(fmt.Appendf(nil, "%x=", rand.Uint64()), value...))
						return err
					})
				}
				require.NoError(b, proposals.Wait())
			}
			b.SetBytes(int64(len(groups) * valueSize))
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N*len(groups)*valueSize), "cpu-ns/B")
		})
	}
}

func BenchmarkIdleGroups(b *testing.B) {
	startSystemGroups(b)
	start := getCPUTime(b)
	for b.Loop() {
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(100*float64(getCPUTime(b)-start)/float64(3*b.Elapsed()), "cpu-%/node")
}
