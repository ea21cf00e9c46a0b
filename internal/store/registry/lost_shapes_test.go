package registry_test

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/subset"
)

// bandRules puts the traces of encodeNamedTrace in the second band.
var bandRules = model.IdentityRules{DurationThresholds: []time.Duration{time.Second}}

// encodeNamedTrace returns a root with childCount children and its shape, whose names are long and unique to flow.
func encodeNamedTrace(t testing.TB, flow, childCount int) (trace, encodedShape []byte) {
	name := make([]byte, 750)
	_, _ = rand.NewChaCha8([32]byte{byte(flow)}).Read(name)
	spans := [][]byte{otlptest.EncodeSpan(1, 1, otlptest.EncodeString(5, base64.StdEncoding.EncodeToString(name)),
		otlptest.EncodeFixed64(7, uint64(time.Hour)), otlptest.EncodeFixed64(8, uint64(time.Hour+2*time.Second)))}
	for child := range uint64(childCount) {
		spans = append(spans, otlptest.EncodeSpan(1, 2+child, otlptest.EncodeField(4, binary.BigEndian.AppendUint64(nil, 1))))
	}
	var builder shape.Builder
	trace = otlptest.EncodeRequest(spans...)
	require.NoError(t, builder.AddSpans(trace, &bandRules))
	return trace, builder.Encode(len(spans), 1)
}

func (f *fixture) storeNamedTraces(start model.Time, flowCount int) {
	f.submitReport(makeReport(start, flowCount, 0, 1))
	ids, claims := f.listTasks(registry.CompleteClaims)
	writer := f.getLeader().NewWriter(start, ids...)
	for _, claim := range claims {
		trace, encodedShape := encodeNamedTrace(f.t, int(binary.BigEndian.Uint64(claim.Record.Fingerprint[8:]))-1, 1)
		writer.PutRepresentative(registry.Representative{
			Record: claim.Record, IsComplete: true, Shape: encodedShape, SpanCount: 2,
			Trace: registry.StoredTrace{TraceKey: claim.Trace, Location: writer.PutTrace(nil, trace)},
		})
	}
	writer.SetMarks(f.GetState(), func(model.TraceKey, []byte) registry.Mark { return registry.Whole })
	require.NoError(f.t, writer.Commit(f.t.Context(), registry.Outcome{Finished: ids}))
}

// findTornTraces reports, for each flow, whether its root alone is a subset of it.
func (f *fixture) findTornTraces(ctx context.Context, start model.Time, flowCount int) (isFound []bool) {
	var candidates []subset.Candidate
	for flow := range flowCount {
		_, encoded := encodeNamedTrace(f.t, flow, 0)
		root, err := new(shape.Decoder).Decode(encoded)
		require.NoError(f.t, err)
		candidates = append(candidates, subset.NewCandidate(model.Fingerprint{1}, start, root, root.CountKeys(), &bandRules))
	}
	matches, err := f.Client.FindContainers(ctx, 0, candidates)
	require.NoError(f.t, err)
	for flow, match := range matches {
		isFound = append(isFound, match.Fingerprint == makeID(flow))
	}
	return isFound
}

func TestLostBlocksStopNoVerdictAndHideOnlyFlowsWithoutAnyCopy(t *testing.T) {
	const flowCount = 150
	rebuiltCount, hiddenCount := 0, 0
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			f, random := startFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.EditState(func(state *state.State) { state.Identity = model.IdentityHistory{&bandRules} })
			f.storeNamedTraces(origin, flowCount)
			f.submitEmptyReport(origin + bucket)
			time.Sleep(time.Second)
			f.LoseBlocks(30_000, func() bool { return random.IntN(2) == 0 })
			isReadable, readableCount := make([]bool, flowCount), 0
			require.NoError(t, f.getLeader().Read(func(snapshot *registry.Snapshot) {
				for flow := range flowCount {
					isShapeLost, isTraceLost := snapshot.FindLostParts(makeMember(flow, origin).Record)
					if isReadable[flow] = !isShapeLost || !isTraceLost; isReadable[flow] {
						readableCount++
					}
					if isShapeLost && !isTraceLost {
						rebuiltCount++
					}
				}
			}))
			hiddenCount += flowCount - readableCount

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			config := registry.IndexConfig{GetBudget: func() int { return 1 << 20 }}
			go func() { _ = f.getLeader().RunShapeIndex(ctx, config) }()
			require.Equal(t, isReadable, f.findTornTraces(ctx, origin, flowCount))
			set, err := f.getLeader().WaitForCandidates(ctx)
			require.NoError(t, err)
			require.Len(t, set.Candidates, readableCount)
			judgement := registry.Judgement{Finished: set.ListFinished(origin + bucket)}
			require.NoError(t, f.getLeader().CommitJudgement(ctx, judgement))
			f.sealBuckets(origin + bucket)

			f.storeNamedTraces(origin+bucket, flowCount)
			require.NotContains(t, f.findTornTraces(ctx, origin+bucket, flowCount), false)
		})
	}
	require.Positive(t, min(rebuiltCount, hiddenCount))
}
