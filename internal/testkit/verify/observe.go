package verify

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// readsPerBucket is the number of sample reads of an unsealed bucket per bucket length.
const readsPerBucket = 4

// observedBucket is what the API has shown of one bucket.
type observedBucket struct {
	startMs  int64
	isSealed bool
	// lastUnsealedMs and sealedMs are the cluster times of the polls before and after sealing. 0 means no such poll.
	lastUnsealedMs, sealedMs int64
	// retainedFromAtSealMs is the oldest bucket of the first list that showed this one sealed.
	retainedFromAtSealMs int64
	nextReadTime         time.Time
	readCount            int
	// lastOpenTime, unless zero, is the local time before the last poll that showed the bucket open.
	lastOpenTime time.Time
	// hasSealedRead is true after a read since sealing, and hasFinalRead if such a read had all records.
	hasSealedRead, hasFinalRead bool

	mutex   sync.Mutex                // protects the following fields during a read
	records map[hexID]*observedRecord // by fingerprint, only this shard's
	// lastIncompleteMs is the latest stored_at of an incomplete shape of any client. hasTornShapes is true if such a
	// shape has may_be_partial.
	lastIncompleteMs int64
	hasTornShapes    bool
	// hasOtherRecords is true if a read had a record that the ledger will lack.
	hasOtherRecords bool
}

func (v *verifier) getPollInterval() time.Duration {
	return min(v.config.Bucket/readsPerBucket, time.Second)
}

func (v *verifier) listBuckets() []*observedBucket {
	var buckets []*observedBucket
	for _, startMs := range slices.Sorted(maps.Keys(v.buckets)) {
		buckets = append(buckets, v.buckets[startMs])
	}
	return buckets
}

// pollBuckets updates the states of the run's buckets. It reads a sample of each bucket periodically until it is
// sealed, and once immediately after that.
func (v *verifier) pollBuckets(ctx context.Context) error {
	nowMs, isKnown := v.history.EstimateClusterTime()
	if !isKnown {
		return nil
	}
	var list struct {
		Buckets []apiBucket `json:"buckets"`
	}
	pollTime := time.Now()
	if err := v.client.getJSON(ctx, "/api/v1/buckets", &list); err != nil {
		return err
	}
	firstMs, latestMs := v.history.ConvertInterval(v.startTime)
	firstMs = v.timing.getBucketStart(firstMs - clockToleranceMs)
	if len(list.Buckets) > 0 {
		if openMs := list.Buckets[len(list.Buckets)-1].Start.UnixMilli(); openMs > latestMs {
			latestMs = openMs + v.timing.bucket // Cluster time has stepped forward since the last acknowledgement.
		}
		v.removeExpiredBuckets(firstMs, list.Buckets[0].Start.UnixMilli(), latestMs)
	}
	var due []*observedBucket
	for _, listed := range list.Buckets {
		startMs := listed.Start.UnixMilli()
		if startMs < max(firstMs, v.retainedFromMs) {
			v.ledger.HasOtherRecords = v.ledger.HasOtherRecords || listed.TraceCount > 0
			continue
		}
		if v.buckets[startMs] == nil {
			v.buckets[startMs] = &observedBucket{startMs: startMs, records: map[hexID]*observedRecord{}}
		}
		if listed.State == "open" {
			v.buckets[startMs].lastOpenTime = pollTime
		}
		bucket := v.buckets[startMs]
		if !bucket.isSealed {
			bucket.retainedFromAtSealMs = list.Buckets[0].Start.UnixMilli()
		}
		if v.updateState(bucket, listed.State, nowMs) {
			due = append(due, bucket)
		}
	}
	for _, bucket := range due {
		bucket.nextReadTime = time.Now().Add(v.config.Bucket / readsPerBucket)
		if err := v.sampleBucket(ctx, bucket); err != nil {
			return err
		}
	}
	return nil
}

