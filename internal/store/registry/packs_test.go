package registry_test

import (
	"bytes"
	"math/rand/v2"
	"path"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/store/registry"
)

// encodeTrace returns a stored trace with one span for each of contexts, which is in its resource and in its scope.
func encodeTrace(t *testing.T, number int, contexts ...[]byte) []byte {
	traces := ptrace.NewTraces()
	for index, content := range contexts {
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutEmptyBytes("content").FromRaw(content)
		scope := resource.ScopeSpans().AppendEmpty()
		scope.Scope().Attributes().PutEmptyBytes("content").FromRaw(content[:len(content)/2])
		span := scope.Spans().AppendEmpty()
		span.SetTraceID(makeID(number))
		span.SetSpanID([8]byte{byte(index + 1)})
	}
	data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	data, err = new(stored.Merger).MergeFragments([][]byte{data})
	require.NoError(t, err)
	return data
}

func (f *fixture) getPacksSize(nodeIndex int) (size int64) {
	for _, file := range f.Nodes[nodeIndex].Machine.ListFiles() {
		if path.Ext(file.Path) == ".rows" {
			size += file.Size
		}
	}
	return size
}

func TestBatchStoresAResourceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 1000
		f, source := startFixture(t), rand.NewChaCha8([32]byte{})
		random, contexts := rand.New(source), [][]byte{}
		for _, size := range []int{10, 700, 15_000, 15_000, 40_000, 3 << 20} {
			contexts = append(contexts, make([]byte, size))
			_, _ = source.Read(contexts[len(contexts)-1]) // It cannot fail.
		}
		f.submitReport(makeReport(origin, flowCount, 0, 1))
		ids, claims := f.listTasks(registry.CompleteClaims)
		writer, expected := f.getLeader().NewWriter(origin, ids...), make([][]byte, flowCount)
		for index, claim := range claims {
			selected := [][]byte{contexts[random.IntN(5)], contexts[random.IntN(5)], contexts[random.IntN(5)]}
			if index%400 == 1 { // These traces are read in parts.
				selected[1] = contexts[5]
			}
			expected[index] = encodeTrace(t, index, selected...)
			f.putRecord(writer, claim, expected[index], makeID(flowCount))
		}
		require.NoError(t, writer.Commit(t.Context(), registry.Outcome{Finished: ids}))

		for index, group := range f.ReadGroups(registry.WithTraces) {
			require.Zero(t, bytes.Compare(expected[index], group.Traces[0]), "trace %d", index)
		}
		require.InDelta(t, 5<<20, f.getPacksSize(0), 1<<20, "the traces have over 60 MiB")
	})
}
