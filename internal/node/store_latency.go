package node

import (
	"context"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
)

const storeProbeInterval = 250 * time.Millisecond

// probeSlowStore keeps the Raft store's latency current while it is high, until ctx ends. An evicted node has no other
// reads that could show its recovery.
func (n *Node) probeSlowStore(ctx context.Context) error {
	for host.Sleep(ctx, storeProbeInterval) == nil {
		if n.storeDisk.GetLatency() > state.SuspectDiskLatency {
			// Only the durations matter. The store's own operations report a failed or full disk.
			_ = n.storeDisk.ProbeLatency(n.storeDisk.PathJoin(n.getPath("raft"), "probe"))
		}
	}
	return nil
}
