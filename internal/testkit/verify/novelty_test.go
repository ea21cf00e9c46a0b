package verify

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countReferenceLabels returns how often each label occurs in the canonical form of trace.
func countReferenceLabels(trace *referenceTrace) map[uint64]int {
	counts := map[uint64]int{}
	for _, label := range trace.labels.Labels {
		counts[label]++
	}
	return counts
}

func isReferenceSubset(part, whole *referenceTrace) bool {
	partLabels, wholeLabels, counts := part.labels, whole.labels, countReferenceLabels(whole)
	for label, count := range countReferenceLabels(part) {
		if counts[label] == 0 || counts[label] < count && !partLabels.MergesSiblings {
			return false
		}
	}
	haveRoots := len(partLabels.Roots) > 0 && len(wholeLabels.Roots) > 0
	return part != whole && !whole.opening.After(part.opening) &&
		(partLabels.MergesSiblings || len(partLabels.Labels) < len(wholeLabels.Labels)) &&
		(!haveRoots || slices.Equal(partLabels.Roots, wholeLabels.Roots) && partLabels.Threshold == wholeLabels.Threshold)
}

// judgeRecords sets first_seen, new and subset_of. No shape expires, which the verifier cannot tell from a late expiry.
func (s *referenceServer) judgeRecords(records []referenceRecord) {
	var firstTraces []*referenceTrace
	firstByFingerprint := map[hexID]*referenceTrace{}
	for _, trace := range s.traces {
		if s.isClosed(trace) && trace.fingerprint == (hexID{}) {
			s.identifyTrace(trace)
		}
		if s.isClosed(trace) && firstByFingerprint[trace.fingerprint] == nil {
			firstTraces, firstByFingerprint[trace.fingerprint] = append(firstTraces, trace), trace
		}
	}
	slices.SortFunc(firstTraces, func(a, b *referenceTrace) int {
		return cmp.Or(len(a.labels.Labels)-len(b.labels.Labels), bytes.Compare(a.fingerprint[:], b.fingerprint[:]))
	})
	for index := range records {
		record, first := &records[index], firstByFingerprint[records[index].Fingerprint]
		if record.FirstSeen = first.opening.Truncate(testBucket); first != record.members[0] ||
			!record.IsComplete && !record.HasExternalParent {
			continue
		}
		position := slices.IndexFunc(firstTraces, func(whole *referenceTrace) bool { return isReferenceSubset(first, whole) })
		if record.IsNew = position < 0; !record.IsNew {
			record.SubsetOf = firstTraces[position].fingerprint
		}
	}
}

func TestDetectsNoveltyDefects(t *testing.T) {
	// replaceContainer names another complete flow of the bucket, of a size that isSelected accepts.
	replaceContainer := func(isSelected func(part, whole *referenceTrace) bool) defect {
		return defect{editRecords: func(records []referenceRecord, isSealed bool) []referenceRecord {
			for index, record := range records {
				for _, other := range records {
					if isSealed && record.SubsetOf != (hexID{}) && isSelected(record.members[0], other.members[0]) &&
						other.FirstSeen.Equal(other.Bucket) && other.Fingerprint != record.SubsetOf {
						records[index].SubsetOf = other.Fingerprint
					}
				}
				if !isSealed {
					records[index].SubsetOf = hexID{}
				}
			}
			return records
		}}
	}
	t.Parallel()
	for expected, injected := range map[string]defect{
		"it is a subset of": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.IsNew, record.SubsetOf = record.IsNew || record.SubsetOf != hexID{}, hexID{}
		}),
		"has no verdict": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.IsNew = false
		}),
		"not the first record": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.IsNew = record.SubsetOf == hexID{}
		}),
		"its flow is retained": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.FirstSeen = record.Bucket
		}),
		"both new and a subset": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.IsNew = record.IsNew || record.SubsetOf != hexID{}
		}),
		"names no earlier shape": replaceContainer(func(part, whole *referenceTrace) bool {
			return !isReferenceSubset(part, whole)
		}),
		"the smallest shape that has": replaceContainer(isReferenceSubset),
		"its verdict changed": newRecordDefect(func(record *referenceRecord, isSealed bool) {
			if !isSealed && record.SubsetOf != (hexID{}) {
				record.IsNew, record.SubsetOf = true, hexID{}
			}
		}),
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			s := newScenario(1)
			s.server.defect, s.load.Duration, s.load.SubflowFraction = injected, 8*time.Second, 0.6
			report := s.runAndMerge(t)
			require.Len(t, report.Violations, 1)
			require.ErrorContains(t, report.GetError(), expected)
		})
	}
}
