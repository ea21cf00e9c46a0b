package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// FlowLabels is what the rule for subsets compares of two shapes.
type FlowLabels struct {
	_ struct{} `cbor:",toarray"`
	// Labels has the ascending hashes of the labels that max_sibling_count leaves, and Roots those of the roots.
	Labels, Roots  []uint64
	Threshold      time.Duration
	MergesSiblings bool
}

// isSubsetOf applies the rule of docs/new-flows.md, apart from the times.
func (f *FlowLabels) isSubsetOf(whole *FlowLabels) bool {
	if len(whole.Roots) > 1 ||
		len(f.Roots) == 1 && len(whole.Roots) == 1 && (f.Roots[0] != whole.Roots[0] || f.Threshold != whole.Threshold) {
		return false
	}
	remaining := whole.Labels
	for _, label := range f.Labels {
		index, isFound := slices.BinarySearch(remaining, label)
		if !isFound {
			return false
		}
		if !f.MergesSiblings {
			remaining = remaining[index+1:]
		}
	}
	return f.MergesSiblings || len(f.Labels) < len(whole.Labels)
}

// StoredNovelty has the fields new, subset_of and first_seen of a record of a sealed bucket.
type StoredNovelty struct {
	_                                    struct{} `cbor:",toarray"`
	BucketMs, WindowStartMs, FirstSeenMs int64
	// RetainedFromMs is a bucket that had not expired when the record's was sealed.
	RetainedFromMs int64
	// SubsetOf is zero if the field is absent.
	Fingerprint, SubsetOf [16]byte
	IsAnnounced, IsNew    bool
	// Labels is nil unless the record is in its first_seen bucket or has a verdict.
	Labels *FlowLabels
}

func (n *StoredNovelty) hasVerdict() bool { return n.IsNew || n.SubsetOf != [16]byte{} }

func (n *StoredNovelty) String() string {
	return fmt.Sprintf("record %s/%s (first_seen %s, new %t, subset_of %s)",
		formatTime(n.BucketMs), hexID(n.Fingerprint), formatTime(n.FirstSeenMs), n.IsNew, hexID(n.SubsetOf))
}

// addNovelty adds record to the ledger, unless the cluster began the run with an earlier definition of new.
func (v *verifier) addNovelty(bucket *observedBucket, record *observedRecord, recordShape shape) {
	if v.identities.FormatVersion < 6 {
		return
	}
	stored := StoredNovelty{
		BucketMs: record.bucketMs, WindowStartMs: record.windowStartMs, FirstSeenMs: record.firstSeenMs,
		RetainedFromMs: bucket.retainedFromAtSealMs, Fingerprint: record.fingerprint, SubsetOf: record.verdict.subsetOf,
		IsAnnounced: record.isAnnounced, IsNew: record.verdict.isNew,
	}
	if stored.FirstSeenMs == stored.BucketMs || stored.hasVerdict() {
		stored.Labels = recordShape.labels
	}
	v.ledger.Novelties = append(v.ledger.Novelties, stored)
}

// flowLife has the records of one fingerprint with one first_seen, in order of bucket.
type flowLife []*StoredNovelty

// hasFirstRecord is false if the first record has expired unread or is that of another client.
func (l flowLife) hasFirstRecord() bool { return l[0].BucketMs == l[0].FirstSeenMs }

// wasRetainedFor reports whether the flow certainly had a retained record when candidate was judged.
func (l flowLife) wasRetainedFor(candidate *StoredNovelty) bool {
	return slices.ContainsFunc(l, func(record *StoredNovelty) bool {
		return candidate.RetainedFromMs <= record.BucketMs && record.BucketMs <= candidate.BucketMs
	})
}

// noveltyCheck has the records of all ledgers.
type noveltyCheck struct {
	violations *violationLog
	// lives has the lives of each fingerprint in order of time.
	lives map[[16]byte][]flowLife
	// byLabel has the lives whose first records are known.
	byLabel map[uint64][]flowLife
	// expiredBeforeMs is the bucket from which all records of the run are known.
	expiredBeforeMs int64
	// hasUnknownRecords is true if the cluster has had records that no ledger has.
	hasUnknownRecords bool
}

// checkNovelty checks new, subset_of and first_seen.
func checkNovelty(ledgers []*Ledger, violations *violationLog) {
	c := &noveltyCheck{
		violations: violations, lives: map[[16]byte][]flowLife{}, byLabel: map[uint64][]flowLife{},
		expiredBeforeMs: getExpiredBeforeMs(ledgers),
	}
	var records []*StoredNovelty
	for _, ledger := range ledgers {
		c.hasUnknownRecords = c.hasUnknownRecords || ledger.HasOtherRecords || ledger.ExpiredBeforeMs != 0
		for index := range ledger.Novelties {
			records = append(records, &ledger.Novelties[index])
		}
	}
	slices.SortStableFunc(records, func(a, b *StoredNovelty) int { return cmp.Compare(a.BucketMs, b.BucketMs) })
	for _, record := range records {
		c.addRecord(record)
	}
	for _, life := range slices.Concat(slices.Collect(maps.Values(c.lives))...) {
		c.checkVerdictCount(life)
		if life.hasFirstRecord() {
			for _, label := range slices.Compact(slices.Clone(life[0].Labels.Labels)) {
				c.byLabel[label] = append(c.byLabel[label], life)
			}
		}
	}
	for _, record := range records {
		if record.hasVerdict() {
			c.checkVerdict(record)
		}
	}
}

