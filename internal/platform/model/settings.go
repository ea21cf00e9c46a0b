package model

import "time"

// MaxEpochLength is the longest epoch whose arrival offsets fit in a span summary.
const MaxEpochLength = time.Second

// Settings are the cluster-wide settings that are fixed when the cluster is created. Durations
// are whole milliseconds.
type Settings struct {
	Window   time.Duration
	Bucket   time.Duration
	Lookback time.Duration
	// EpochLength is at most MaxEpochLength.
	EpochLength    time.Duration
	ReportInterval time.Duration
	PartitionCount int
	ShardCount     int
	// Origin is the start of the first report interval. No span arrives before it.
	Origin Time
}

// Limits are the cluster-wide settings that can change at any time.
type Limits struct {
	Retention             time.Duration
	MaxGroupTraces        int
	MaxBucketLinkedTraces int
}

// GetEpoch returns the epoch that contains t.
func (s Settings) GetEpoch(t Time) Epoch { return Epoch(int64(t) / s.EpochLength.Milliseconds()) }

// GetEpochStart returns the first millisecond of epoch.
func (s Settings) GetEpochStart(epoch Epoch) Time {
	return Time(int64(epoch) * s.EpochLength.Milliseconds())
}

// GetBucket returns the bucket that contains t.
func (s Settings) GetBucket(t Time) TimeRange {
	start := t.Truncate(s.Bucket)
	return TimeRange{From: start, To: start.Add(s.Bucket)}
}

// GetInterval returns the report interval that contains t. Intervals never cross a bucket end.
func (s Settings) GetInterval(t Time) TimeRange {
	bucket := s.GetBucket(t)
	start := bucket.From + (t - bucket.From).Truncate(s.ReportInterval)
	return TimeRange{From: start, To: min(start.Add(s.ReportInterval), bucket.To)}
}

// GetCheckpointInterval returns the checkpoint interval that contains t. The intervals consist of whole epochs. They
// are as long as report intervals, unless a window and a lookback would then have over maxCheckpointIntervals.
func (s Settings) GetCheckpointInterval(t Time) TimeRange {
	const maxCheckpointIntervals = 128
	length := max(s.ReportInterval, (s.Window+s.Lookback)/maxCheckpointIntervals, s.EpochLength).Truncate(s.EpochLength)
	start := t.Truncate(length)
	return TimeRange{From: start, To: start.Add(length)}
}
