package shape

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
)

func TestDifferencePairsEquallyNamedSiblingsByTheirDescendants(t *testing.T) {
	buildCalls := func(statusCode string, calls ...[2]string) *Shape {
		spans := []otlp.SpanDescription{newSpan(1, 0, "checkout", "root")}
		for index, call := range calls {
			id := uint64(10 * (index + 1))
			spans = append(spans, newSpan(id, 1, "checkout", "POST", otlp.Tag{Key: "code", Value: statusCode}),
				newSpan(id+1, id, call[0], "serve"), newSpan(id+2, id+1, call[0], call[1]))
		}
		return Build(spans, 0)
	}
	fraud, ledger := [2]string{"fraud", "SELECT"}, [2]string{"ledger", "SELECT"}
	listRemoved := func(calls ...[2]string) (removed []string) {
		for _, row := range ComputeDifference(buildCalls("500", calls...), buildCalls("200", fraud, ledger)) {
			if row.Current == nil {
				removed = append(removed, row.Previous.Service+" "+row.Previous.Name)
			}
		}
		return removed
	}
	require.Empty(t, listRemoved(ledger, fraud))
	require.Equal(t, []string{"ledger SELECT"},
		listRemoved([2]string{"audit", "SELECT"}, [2]string{"ledger", "INSERT"}, fraud))
}

func TestDifferenceOfAddedLeavesRemovesNoSpan(t *testing.T) {
	buildCalls := func(calls ...[]string) *Shape {
		spans := []otlp.SpanDescription{newSpan(1, 0, "checkout", "root")}
		for _, children := range calls {
			parent := uint64(len(spans) + 1)
			spans = append(spans, newSpan(parent, 1, "checkout", "POST"))
			for _, name := range children {
				spans = append(spans, newSpan(uint64(len(spans)+1), parent, "backend", name))
			}
		}
		for index := range spans {
			spans[index].StartTime = uint64(index + 1)
		}
		return Build(spans, 0)
	}
	small, large := []string{"SELECT"}, []string{"retry", "SELECT", "authorize", "charge", "notify", "audit"}
	for _, current := range []*Shape{buildCalls(small, large), buildCalls(large, small)} {
		for _, row := range ComputeDifference(current, buildCalls(nil, large[1:])) {
			require.NotNil(t, row.Current, "removed %v", row.Previous)
		}
	}
}