// sampleBucket reads SampleSize records of bucket. Of a sealed bucket that can expire before the final read, it reads
// everything that the checks need.
func (v *verifier) sampleBucket(ctx context.Context, bucket *observedBucket) error {
	canExpire := time.Since(v.startTime)+v.config.Bucket+v.config.SealTimeout > v.identities.Retention.Duration
	if !bucket.isSealed || !canExpire {
		return v.readBucket(ctx, bucket, v.config.SampleSize)
	}
	if err := v.updateIdentities(ctx, 0); err != nil {
		return err
	}
	if err := v.readOtherLateSpans(ctx, bucket.startMs); err != nil {
		return err
	}
	return v.readBucket(ctx, bucket, math.MaxInt)
}

// removeExpiredBuckets handles a list that starts at listedMs and was read by nowMs. firstMs is the run's first bucket.
// An expired bucket that has a final read stays in v.buckets, and is checked like a retained one.
func (v *verifier) removeExpiredBuckets(firstMs, listedMs, nowMs int64) {
	if listedMs < v.retainedFromMs {
		v.violations.addViolation(RuleUniqueness, "bucket %s had expired and is listed again", formatTime(listedMs))
	}
	mayHaveExpired := listedMs+v.identities.Retention.Milliseconds() <= nowMs+clockToleranceMs
	for startMs := max(firstMs, v.retainedFromMs); startMs < listedMs; startMs += v.timing.bucket {
		bucket := v.buckets[startMs]
		if bucket != nil && (!mayHaveExpired || v.isRetainedByLocalClock(bucket)) {
			v.violations.addViolation(RuleUniqueness, "bucket %s has expired before its retention of %s has ended",
				formatTime(startMs), v.identities.Retention)
		}
		if bucket == nil && !mayHaveExpired {
			continue // It may precede the cluster. Otherwise its flows are reported as missing.
		}
		if v.retainedFromMs = startMs + v.timing.bucket; bucket == nil || !bucket.hasFinalRead {
			delete(v.buckets, startMs)
			v.ledger.ExpiredBeforeMs = v.retainedFromMs
			v.ledger.HasUnattributedLateSpans = v.hasOtherLateSpans()
		}
	}
}

// isRetainedByLocalClock does not depend on cluster time, whose steps age no bucket from format version 5 on.
func (v *verifier) isRetainedByLocalClock(bucket *observedBucket) bool {
	const maxSlewPercent = 1
	minAge := v.identities.Retention.Duration/100*(100-maxSlewPercent) - clockToleranceMs*time.Millisecond
	return v.identities.FormatVersion >= 5 && time.Since(bucket.lastOpenTime) < minAge
}

// updateState records that bucket had the given state after nowMs, and reports whether a sample read is due.
func (v *verifier) updateState(bucket *observedBucket, state string, nowMs int64) bool {
	switch isSealed := state == "sealed"; {
	case bucket.isSealed:
		if !isSealed {
			v.violations.addViolation(RuleUniqueness, "bucket %s was sealed and is now %q", formatTime(bucket.startMs), state)
		}
		return !bucket.hasSealedRead
	case isSealed:
		bucket.isSealed, bucket.sealedMs = true, nowMs
		return true
	default:
		bucket.lastUnsealedMs = nowMs
		return !time.Now().Before(bucket.nextReadTime)
	}
}

// observeFinalState waits until all buckets of the run are sealed, and then reads them whole. Buckets that are not
// sealed by then are removed from v.buckets.
func (v *verifier) observeFinalState(ctx context.Context) (err error) {
	_, nowMs := v.history.ConvertInterval(v.startTime)
	lastStartMs := v.timing.getBucketStart(nowMs + clockToleranceMs)
	v.endMs = lastStartMs + v.timing.bucket
	timeToClose := time.Duration(lastStartMs+v.timing.bucket-nowMs) * time.Millisecond
	v.config.Logger.Info("waiting until the last bucket is sealed", "closes_in", timeToClose.Round(time.Second))
	err = retryUntil(ctx, timeToClose+v.config.SealTimeout, func() error { return v.checkSealed(ctx, lastStartMs) })
	if ctx.Err() != nil {
		return fmt.Errorf("%w while waiting for sealing: %w", ctx.Err(), err)
	} else if err != nil {
		v.violations.addViolation(RuleCoverage, "%s after the last bucket closed: %v", v.config.SealTimeout, err)
		v.ledger.HasUnsealedBuckets = true
	}
	sealed := slices.DeleteFunc(v.listBuckets(), func(bucket *observedBucket) bool { return !bucket.isSealed })
	for _, bucket := range sealed {
		err := retryUntil(ctx, v.config.SealTimeout, func() error { return v.readUnlessExpired(ctx, bucket, math.MaxInt) })
		if err != nil {
			return err
		}
		v.config.Logger.Info("read a bucket", "start", formatTime(bucket.startMs), "records", len(bucket.records))
	}
	if len(sealed) > 0 && !v.ledger.HasUnsealedBuckets {
		v.readFromEveryNode(ctx, sealed)
	}
	maps.DeleteFunc(v.buckets, func(_ int64, bucket *observedBucket) bool { return !slices.Contains(sealed, bucket) })
	v.ledger.LateSpansAfter, v.ledger.LateErrorsAfter, err = v.fetchLateCounts(ctx, v.config.SealTimeout)
	return err
}

