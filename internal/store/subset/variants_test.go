package subset

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/test/knownissues"
)

func makeFingerprint(number int) (fingerprint model.Fingerprint) {
	binary.BigEndian.PutUint64(fingerprint[:], model.MixBits(uint64(number)))
	return fingerprint
}

// drawTokens returns some of the 16 tokens of family. Token n is in service n % 4, and is kept with keptShare.
func drawTokens(random *rand.Rand, family int, keptShare float64) (tokens []uint64) {
	for number := range uint64(16) {
		if number == 0 || random.Float64() < keptShare {
			tokens = append(tokens, model.MixBits(uint64(family)<<8+number+1)&^serviceMask|number%4)
		}
	}
	return tokens
}

// isContainerOf is the rule in terms of tokens.
func isContainerOf(container *Container, candidate *Candidate) bool {
	tokens, _ := candidate.splitTokens()
	if container.hasVariants {
		tokens = candidate.Tokens
	}
	isMissing := func(token uint64) bool {
		return !slices.Contains(container.tokens, token) && !slices.Contains(container.tokens, getOmissionToken(token))
	}
	return container.size >= candidate.minSize && container.lifetime.From <= candidate.Start &&
		(slices.Contains(container.tokens, anyOmissionToken) || !slices.ContainsFunc(tokens, isMissing))
}

// The families range from most of a chunk to a few containers, so their tokens have bitmaps, lists or both.
func TestIndexOfManyVariantsAgreesWithAScan(t *testing.T) {
	counts := map[bool]int{}
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 4))
		drawFamily := func() int { return int(math.Exp(random.Float64() * float64(seed%4+1))) }
		keptShare, containers := 0.2+0.7*random.Float64(), make([]Container, 3000)
		for number := range containers {
			family, added := drawFamily(), &containers[number]
			added.tokens = drawTokens(random, family, keptShare)
			added.header = header{
				fingerprint: makeFingerprint(number), size: int32(len(added.tokens) + family%3*8), hasVariants: number%9 > 0,
			}
			added.lifetime = model.TimeRange{From: model.Time(number), To: model.Time(1e6 + number%5)}
			if seed%3 > 0 && random.IntN(10) == 0 {
				added.tokens = append(added.tokens, truncatedToken, getOmissionToken(random.Uint64N(4)))
			} else if seed%3 == 2 && number%1000 == 999 {
				added.tokens = append(added.tokens, truncatedToken, anyOmissionToken)
			}
		}
		var index Index
		for batch := range slices.Chunk(containers, 1+random.IntN(500)) {
			index = index.AddContainers(slices.Clone(batch), 30_000<<(seed%5), func() {})
			index, _ = index.ExpireContainers(1e6, func(ids []model.Fingerprint) []model.TimeRange {
				return make([]model.TimeRange, len(ids))
			})
		}
		candidates := make([]Candidate, 100)
		for number := range candidates {
			tokens := drawTokens(random, drawFamily(), random.Float64())
			candidates[number] = Candidate{
				Fingerprint: model.Fingerprint{15: 1}, Start: model.Time(random.IntN(len(containers))), Tokens: tokens,
				minSize: int32(len(tokens) + 1), variantCount: min(random.IntN(3), len(tokens)-1),
			}
		}
		matches, err := index.FindMatches(t.Context(), candidates, func() {})
		require.NoError(t, err)
		for number := range candidates {
			var expected Match
			for _, container := range containers {
				match := Match{Fingerprint: container.fingerprint, Size: container.size, End: container.lifetime.To}
				if match.End > 1e6 && match.Precedes(expected) && isContainerOf(&container, &candidates[number]) {
					expected = match
				}
			}
			require.Equal(t, expected, matches[number], "seed %d, candidate %d", seed, number)
			counts[expected.IsFound()]++
		}
	}
	require.Greater(t, min(counts[false], counts[true]), 100)
}

// buildVariants returns the index of count variants of one flow, and some further ones as candidates. Each has
// fixedCount labels, and each of optionalCount others with the probability keptShare.
func buildVariants(
	count, fixedCount, optionalCount int, keptShare float64, chunkSize int,
) (index Index, candidates []Candidate) {
	const batchLength, candidateCount = 250, 1000
	random, labels := rand.New(rand.NewPCG(1, 5)), make([]shape.Label, fixedCount+optionalCount)
	for position := range labels {
		labels[position] = shape.Label{Service: "checkout", Name: strconv.Itoa(position)}
	}
	var batch []Container
	for number := range count + candidateCount {
		optional := dropLabels(random, slices.Clone(labels[fixedCount-1:]), keptShare)
		flow, fingerprint := buildShape(slices.Concat(labels[:fixedCount-1], optional)), makeFingerprint(number)
		if number >= count {
			candidates = append(candidates, NewCandidate(fingerprint, 1, flow, flow.CountKeys(), new(model.IdentityRules)))
			continue
		}
		container, _ := NewContainer(fingerprint, model.TimeRange{To: 2}, flow)
		if batch = append(batch, container); len(batch) == batchLength {
			index, batch = index.AddContainers(batch, chunkSize, func() {}), nil
		}
	}
	return index, candidates
}

// A search reads at most the memory of the index, so this bounds its cost too.
func TestVariantsOfALargeFlowTakeAboutABitForEachLabel(t *testing.T) {
	const count = 4000
	index, candidates := buildVariants(count, 151, 60, 0.5, maxChunkSize)
	require.Less(t, index.GetMemorySize(), count*110)

	ctx, cancel := context.WithCancel(t.Context())
	yieldCount := 0
	_, err := index.FindMatches(ctx, candidates, func() {
		yieldCount++
		cancel()
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, yieldCount)
}

func TestSearchAmongTenTimesTheVariantsVisitsFewMoreChunks(t *testing.T) {
	countChunkVisits := func(count int) (visitCount int) {
		index, candidates := buildVariants(count, 1, 30, 0.5, 100<<10)
		_, err := index.FindMatches(t.Context(), candidates[:1], func() { visitCount++ })
		require.NoError(t, err)
		return visitCount
	}
	var failure error
	if few, many := countChunkVisits(4000), countChunkVisits(40_000); many > 5*few {
		failure = fmt.Errorf("a search visits %d chunks among 4,000 variants, and %d among 40,000", few, many)
	}
	knownissues.ExpectFailure(t, failure)
}

// BenchmarkVariants measures one shard's part of a verdict. Sixteen shards have 16 times as many shapes.
func BenchmarkVariants(b *testing.B) {
	for _, workload := range []struct {
		name                      string
		fixedCount, optionalCount int
		keptShare                 float64
	}{{"optional", 151, 60, 0.5}, {"dropped", 1, 200, 0.95}} {
		for _, count := range []int{4000, 40_000, 400_000} {
			b.Run(fmt.Sprint(workload.name, "/", count), func(b *testing.B) {
				start := time.Now()
				index, candidates := buildVariants(
					count, workload.fixedCount, workload.optionalCount, workload.keptShare, maxChunkSize/4)
				buildTime := time.Since(start)
				for b.Loop() {
					_, _ = index.FindMatches(b.Context(), candidates, func() {})
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(candidates)), "µs/candidate")
				b.ReportMetric(float64(buildTime.Microseconds())/float64(count), "build-µs/shape")
				b.ReportMetric(float64(index.GetMemorySize())/float64(count), "B/shape")
			})
		}
	}
}
