package shape

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
)

func TestParentsOfSharedSpanIDsDoNotDependOnTheOrder(t *testing.T) {
	const client, server = int32(ptrace.SpanKindClient), int32(ptrace.SpanKindServer)
	spans := []otlp.SpanDescription{
		{Name: "root", ID: 1, Service: "z"},
		{Name: "client", ID: 2, ParentID: 1, Service: "z", Kind: client, StartTime: 20},
		// The callee's clock is behind, and the header with the parent ID is optional.
		{Name: "attempt 1", ID: 2, Service: "a", Kind: server, StartTime: 10},
		{Name: "attempt 2", ID: 2, ParentID: 1, Service: "a", Kind: server, StartTime: 30},
		{Name: "early query", ID: 3, ParentID: 2, Service: "a", StartTime: 9},
		{Name: "query 1", ID: 4, ParentID: 2, Service: "a", StartTime: 11},
		{Name: "query 2", ID: 5, ParentID: 2, Service: "a", StartTime: 31},
		{Name: "connect", ID: 6, ParentID: 2, Service: "z", StartTime: 21},
		{Name: "callback", ID: 7, ParentID: 2, Service: "z", Kind: server, StartTime: 32},
		{Name: "orphan", ID: 8, ParentID: 9},
	}
	for seed := range uint64(20) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(spans), func(a, b int) { spans[a], spans[b] = spans[b], spans[a] })
		parents := map[string]any{}
		for index, parent := range ListParents(spans) {
			parents[spans[index].Name] = parent
			if parent >= 0 {
				parents[spans[index].Name] = spans[parent].Name
			}
		}
		require.Equal(t, map[string]any{
			"root": RootParent, "client": "root", "attempt 1": "client", "attempt 2": "client", "early query": "attempt 1",
			"query 1": "attempt 1", "query 2": "attempt 2", "connect": "client", "callback": "attempt 2",
			"orphan": OrphanParent,
		}, parents)
	}
}
