package state

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	defaultWindow         = 30 * time.Second
	defaultBucket         = 10 * time.Minute
	defaultLookback       = 5 * time.Minute
	defaultReportInterval = 5 * time.Second
	defaultPartitionCount = 256
	defaultShardCount     = 16

	minEpochLength    = 10 * time.Millisecond
	maxPartitionCount = 4096
	maxShardCount     = 256

	// The new owner's network limits a takeover. A node therefore has enough partitions for
	// takeoverNodeCount others to share their replay, unless that exceeds maxTakeoverPartitionCount.
	takeoverNodeCount         = 16
	maxTakeoverPartitionCount = 1024

	// LargeClusterSize is the node count from which epochs keep their full length and the metadata
	// group's nodes hold no partitions or shards. The others then suffice for one replica each.
	LargeClusterSize = GroupSize + GroupSize*defaultShardCount
)

// NewConfiguration returns the configuration of a new cluster of nodeCount nodes. The zero fields of settings and
// limits, and a nil rules.TagKeys, take their defaults.
func NewConfiguration(
	settings model.Settings, limits model.Limits, rules *model.IdentityRules, nodeCount int,
) (Configuration, error) {
	settings, err := ResolveSettings(settings, nodeCount)
	if err != nil {
		return Configuration{}, err
	}
	if rules.TagKeys == nil {
		rules.TagKeys = model.GetDefaultTagKeys()
	}
	limits, err = MergeLimits(GetDefaultLimits(), limits)
	return Configuration{
		ClusterID: rand.Uint64() | 1, Settings: settings, Limits: limits,
		Identity: model.IdentityHistory{rules}, ExpectedNodeCount: nodeCount, FormatVersion: model.LatestFormatVersion,
	}, err
}

// ResolveSettings fills the zero fields of specified with the defaults for a cluster of nodeCount
// nodes, and validates the result.
func ResolveSettings(specified model.Settings, nodeCount int) (model.Settings, error) {
	settings := specified
	settings.Window = cmp.Or(settings.Window, defaultWindow)
	settings.Bucket = cmp.Or(settings.Bucket, defaultBucket)
	settings.Lookback = cmp.Or(settings.Lookback, defaultLookback)

	reportInterval := defaultReportInterval
	if nodeCount < LargeClusterSize {
		reportInterval = min(settings.Window/2, settings.Bucket/5).Truncate(time.Second)
		reportInterval = Clamp(reportInterval, time.Second, defaultReportInterval)
	}
	// Each epoch costs files, peer calls, a metadata version and a pass over every partition (journal/pipeline-cost.md).
	settings.EpochLength = cmp.Or(settings.EpochLength, min(reportInterval/2, model.MaxEpochLength))
	settings.ReportInterval = cmp.Or(settings.ReportInterval, reportInterval)

	roundedNodeCount := 1 << bits.Len(uint(max(nodeCount, 1)-1))
	minPartitionCount := Clamp(takeoverNodeCount*roundedNodeCount, defaultPartitionCount, maxTakeoverPartitionCount)
	settings.PartitionCount = cmp.Or(settings.PartitionCount,
		Clamp(2*roundedNodeCount, minPartitionCount, maxPartitionCount))
	settings.ShardCount = cmp.Or(settings.ShardCount, Clamp(roundedNodeCount/16, defaultShardCount, maxShardCount))

	return settings, errors.Join(
		checkDuration("window", settings.Window, 100*time.Millisecond, time.Hour),
		checkDuration("bucket", settings.Bucket, time.Second, 24*time.Hour),
		checkDuration("lookback", settings.Lookback, time.Millisecond, 24*time.Hour),
		checkDuration("epoch length", settings.EpochLength, minEpochLength, model.MaxEpochLength),
		checkDuration("report interval", settings.ReportInterval, minEpochLength, 10*time.Second),
		checkRange("partition count", settings.PartitionCount, 1, maxPartitionCount),
		checkRange("shard count", settings.ShardCount, 1, maxShardCount),
	)
}

// CheckSettingsMatch returns an error for each specified value that differs from the cluster's.
func CheckSettingsMatch(specified, cluster model.Settings) error {
	return errors.Join(
		checkMatch("window", specified.Window, cluster.Window),
		checkMatch("bucket", specified.Bucket, cluster.Bucket),
		checkMatch("lookback", specified.Lookback, cluster.Lookback),
		checkMatch("epoch length", specified.EpochLength, cluster.EpochLength),
		checkMatch("report interval", specified.ReportInterval, cluster.ReportInterval),
		checkMatch("partition count", specified.PartitionCount, cluster.PartitionCount),
		checkMatch("shard count", specified.ShardCount, cluster.ShardCount),
	)
}

// GetDefaultLimits returns the limits of a cluster that is created without options.
func GetDefaultLimits() model.Limits {
	return model.Limits{Retention: 7 * 24 * time.Hour, MaxGroupTraces: 100_000, MaxBucketLinkedTraces: 2_000_000}
}

// MergeLimits replaces the fields of current that are not zero in change, and validates the result.
func MergeLimits(current, change model.Limits) (model.Limits, error) {
	limits := model.Limits{
		Retention:             cmp.Or(change.Retention, current.Retention),
		MaxGroupTraces:        cmp.Or(change.MaxGroupTraces, current.MaxGroupTraces),
		MaxBucketLinkedTraces: cmp.Or(change.MaxBucketLinkedTraces, current.MaxBucketLinkedTraces),
	}
	return limits, errors.Join(
		checkDuration("retention", limits.Retention, time.Second, 10*365*24*time.Hour),
		checkRange("max_group_traces", limits.MaxGroupTraces, 1000, 10_000_000),
		checkRange("max_bucket_linked_traces", limits.MaxBucketLinkedTraces, 1, 1_000_000_000),
	)
}

func checkMatch[Value comparable](name string, specified, cluster Value) error {
	if cmp.Or(specified, cluster) == cluster {
		return nil
	}
	return fmt.Errorf("%s %v conflicts with the cluster's %s %v, which was fixed when the cluster was created",
		name, specified, name, cluster)
}

func checkDuration(name string, value, lowest, highest time.Duration) error {
	if value%time.Millisecond != 0 {
		return fmt.Errorf("%s %v is not a whole number of milliseconds", name, value)
	}
	return checkRange(name, value, lowest, highest)
}

func checkRange[Value cmp.Ordered](name string, value, lowest, highest Value) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s %v is not between %v and %v", name, value, lowest, highest)
	}
	return nil
}

// Clamp returns the value in [lowest, highest] that is nearest to value.
func Clamp[Value cmp.Ordered](value, lowest, highest Value) Value {
	return max(lowest, min(value, highest))
}
