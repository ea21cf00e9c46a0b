package registry

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// drawCounts returns up to three bins anywhere in the histogram. A few of their counts exceed 16 or 32 bits.
func drawCounts(random *rand.Rand) Counts {
	counts := Counts{TraceCount: 1 + random.Uint64N(2), ErrorCount: random.Uint64N(2)}
	for range random.IntN(4) {
		index, count := model.BinIndex(250+random.IntN(40)), uint64(1)
		if random.IntN(100) == 0 {
			index, count = model.BinIndex(random.IntN(model.MaxBinCount)), 1+random.Uint64N(1<<random.IntN(36))
		}
		counts.Durations.Add(index, count)
	}
	return counts
}

func sumCounts(sum, added Counts) Counts {
	sum.TraceCount += added.TraceCount
	sum.ErrorCount += added.ErrorCount
	sum.RootErrorCount += added.RootErrorCount
	sum.Durations.Merge(added.Durations)
	return sum
}

func makeFingerprint(flow uint64) model.Fingerprint {
	return xxh3.Hash128(binary.BigEndian.AppendUint64(nil, flow)).Bytes()
}

// reportSource yields the reports of two partitions that advance independently, five to a bucket.
type reportSource struct {
	random  *rand.Rand
	cursors [2]model.Time
}

func newReportSource(seed uint64) *reportSource {
	origin := replicaSettings.Origin
	return &reportSource{random: rand.New(rand.NewPCG(seed, 0)), cursors: [2]model.Time{origin, origin}}
}

// drawReport returns up to maxClaimCount claims of flowCount flows. A flow may have several.
func (s *reportSource) drawReport(maxClaimCount int, flowCount uint64) *model.Report {
	partition := s.random.IntN(len(s.cursors))
	if s.cursors[partition].Sub(s.cursors[1-partition]) > 3*time.Minute {
		partition = 1 - partition
	}
	start := s.cursors[partition]
	s.cursors[partition] = start.Add(replicaSettings.Bucket / 5)
	report := &model.Report{
		Partitions: []model.Partition{model.Partition(partition)},
		Range:      model.TimeRange{From: start, To: s.cursors[partition]},
	}
	for range s.random.IntN(maxClaimCount) {
		flow, counts := s.random.Uint64N(flowCount), drawCounts(s.random)
		report.Claims = append(report.Claims, model.Claim{
			Fingerprint: makeFingerprint(flow), IsComplete: flow%8 != 0, HasExternalParent: flow%8 == 0 && s.random.IntN(2) == 0,
			Trace:      model.TraceKey{Start: start, ID: model.TraceID(makeFingerprint(s.random.Uint64()))},
			TraceCount: counts.TraceCount, ErrorCount: counts.ErrorCount, Durations: counts.Durations,
		})
	}
	return report
}
