package verify

// maxSealingTimeMs bounds the time from storing the last of an overload's overdue shapes to sealing its bucket.
const maxSealingTimeMs = 5_000

func (v *verifier) isOverdue(bucket *observedBucket, timeMs int64) bool {
	return v.config.Deadline > 0 && timeMs > bucket.startMs+v.timing.bucket+v.config.Deadline.Milliseconds()
}

// checkDeadlines checks P2's deadline for every record and for the sealing of every bucket. Only the incomplete shapes
// of a bucket with torn traces, and those queued behind an overdue one, may miss it and delay sealing.
func (v *verifier) checkDeadlines() {
	totals := &v.ledger.Totals
	// backlogEndMs is the stored_at of the latest incomplete shape that an overload has delayed past its deadline.
	var backlogEndMs int64
	for _, bucket := range v.listBuckets() {
		endMs := bucket.startMs + v.timing.bucket
		isOverdue := func(timeMs int64) bool { return v.isOverdue(bucket, timeMs) }
		isOverloaded := bucket.hasTornShapes || backlogEndMs > endMs
		if isOverloaded && isOverdue(bucket.lastIncompleteMs) {
			backlogEndMs = max(backlogEndMs, bucket.lastIncompleteMs)
		}
		for _, record := range bucket.records {
			if record.isComplete {
				totals.MaxStoreDelayMs = max(totals.MaxStoreDelayMs, record.storedAtMs-endMs)
			}
			if isOverdue(record.storedAtMs) && (record.isComplete || !isOverloaded) {
				v.addRecordViolation(RuleCoverage, record, "stored %d ms after its bucket closed", record.storedAtMs-endMs)
			}
		}
		totals.MaxSealDelayMs = max(totals.MaxSealDelayMs, bucket.sealedMs-endMs)
		unsealedMs := bucket.lastUnsealedMs - clockToleranceMs
		if isOverdue(unsealedMs) && (!isOverdue(backlogEndMs) || unsealedMs > backlogEndMs+maxSealingTimeMs) {
			v.violations.addViolation(RuleCoverage, "bucket %s was not sealed %d ms after it closed",
				formatTime(bucket.startMs), bucket.lastUnsealedMs-endMs)
		}
	}
}
