//go:build long

package test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// addStoreReadDelays returns, for each node of c, a flag that makes every read of its Raft store's files take 900 ms.
func addStoreReadDelays(c *simcluster.Cluster) []atomic.Bool {
	isSlow := make([]atomic.Bool, len(c.Hosts))
	for index := range c.Hosts {
		c.Hosts[index].Disk = errorfs.Wrap(c.Hosts[index].Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSlow[index].Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/raft/") {
				time.Sleep(900 * time.Millisecond)
			}
			return nil
		}))
	}
	return isSlow
}

// buildLinkedFlows returns 20 new flows. From round 20 on, they link to the traces of the earlier rounds, so that the
// shards read those from their stores.
func buildLinkedFlows(round int) (spans []harness.Span) {
	for number := 20 * round; number < 20*(round+1); number++ {
		span := harness.Span{Trace: harness.NewTraceID(number), Name: fmt.Sprint("flow-", number)}
		if round >= 20 {
			span.Links = []model.TraceID{harness.NewTraceID(number * 21 % 400)}
		}
		spans = append(spans, span)
	}
	return spans
}

func TestNodeWithASlowRaftStoreIsEvictedUntilItRecovers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 2 * time.Second, Bucket: 5 * time.Second, Lookback: 10 * time.Second, ShardCount: 2,
		})
		isSlow := addStoreReadDelays(c)
		c.StartNodes()
		c.WaitUntilReady()
		time.Sleep(time.Minute)
		status, err := c.Client.GetStatus(t.Context())
		require.NoError(t, err)
		slow := slices.IndexFunc(status.Nodes, func(n api.Node) bool { return n.LeaderCount > 0 && n.ID != status.Leader })
		healthy := (slow + 1) % len(c.Hosts)
		c.Client = c.NewClient(healthy)
		requireState := func(expected api.NodeState) {
			status, err := c.Client.GetStatus(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, status.Nodes[slow].State)
		}
		var arrival time.Time
		for round := range 200 {
			isSlow[slow].Store(round >= 30)
			arrival = c.SendSpansTo(healthy, buildLinkedFlows(round)...)
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Second)
		buckets, err := c.Client.ListBuckets(t.Context())
		require.NoError(t, err)
		for _, bucket := range buckets {
			require.True(t, bucket.State == api.BucketSealed || bucket.End.After(arrival), "%s is late", bucket.End)
		}
		requireState(api.NodeDiskFailed)
		isSlow[slow].Store(false)
		time.Sleep(time.Minute)
		requireState(api.NodeUp)
	})
}
