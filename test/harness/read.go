package harness

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// GetBucketStart returns the start of the bucket that contains moment.
func (c *Cluster) GetBucketStart(moment time.Time) time.Time {
	return model.Time(moment.UnixMilli()).Truncate(c.Bucket).UTC()
}

// WaitUntilTime waits until cluster time has reached moment, and returns the cluster time.
func (c *Cluster) WaitUntilTime(moment time.Time) time.Time {
	c.t.Helper()
	time.Sleep(time.Until(moment))
	var status *api.Status
	WaitUntil(c.t, func(ctx context.Context) (err error) {
		if status, err = c.GetLiveNode().Client.GetStatus(ctx); err == nil && !status.Time.After(moment) {
			return fmt.Errorf("cluster time is %s, expected after %s", status.Time, moment)
		}
		return err
	})
	return status.Time
}

// WaitForNextBucket waits until a new bucket has begun on every node, and returns its start.
func (c *Cluster) WaitForNextBucket() time.Time {
	c.t.Helper()
	const maxClockDifference = 100 * time.Millisecond
	start := c.GetBucketStart(c.WaitUntilTime(time.Unix(0, 0))).Add(c.Bucket)
	c.WaitUntilTime(start.Add(maxClockDifference))
	return start
}

// WaitUntilSealed waits until the bucket that contains arrival and all earlier ones are sealed, and returns it.
func (c *Cluster) WaitUntilSealed(arrival time.Time) api.Bucket {
	c.t.Helper()
	start := c.GetBucketStart(arrival)
	var sealed api.Bucket
	WaitUntil(c.t, func(ctx context.Context) error {
		buckets, err := c.GetLiveNode().Client.ListBuckets(ctx)
		if err != nil {
			return err
		}
		for _, sealed = range buckets {
			if sealed.State != api.BucketSealed {
				break
			}
			if sealed.Start.Equal(start) {
				return nil
			}
		}
		return fmt.Errorf("bucket %s is not sealed", api.FormatTime(start))
	})
	return sealed
}

// ReadRecords returns the records, with their spans, of the bucket that contains arrival.
func (c *Cluster) ReadRecords(arrival time.Time) []*api.Record {
	c.t.Helper()
	var records []*api.Record
	WaitUntil(c.t, func(ctx context.Context) error {
		records = nil
		for record, err := range c.GetLiveNode().Client.ListRepresentatives(ctx, c.GetBucketStart(arrival), nil) {
			if err != nil {
				return err
			}
			records = append(records, record)
		}
		return nil
	})
	return records
}

// ReadSealedRecords waits until every bucket from that of firstArrival to that of lastArrival is sealed, and returns
// their records.
func (c *Cluster) ReadSealedRecords(firstArrival, lastArrival time.Time) []*api.Record {
	c.t.Helper()
	c.WaitUntilSealed(lastArrival)
	var records []*api.Record
	for start := c.GetBucketStart(firstArrival); !start.After(lastArrival); start = start.Add(c.Bucket) {
		records = append(records, c.ReadRecords(start)...)
	}
	return records
}

// GetStats returns the cluster-wide counters.
func (c *Cluster) GetStats() *api.Stats {
	c.t.Helper()
	var stats *api.Stats
	WaitUntil(c.t, func(ctx context.Context) (err error) {
		stats, err = c.GetLiveNode().Client.GetStats(ctx)
		return err
	})
	return stats
}

// DecodeTraces parses OTLP/JSON, such as api.Record.Traces.
func (c *Cluster) DecodeTraces(data []byte) ptrace.Traces {
	c.t.Helper()
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(data)
	require.NoError(c.t, err)
	return traces
}
