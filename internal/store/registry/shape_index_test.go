package registry_test

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/subset"
)

// buildShape returns the root of flow with childCount equal children.
func buildShape(flow, childCount int) *shape.Shape {
	result := &shape.Shape{
		Labels: []shape.Label{{Name: strconv.Itoa(flow)}}, Nodes: make([]shape.Node, 1+childCount), SpanCount: 1 + childCount,
	}
	result.Nodes[0].Parent = shape.RootParent
	return result
}

// storeShapes stores a record with two spans for each of flowCount flows. It calls interrupt just before the commit.
func (f *fixture) storeShapes(start model.Time, flowCount int, interrupt func()) {
	f.submitReport(makeReport(start, flowCount, 0, 1))
	ids, claims := f.listTasks(registry.CompleteClaims)
	writer := f.getLeader().NewWriter(start, ids...)
	for _, claim := range claims {
		flow := int(binary.BigEndian.Uint64(claim.Record.Fingerprint[8:])) - 1
		writer.PutRepresentative(registry.Representative{
			Record: claim.Record, IsComplete: true, Shape: buildShape(flow, 1).AppendEncoding(nil),
			Trace: registry.StoredTrace{TraceKey: claim.Trace, Location: writer.PutTrace(nil, []byte("trace"))},
		})
	}
	writer.SetMarks(f.GetState(), func(model.TraceKey, []byte) registry.Mark { return registry.Whole })
	require.NoError(f.t, writer.CommitAround(f.t.Context(), registry.Outcome{Finished: ids}, interrupt))
}

// startShapeIndex returns the function that stops the index.
func (f *fixture) startShapeIndex(budget int, disk vfs.FS) context.CancelFunc {
	ctx, cancel := context.WithCancel(f.t.Context())
	leader := f.getLeader()
	config := registry.IndexConfig{GetBudget: func() int { return budget }, Disk: disk, ScratchPath: "scratch/shapes"}
	go func() {
		for ctx.Err() == nil {
			_ = leader.RunShapeIndex(ctx, config)
		}
	}()
	return cancel
}

// requireContainers requires that the root of each of flowCount flows, opened at start, is a subset of that flow.
func (f *fixture) requireContainers(start model.Time, flowCount int) {
	var candidates []subset.Candidate
	for flow := range flowCount {
		root := buildShape(flow, 0)
		candidate := subset.NewCandidate(model.Fingerprint{1}, start, root, root.CountKeys(), new(model.IdentityRules))
		candidates = append(candidates, candidate)
	}
	matches, err := f.Client.FindContainers(f.t.Context(), 0, candidates)
	require.NoError(f.t, err)
	for flow, match := range matches {
		require.Equal(f.t, model.Fingerprint(makeID(flow)), match.Fingerprint, "flow %d", flow)
	}
}

func TestShapesBeyondTheBudgetOfTheIndexAreFoundAlsoAfterDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount, budget = 8000, 500 << 10
		f := startFixture(t)
		disk := vfs.NewMem()
		defer f.startShapeIndex(budget, disk)()
		f.storeShapes(origin, flowCount, func() {})
		f.submitEmptyReport(origin + bucket)
		time.Sleep(time.Second)
		f.requireContainers(origin, flowCount)
		require.Less(t, f.getLeader().GetIndexSize(), budget)

		file, err := disk.OpenReadWrite("scratch/shapes", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, 1000), 0)
		require.NoError(t, errors.Join(err, file.Close()))
		time.AfterFunc(time.Second, func() { f.submitEmptyReport(origin + 2*bucket) })
		f.requireContainers(origin, flowCount)
	})
}

func TestFlowThatExpiresDuringTheCommitOfItsNextRecordStaysInTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		defer f.startShapeIndex(1<<20, nil)()
		f.storeShapes(origin, 3, func() {})
		set, err := f.getLeader().WaitForCandidates(t.Context())
		require.NoError(t, err)
		judgement := registry.Judgement{Finished: set.ListFinished(origin + bucket)}
		require.NoError(t, f.getLeader().CommitJudgement(t.Context(), judgement))
		f.sealBuckets(origin + bucket)

		f.storeShapes(origin+bucket, 2, func() {}) // These keep the index from being loaded again.
		f.storeShapes(origin+bucket+interval, 3, func() {
			require.NoError(t, f.getLeader().ExpireBuckets(t.Context(), origin+bucket))
			time.Sleep(time.Second)
		})
		f.requireContainers(origin+bucket+interval, 3)
	})
}