// addRecord must be called in order of bucket.
func (c *noveltyCheck) addRecord(record *StoredNovelty) {
	lives := c.lives[record.Fingerprint]
	last := len(lives) - 1
	switch {
	case last >= 0 && lives[last][0].FirstSeenMs == record.FirstSeenMs:
		lives[last] = append(lives[last], record)
		return
	case record.FirstSeenMs > record.BucketMs:
		c.violations.addViolation(RuleNovelty, "%s: first_seen is after its bucket", record)
	case last >= 0 && lives[last].wasRetainedFor(record):
		c.violations.addViolation(RuleNovelty, "%s: its flow is retained in %s", record, lives[last][len(lives[last])-1])
	}
	c.lives[record.Fingerprint] = append(lives, flowLife{record})
}

// checkVerdictCount checks that only the first announced record of life has a verdict.
func (c *noveltyCheck) checkVerdictCount(life flowLife) {
	isFirst := true
	for _, record := range life {
		switch {
		case record.IsNew && record.SubsetOf != [16]byte{}:
			c.violations.addViolation(RuleNovelty, "%s: it is both new and a subset", record)
		case record.hasVerdict() && (!isFirst || !record.IsAnnounced):
			c.violations.addViolation(RuleNovelty, "%s: it is not the first record of a flow", record)
		case !record.hasVerdict() && isFirst && record.IsAnnounced && life.hasFirstRecord() &&
			(record == life[0] || life[0].BucketMs >= c.expiredBeforeMs):
			c.violations.addViolation(RuleNovelty, "%s: it is the first record of a flow, and has no verdict", record)
		}
		isFirst = isFirst && !record.IsAnnounced
	}
}

// isContainedIn reports whether the first record of life allows candidate to name it.
func isContainedIn(candidate *StoredNovelty, life flowLife) bool {
	return life[0].Fingerprint != candidate.Fingerprint && life[0].WindowStartMs <= candidate.WindowStartMs &&
		candidate.Labels.isSubsetOf(life[0].Labels)
}

func compareContainers(a, b *StoredNovelty) int {
	return cmp.Or(len(a.Labels.Labels)-len(b.Labels.Labels), bytes.Compare(a.Fingerprint[:], b.Fingerprint[:]))
}

// findContainer returns the first record of the best shape that certainly contains candidate, or nil.
func (c *noveltyCheck) findContainer(candidate *StoredNovelty) (best *StoredNovelty) {
	compareFrequencies := func(a, b uint64) int { return len(c.byLabel[a]) - len(c.byLabel[b]) }
	rarest := slices.MinFunc(candidate.Labels.Labels, compareFrequencies)
	for _, life := range c.byLabel[rarest] {
		if isContainedIn(candidate, life) && life.wasRetainedFor(candidate) &&
			(best == nil || compareContainers(life[0], best) < 0) {
			best = life[0]
		}
	}
	return best
}

func (c *noveltyCheck) checkVerdict(candidate *StoredNovelty) {
	best := c.findContainer(candidate)
	if candidate.IsNew {
		if best != nil {
			c.violations.addViolation(RuleNovelty, "%s: it is a subset of %s", candidate, best)
		}
		return
	}
	lives := c.lives[candidate.SubsetOf]
	index := slices.IndexFunc(lives, func(life flowLife) bool {
		return life.hasFirstRecord() && isContainedIn(candidate, life)
	})
	switch {
	case index < 0 && (!c.hasUnknownRecords || isCertainlyNoContainer(candidate, lives)):
		c.violations.addViolation(RuleNovelty, "%s: subset_of names no earlier shape that has its labels", candidate)
	case index >= 0 && best != nil && compareContainers(best, lives[index][0]) < 0:
		c.violations.addViolation(RuleNovelty, "%s: the smallest shape that has its labels is %s", candidate, best)
	}
}

// isCertainlyNoContainer reports whether the labels of lives, which have one fingerprint, show that it cannot contain
// candidate at any time.
func isCertainlyNoContainer(candidate *StoredNovelty, lives []flowLife) bool {
	return slices.ContainsFunc(lives, func(life flowLife) bool {
		return life.hasFirstRecord() && !candidate.Labels.isSubsetOf(life[0].Labels)
	})
}
