package registry

import (
	"cmp"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// RecordKey identifies the record of one flow in one bucket.
type RecordKey struct {
	_ struct{} `cbor:",toarray"`
	// Bucket is the start of the bucket.
	Bucket      model.Time
	Fingerprint model.Fingerprint
}

// Compare orders keys by bucket and then by fingerprint.
func (k RecordKey) Compare(other RecordKey) int {
	if k.Bucket != other.Bucket {
		return cmp.Compare(k.Bucket, other.Bucket)
	}
	return k.Fingerprint.Compare(other.Fingerprint)
}

// Member identifies one trace of one record's group.
type Member struct {
	_      struct{} `cbor:",toarray"`
	Record RecordKey
	Trace  model.TraceKey
}

// Membership is a Member with its role.
type Membership struct {
	Member           Member
	IsRepresentative bool
	// IsKept takes the place of IsRepresentative in a kept record.
	IsKept bool `cbor:",omitempty"`
	// StoredAt is the Addition.StoredAt of Member. It is later than that of the first group if Member has no addition.
	StoredAt model.Time
}

// Counts describes all traces of a flow in a bucket. It is final once the bucket is fully reported.
type Counts struct {
	TraceCount uint64
	// ErrorCount and RootErrorCount are the sums of those of model.Claim.
	ErrorCount, RootErrorCount uint64
	Durations                  model.Histogram
}

// Header is the stored state of a record, apart from its counts and lists.
type Header struct {
	_          struct{} `cbor:",toarray"`
	IsComplete bool
	// HasExternalParent is that of the representative's assembly.Window, until Outcome.ExternalParents sets it.
	HasExternalParent bool
	Representative    model.TraceKey
	StoredAt          model.Time
	// FirstSeen is Flow.FirstSeen at StoredAt.
	FirstSeen model.Time
	Mark      Mark
	// FirstWhole is Flow.FirstWhole at the time when the record got a Novelty or the mark Whole, and otherwise zero.
	FirstWhole model.Time
	Novelty    Novelty
	// SubsetOf is zero unless Novelty is SubsetFlow.
	SubsetOf model.Fingerprint
	// SpanCount counts the spans of the representative.
	SpanCount int
	// MemberCount includes the representative.
	MemberCount     int
	UnresolvedCount int
	IsTruncated     bool
	// Shape is the encoded shape.Shape of the representative.
	Shape []byte

	location, shapeLocation Location
	// task is the task in which the representative waits for the link worker.
	task TaskID
}

// IsAnnounced reports whether the record is of a flow, as opposed to a fragment of one.
func (h *Header) IsAnnounced() bool { return h.IsComplete || h.HasExternalParent }

// Detail selects which lists a read returns together with a Record. It affects only the number of
// peer calls: the Visit methods of Client read whatever is missing.
type Detail int8

// From HeaderOnly on, each level includes the previous ones.
const (
	// CountsOnly lets Client.GetRecords leave Record.Header zero.
	CountsOnly Detail = iota - 3
	// WithoutShape lets a shard leave Record.Shape empty.
	WithoutShape
	// WithoutCounts leaves Record.Counts zero, and no Visit method reads them later.
	WithoutCounts
	HeaderOnly
	WithMembers
	WithTraces
)

// Record is a stored representative and its group at one moment.
type Record struct {
	Key RecordKey
	Header
	Counts Counts
	// Prefetched is for the Visit methods of Client.
	Prefetched Prefetched
}

// Prefetched holds a prefix of each list of a record. A trace above maxInlineTraceSize is empty.
type Prefetched struct {
	Members         []model.TraceKey
	UnresolvedLinks []model.TraceID
	Traces          [][]byte

	traceLocations []Location
}

// representativeData is the window start and the TracesData protobuf of a record's representative.
type representativeData struct {
	_     struct{} `cbor:",toarray"`
	Start model.Time
	Data  []byte
}

// RecordQuery selects the records of a bucket whose fingerprints are at least From.
type RecordQuery struct {
	Bucket model.Time
	From   model.Fingerprint
	Detail Detail
	// FirstPageSize limits the records of the first page, and the limit doubles with each page. With zero,
	// only a page's size in bytes is limited.
	FirstPageSize int
	// MinTraceCount lets a shard omit the records with fewer traces. One of version 3 does not.
	MinTraceCount uint64
	// TraceIDPrefix lets a shard omit the records whose representative's ID starts otherwise. One of version 5 does not.
	TraceIDPrefix []byte
}

// Totals are the sums of one shard, over one bucket or over the life of the cluster.
type Totals struct {
	// TraceCount and ErrorCount count decided traces.
	TraceCount uint64
	ErrorCount uint64
	// SpanCount counts span deliveries, including LateSpanCount.
	SpanCount     uint64
	LateSpanCount uint64
	// LateErrorCount counts those of the late spans whose status code is ERROR.
	LateErrorCount uint64 `cbor:",omitempty"`
	// CompleteCount and IncompleteCount count stored representatives.
	CompleteCount   uint64
	IncompleteCount uint64
	// LinkedCount counts the members that are not representatives.
	LinkedCount uint64
	// UnresolvedCount is the sum of Header.UnresolvedCount. It decreases when a target joins its group.
	UnresolvedCount int64
	TruncatedCount  uint64
	// KeptCount counts the members of kept records, which no other field covers. It is zero in a bucket.
	KeptCount uint64 `cbor:",omitempty"`
}

// Add adds other to t.
func (t *Totals) Add(other Totals) {
	t.TraceCount += other.TraceCount
	t.ErrorCount += other.ErrorCount
	t.SpanCount += other.SpanCount
	t.LateSpanCount += other.LateSpanCount
	t.LateErrorCount += other.LateErrorCount
	t.CompleteCount += other.CompleteCount
	t.IncompleteCount += other.IncompleteCount
	t.LinkedCount += other.LinkedCount
	t.UnresolvedCount += other.UnresolvedCount
	t.TruncatedCount += other.TruncatedCount
	t.KeptCount += other.KeptCount
}

// BucketSummary is one shard's part of a bucket.
type BucketSummary struct {
	Start  model.Time
	Totals Totals
	// BudgetedCount counts the members that are charged to model.Limits.MaxBucketLinkedTraces.
	BudgetedCount int
	// MayHaveLostSpans is true if this shard found data missing. See also Client.IsAffectedByLoss.
	MayHaveLostSpans bool
}

// ShardState is the progress and the totals of one shard.
type ShardState struct {
	FormatVersion int
	// Progress.Cursor holds the release of stream data. See also GetSealedTo.
	Progress state.ShardProgress
	// LinkCursor is the window start before which links are matched against the stored groups.
	LinkCursor model.Time
	// LinkVersion counts the applied values of LinkUpdate.
	LinkVersion    uint64
	QueueHeads     QueueHeads
	NextTaskNumber uint64
	// UnjudgedFrom is the lowest anchor of a batch of first records, or zero.
	UnjudgedFrom model.Time `cbor:",omitempty"`
	// LastActivated holds the last task that LinkUpdate.Activated took from each queue but KeptRepresentatives.
	LastActivated [version5QueueCount]TaskID
	// ProvisionalFrom is the start of the oldest bucket that has a provisional group, or zero.
	ProvisionalFrom model.Time `cbor:",omitempty"`
	// ProvisionalAnchor is the highest anchor with which a provisional group has taken a member.
	ProvisionalAnchor model.Time `cbor:",omitempty"`
	// LargeBuckets has the starts of the unsealed buckets that have waited for a large trace, in ascending order. Its
	// array is never modified. The other buckets are sealed if they end at or before OthersSealedTo.
	LargeBuckets   []model.Time `cbor:",omitempty"`
	OthersSealedTo model.Time   `cbor:",omitempty"`
	// LossyRanges has the buckets that count as having BucketSummary.MayHaveLostSpans without a row of their own, in
	// ascending order. Its array is never modified.
	LossyRanges []model.TimeRange `cbor:",omitempty"`
	// SegmentVersion counts the changes of the tables' lists of segments.
	SegmentVersion uint64 `cbor:",omitempty"`
	// UnfinishedSegment is the ID of the output of a merge that has written only some of its rows.
	UnfinishedSegment []byte `cbor:",omitempty"`
	// Version3SequenceEnd is the NextSequence at which FormatVersion became 4.
	Version3SequenceEnd uint64 `cbor:",omitempty"`
	// LateSumsFrom, unless zero, is the start of the first period that has sums of late counts.
	LateSumsFrom model.Time `cbor:",omitempty"`
	// FoldCount counts the times that the journal of claims was folded into the counts table.
	FoldCount uint64
	// TrafficRowEnd is the number of the next row of the traffic counters.
	TrafficRowEnd uint64 `cbor:",omitempty"`
	// UnnamedFrom is counters.Store.GetUnnamedFrom.
	UnnamedFrom model.Time `cbor:",omitempty"`
	// LossTime identifies the last loss of applied commands, from model.FormatVersion6 on. It is zero if there was none.
	LossTime model.Time `cbor:",omitempty"`
	// NewestFoldedBucket is the last bucket that has entries in the counts table.
	NewestFoldedBucket model.Time
	// ExpiredBefore is the start of the oldest bucket that retention has not removed.
	ExpiredBefore model.Time
	// Totals includes expired buckets.
	Totals Totals
	// MemberCount counts the additions that retention has not deleted.
	MemberCount int
	// NextSequence is the sequence of the next Addition.
	NextSequence uint64
	// ExportCursor is the highest value passed to Client.RecordExportProgress.
	ExportCursor uint64
	// ExportedRanges has additions after ExportCursor that the export has passed too.
	ExportedRanges SequenceRanges `cbor:",omitempty"`
	Erasure        ErasureState   `cbor:",omitzero"`
	// ExportSkips is nil until an export has run.
	ExportSkips *state.ExportSkips `cbor:",omitempty"`
}

// ShardSummary is a consistent view of a shard's state and buckets.
type ShardSummary struct {
	ShardState
	// Buckets is in ascending order. It omits buckets for which the shard has no content.
	Buckets []BucketSummary
}

// Flow lists the buckets that have a record of a fingerprint. It expires with the last of them.
type Flow struct {
	_           struct{} `cbor:",toarray"`
	Fingerprint model.Fingerprint
	// IsAnnounced is true if Header.IsAnnounced was for any record.
	IsAnnounced bool
	// FirstSeen is the start of the first bucket, which may have expired.
	FirstSeen model.Time
	// Runs lists the maximal ranges of consecutive retained buckets, in ascending order.
	Runs Runs
	// PartialRuns is the part of Runs whose records are fragments, or are Partial and have NoNovelty. FirstWhole is the
	// start of the first other bucket, which may have expired, or NoWholeRecord. It is zero if all records have NoMark.
	FirstWhole  model.Time `cbor:"-"`
	PartialRuns Runs       `cbor:"-"`
	// Shape is the Header.Shape of one of the flow's records, or empty. Only Client.VisitFlowsWithShapes returns it.
	Shape []byte `cbor:"-"`
}

// Addition records that a trace became readable: as a representative, or in the first group of a bucket that took it.
type Addition struct {
	// Sequence numbers the additions of one shard consecutively from zero.
	Sequence         uint64
	Member           Member
	IsRepresentative bool
	IsKept           bool `cbor:",omitempty"`
	StoredAt         model.Time
}
