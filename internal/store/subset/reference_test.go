package subset_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/subset"
)

func countLabels(flow *shape.Shape) int { return flow.SpanCount - flow.IgnoredCount }

// mayHaveRoot is the rule for roots and duration bands.
func mayHaveRoot(candidate, container *record) bool {
	part, whole := candidate.stored, container.stored
	partKind, wholeKind := part.GetRootKind(), whole.GetRootKind()
	if wholeKind == shape.SeveralRoots {
		return false
	}
	if partKind == shape.NoRoot || wholeKind == shape.NoRoot {
		return true
	}
	hasEqualLabel := candidate.whole.GetRoot().Identity == container.whole.GetRoot().Identity
	return (hasEqualLabel || partKind == shape.SharedRoot || wholeKind == shape.SharedRoot) &&
		(part.DurationThreshold == whole.DurationThreshold ||
			wholeKind == shape.SharedRoot && part.DurationThreshold < whole.DurationThreshold)
}

// hasLabels is the rule for labels. It compares the identities of all of candidate's with those that container stores.
func hasLabels(candidate, container *record, mergesSiblings bool) bool {
	part, whole := candidate.stored, container.stored
	omitted, omitsAny := whole.ListOmittedServices()
	available := map[uint64]int{}
	for _, node := range container.whole.Nodes[:len(whole.Nodes)] {
		available[container.whole.Labels[node.Label].Identity]++
	}
	size := countLabels(part)
	for index, node := range candidate.whole.Nodes {
		label := candidate.whole.Labels[node.Label]
		if part.IsIgnoredOrphan(index) {
			size--
			continue
		}
		if available[label.Identity] <= 0 && !omitsAny && !slices.Contains(omitted, label.Service) {
			return false
		}
		if !mergesSiblings {
			available[label.Identity]--
		}
	}
	if mergesSiblings {
		return countDistinctTexts(candidate.whole) <= countLabels(whole)
	}
	return size < countLabels(whole)
}

// countDistinctTexts returns the lowest number of spans that a container needs, even if it omits their services.
func countDistinctTexts(flow *shape.Shape) int {
	texts := map[string]bool{}
	for index, node := range flow.Nodes {
		if !flow.IsIgnoredOrphan(index) {
			label := flow.Labels[node.Label]
			texts[fmt.Sprint(label.Service, " ", label.Name, label.Tags)] = true
		}
	}
	return len(texts)
}

// findByScan returns the fingerprint of the best container of candidate among records, or zero.
func findByScan(records []*record, candidate *record, rules *model.IdentityRules) model.Fingerprint {
	containers := slices.DeleteFunc(slices.Clone(records), func(other *record) bool {
		return other.Fingerprint == candidate.Fingerprint || other.start > candidate.start ||
			!mayHaveRoot(candidate, other) || !hasLabels(candidate, other, rules.MaxSiblingCount > 0)
	})
	if len(containers) == 0 {
		return model.Fingerprint{}
	}
	return slices.MinFunc(containers, func(a, b *record) int {
		return cmp.Or(countLabels(a.stored)-countLabels(b.stored), a.Fingerprint.Compare(b.Fingerprint))
	}).Fingerprint
}

// generateRecords returns whole and torn traces with distinct fingerprints. Some open at the same time.
func generateRecords(t *testing.T, random *rand.Rand, rules *model.IdentityRules) (records []*record) {
	isStored := map[model.Fingerprint]bool{}
	for range 30 {
		whole := generateSpans(random)
		for _, spans := range [][]span{whole, tearSpans(random, whole), tearSpans(random, whole)} {
			if len(spans) == 0 {
				continue
			}
			added := buildRecord(t, spans, rules)
			if !isStored[added.Fingerprint] {
				added.start = model.Time(1 + random.IntN(40))
				records, isStored[added.Fingerprint] = append(records, added), true
			}
		}
	}
	return records
}

// memoryStore is a subset.Store.
type memoryStore struct{ data []byte }

func (s *memoryStore) WriteParts(parts [][]byte) (subset.Extent, error) {
	extent := subset.Extent{Offset: int64(len(s.data))}
	s.data = append(s.data, slices.Concat(parts...)...)
	return extent, nil
}