func (v *verifier) readUnlessExpired(ctx context.Context, bucket *observedBucket, limit int) error {
	if bucket.startMs < v.retainedFromMs {
		return nil
	}
	err := v.readBucket(ctx, bucket, limit)
	if err != nil && v.pollBuckets(ctx) == nil && bucket.startMs < v.retainedFromMs {
		return nil
	}
	return err
}

// readFromEveryNode reads a sample of the last of the sealed buckets that has records from each working node.
func (v *verifier) readFromEveryNode(ctx context.Context, sealed []*observedBucket) {
	const recordCount = 10
	for len(sealed) > 1 && len(sealed[len(sealed)-1].records) == 0 {
		sealed = sealed[:len(sealed)-1]
	}
	client, deadline := v.client, time.Now().Add(v.config.SealTimeout)
	defer func() { v.client = client }()
	for _, address := range client.addresses {
		v.client = client.withAddress(address)
		err := retryUntil(ctx, time.Until(deadline), func() error {
			if !v.config.IsWorking(address) {
				return nil
			}
			return v.readUnlessExpired(ctx, sealed[len(sealed)-1], recordCount)
		})
		if err != nil {
			v.violations.addViolation(RuleCoverage, "records are not readable on %s: %v", address, err)
		}
	}
}

// checkSealed polls once, and fails unless the bucket at lastStartMs and all earlier ones are sealed.
func (v *verifier) checkSealed(ctx context.Context, lastStartMs int64) error {
	if err := v.pollBuckets(ctx); err != nil {
		return err
	}
	for _, bucket := range v.listBuckets() {
		if !bucket.isSealed {
			return fmt.Errorf("bucket %s is not sealed", formatTime(bucket.startMs))
		}
		if bucket.startMs >= lastStartMs {
			return nil
		}
	}
	return fmt.Errorf("bucket %s is not listed", formatTime(lastStartMs))
}

// readBucket reads at most limit records of bucket and compares them with the earlier reads.
func (v *verifier) readBucket(ctx context.Context, bucket *observedBucket, limit int) error {
	bucket.readCount++
	prefix := v.workload.GetTraceIDPrefix()
	// The incomplete shapes of any shard can excuse a late seal.
	if v.isOverdue(bucket, bucket.lastUnsealedMs) && limit == math.MaxInt {
		prefix = nil
	}
	bucket.hasOtherRecords = bucket.hasOtherRecords || len(prefix) > 0
	isWhole, err := v.client.readRecords(ctx, bucket.startMs, prefix, limit, func(record *apiRecord) {
		v.observeRecord(bucket, record)
	})
	bucket.hasSealedRead = bucket.hasSealedRead || bucket.isSealed && err == nil
	if err != nil || !isWhole {
		return err
	}
	bucket.hasFinalRead = bucket.hasFinalRead || bucket.isSealed && limit == math.MaxInt
	for fingerprint, record := range bucket.records {
		if record.lastRead != bucket.readCount {
			v.addRecordViolation(RuleUniqueness, record, "it was readable and has disappeared")
			delete(bucket.records, fingerprint)
		}
	}
	return nil
}
