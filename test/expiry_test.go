//go:build long

package test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestStepOfClusterTimeKeepsBucketsAndIngest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const step = 90 * 24 * time.Hour
		c := simcluster.New(t, model.Settings{Window: 2 * time.Second, Bucket: time.Hour, PartitionCount: 8, ShardCount: 2})
		c.StartNodes()
		c.WaitUntilReady()
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "before"})
		for _, machine := range c.Machines {
			machine.SetClockOffset(step)
		}
		time.Sleep(time.Minute)
		status, err := c.Client.GetStatus(t.Context())
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(step), status.Time, time.Second)
		require.Equal(t, api.HealthOK, status.Health, status.Problems)
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "after"})
		time.Sleep(30 * time.Second)
		for number := range 2 {
			_, err := c.Client.GetTrace(t.Context(), harness.NewTraceID(1+number), nil)
			require.NoError(t, err)
		}
		buckets, err := c.Client.ListBuckets(t.Context())
		require.NoError(t, err)
		require.Less(t, len(buckets), 5, "the empty buckets of the step are omitted")

		for _, machine := range c.Machines {
			machine.SetClockOffset(0)
		}
		_, err = c.Client.ChangeConfig(t.Context(), api.ConfigChange{Retention: new(api.Duration(time.Second))})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		_, err = c.Client.GetTrace(t.Context(), harness.NewTraceID(1), nil)
		require.ErrorContains(t, err, "not stored")
		status, err = c.Client.GetStatus(t.Context())
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(status.Notices), "ahead of most wall clocks")
	})
}

func TestUpgradeRecordsTheOptionsOfEveryNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Executable: harness.Releases[0].BuildBinary(t), Flags: []string{"--retention=30d"},
	})
	(&upgrade{t: t, Cluster: cluster}).migrateCluster()
	node := cluster.Nodes[1]
	harness.RunCommand(t, "config", "set", "--api", node.API, "--retention=1d", "--yes")
	harness.WaitUntil(t, func(ctx context.Context) error {
		status, err := node.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		// The first notice names the tag keys that the release lacked.
		if len(status.Notices) != 2 || !strings.HasSuffix(status.Notices[1].Description, ": node-0 node-1 node-2.") {
			return fmt.Errorf("the notices %v do not name the option of every node", status.Notices)
		}
		return nil
	})
	node.Restart()
	config, err := node.Client.GetConfig(t.Context())
	require.NoError(t, err)
	require.Equal(t, api.Duration(24*time.Hour), config.Retention)
}