func (s *memoryStore) ReadParts(extent subset.Extent, parts [][]byte) error {
	for _, part := range parts {
		extent.Offset += int64(copy(part, s.data[extent.Offset:]))
	}
	return nil
}

func TestIndexAgreesWithAScanOfAllShapes(t *testing.T) {
	const shortLifetimeEnd, longLifetimeEnd = 100, 200
	foundCount, newCount := 0, 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		rules := generateRules(random)
		records := generateRecords(t, random, rules)
		var index subset.Index
		for batch := range slices.Chunk(records, 1+random.IntN(20)) {
			index = addRecords(index, shortLifetimeEnd, random.IntN(18_000), batch...)
			spilled, err := index.SpillChunks(new(memoryStore), int(seed%3)*20_000, 1800)
			require.NoError(t, err)
			index = spilled
		}
		requireAgreement := func(retained []*record) {
			for _, candidate := range records {
				if candidate.isAnnounced() {
					match := findMatch(t, index, candidate, rules)
					require.Equal(t, findByScan(retained, candidate, rules), match.Fingerprint, "seed %d", seed)
					if match.IsFound() {
						foundCount++
					} else {
						newCount++
					}
				}
			}
		}
		requireAgreement(records)

		hasExpired := func(id model.Fingerprint) bool { return id[0]%2 == 0 }
		index, err := index.ExpireContainers(shortLifetimeEnd, func(ids []model.Fingerprint) []model.TimeRange {
			lifetimes := make([]model.TimeRange, len(ids))
			for position, id := range ids {
				if !hasExpired(id) {
					lifetimes[position].To = longLifetimeEnd
				}
			}
			return lifetimes
		})
		require.NoError(t, err)
		retained := slices.DeleteFunc(slices.Clone(records), func(r *record) bool { return hasExpired(r.Fingerprint) })
		requireAgreement(retained)
		index = addRecords(index, longLifetimeEnd, 1<<20, retained...)
		requireAgreement(retained)
	}
	require.Greater(t, min(foundCount, newCount), 1000)
}

func TestTornTraceOfAKnownFlowIsASubset(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(6000) {
		random := rand.New(rand.NewPCG(seed, 1))
		rules, spans := generateRules(random), generateSpans(random)
		whole := buildRecord(t, spans, rules)
		if whole.stored.GetRootKind() == shape.SeveralRoots {
			require.False(t, whole.isAnnounced(), "seed %d", seed)
			continue
		}
		index := addRecords(subset.Index{}, 1, 0, whole)
		olderIndex := addRecords(subset.Index{}, 1, 0, &record{Shape: whole.Shape, stored: whole.older})
		for range 8 {
			kept := tearSpans(random, spans)
			if len(kept) == 0 {
				continue
			}
			torn := buildRecord(t, kept, rules)
			if torn.isAnnounced() && torn.Fingerprint != whole.Fingerprint {
				match := findMatch(t, index, torn, rules)
				require.Equal(t, whole.Fingerprint, match.Fingerprint, "seed %d: %v of %v", seed, kept, spans)
				// An older shape does not show whether its root shares a span ID.
				if whole.older.GetRootKind() == whole.stored.GetRootKind() {
					require.True(t, findMatch(t, olderIndex, torn, rules).IsFound(), "seed %d: %v of %v", seed, kept, spans)
				}
				checkedCount++
			}
		}
	}
	require.Greater(t, checkedCount, 5000)
}

func TestListsSurviveTheirEncodings(t *testing.T) {
	type message struct {
		Candidates subset.CandidateList
		Matches    subset.MatchList
	}
	var expected, actual message
	random := rand.New(rand.NewPCG(1, 2))
	records := generateRecords(t, random, &model.IdentityRules{DurationThresholds: []time.Duration{2 * time.Second}})
	for _, r := range records {
		expected.Candidates = append(expected.Candidates, r.buildCandidate(new(model.IdentityRules)))
	}
	matches, err := addRecords(subset.Index{}, 100, 0, records...).FindMatches(t.Context(), expected.Candidates, skipYield)
	require.NoError(t, err)
	expected.Matches = matches
	require.NoError(t, codec.Decode(codec.Encode(expected), &actual))
	require.Equal(t, expected, actual)

	data, err := expected.Candidates.MarshalBinary()
	require.NoError(t, err)
	require.Error(t, actual.Candidates.UnmarshalBinary(data[:len(data)-8]))
}
