package verify

import (
	"bytes"
	"fmt"
	"math"
	"os"

	"github.com/fxamacker/cbor/v2"
)

// ledgerHeader starts a ledger file and states its version. docs/formats/ledger.md describes the format.
const ledgerHeader = "flowdedup ledger 3\n"

// Totals describes the extent of a check.
type Totals struct {
	AcknowledgedSpans  int64 `json:"acknowledged_spans"`
	ExpectedTraces     Range `json:"expected_traces"`
	ExpectedLateSpans  Range `json:"expected_late_spans"`
	ExpectedLateErrors Range `json:"expected_late_errors"`
	// AmbiguousTraces is the number of traces whose existence, bucket or shape depends on an unknown outcome.
	AmbiguousTraces int64 `json:"ambiguous_traces"`
	Records         int64 `json:"records"`
	OnceOnlyRecords int64 `json:"once_only_records"`
	LinkedTraces    int64 `json:"linked_traces"`
	// KeptTraces counts the checked traces of keep rules, once for each rule.
	KeptTraces int64 `json:"kept_traces"`
	// ArchivedTraces counts the traces that were checked after their logs were released.
	ArchivedTraces int64 `json:"archived_traces"`
	// ArchivedLinks counts the members that opened over a lookback before the source of the link to them.
	ArchivedLinks int64 `json:"archived_links"`
	// RecoveredTraces and PinnedTraces count the traces that Config.HasPins has checked.
	RecoveredTraces int64 `json:"recovered_traces"`
	PinnedTraces    int64 `json:"pinned_traces"`
	// MaxStoreDelayMs is the longest time from the close of a bucket to the stored_at of a complete record in it.
	MaxStoreDelayMs int64 `json:"max_store_delay_ms"`
	// MaxSealDelayMs is the longest time from the close of a bucket to the first poll that showed it sealed.
	MaxSealDelayMs int64 `json:"max_seal_delay_ms"`
}

func (t *Totals) addTotals(other Totals) {
	t.AcknowledgedSpans += other.AcknowledgedSpans
	t.ExpectedTraces = t.ExpectedTraces.addRange(other.ExpectedTraces)
	t.ExpectedLateSpans = t.ExpectedLateSpans.addRange(other.ExpectedLateSpans)
	t.ExpectedLateErrors = t.ExpectedLateErrors.addRange(other.ExpectedLateErrors)
	t.AmbiguousTraces += other.AmbiguousTraces
	t.Records += other.Records
	t.OnceOnlyRecords += other.OnceOnlyRecords
	t.LinkedTraces += other.LinkedTraces
	t.KeptTraces += other.KeptTraces
	t.ArchivedTraces += other.ArchivedTraces
	t.ArchivedLinks += other.ArchivedLinks
	t.RecoveredTraces += other.RecoveredTraces
	t.PinnedTraces += other.PinnedTraces
	t.MaxStoreDelayMs = max(t.MaxStoreDelayMs, other.MaxStoreDelayMs)
	t.MaxSealDelayMs = max(t.MaxSealDelayMs, other.MaxSealDelayMs)
}

// ExpectedFlow is a contribution to the occurrence count of a shape in a bucket.
type ExpectedFlow struct {
	_                  struct{} `cbor:",toarray"`
	BucketMs           int64
	Shape              uint64
	MinCount, MaxCount int64
	ExampleID          [16]byte
}

// ExpectedPeriod is the part of Totals.ExpectedTraces whose windows open in the buckets from FirstMs to LastMs.
type ExpectedPeriod struct {
	_                  struct{} `cbor:",toarray"`
	FirstMs, LastMs    int64
	MinCount, MaxCount int64
}

// StoredFlow is a record of a sealed bucket.
type StoredFlow struct {
	_                    struct{} `cbor:",toarray"`
	BucketMs             int64
	Shape                uint64
	OccurrenceCount      int64
	Fingerprint, TraceID [16]byte
}

// Ledger is the result of one shard: the violations that it found alone, and the terms of the sums that
// MergeLedgers checks. Its size is proportional to the distinct flows per bucket.
type Ledger struct {
	Seed                   uint64
	ShardIndex, ShardCount int
	HasFaults              bool
	// HasUnsealedBuckets is true if the wait for sealing timed out. The sums are then not final and are not checked.
	HasUnsealedBuckets bool
	// ExpiredBeforeMs, unless 0, is the end of the last bucket of the run that expired before its final read.
	ExpiredBeforeMs int64
	// HasUnattributedLateSpans is true if the late counts may include spans of a flood or another client.
	HasUnattributedLateSpans bool
	// LateSpansBefore and LateSpansAfter are the cluster's spans_late before the load and after sealing, without those
	// of floods and other clients.
	LateSpansBefore, LateSpansAfter int64
	// LateErrorsBefore and LateErrorsAfter are its spans_late_with_error, or -1 if the server has no such counter.
	LateErrorsBefore, LateErrorsAfter int64
	Totals                            Totals
	Violations                        Violations
	Expected                          []ExpectedFlow
	ExpectedPeriods                   []ExpectedPeriod
	// Stored has the records whose representatives this shard generated.
	Stored []StoredFlow
	// StoredLabels has FlowLabels.Labels for each shape of Stored.
	StoredLabels map[uint64][]uint64
	// ExpectedSubsets has the traces whose possible shapes are too many for Expected.
	ExpectedSubsets []ExpectedSubsets
	// ExpectedParents has the entries of Expected whose traces have an external parent.
	ExpectedParents []ExpectedFlow
	// ParentsFromRepeats has the entries of Stored that have external_parent although their representative is a fragment.
	ParentsFromRepeats []StoredFlow
	// Novelties has an entry for each of Stored, or none if the run began before format version 6.
	Novelties []StoredNovelty
	// HasOtherRecords is true if the cluster has had records of another client or shard.
	HasOtherRecords bool
	// Traffic is nil if the traffic metrics cannot be checked.
	Traffic *TrafficLedger
}

// WriteLedger writes ledger to the file at path.
func WriteLedger(path string, ledger *Ledger) error {
	body, err := cbor.Marshal(ledger)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append([]byte(ledgerHeader), body...), 0o644)
}

// ReadLedger reads a file that WriteLedger wrote.
func ReadLedger(path string) (*Ledger, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	body, hasHeader := bytes.CutPrefix(data, []byte(ledgerHeader))
	if !hasHeader {
		return nil, fmt.Errorf("%s is not a ledger of a supported version: it starts with %.19q, expected %q",
			path, data, ledgerHeader)
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return nil, err
	}
	var ledger Ledger
	if err := decoder.Unmarshal(body, &ledger); err != nil {
		return nil, fmt.Errorf("decode the ledger %s: %w", path, err)
	}
	return &ledger, nil
}
