//go:build long

package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestLinksAndPinsCopyStoredTracesWholeAndErasuresReachTheCopies(t *testing.T) {
	t.Parallel()
	g := startLinkGraph(t, harness.Options{Lookback: 3 * time.Second})
	erased := newCustomer()
	e := &erasureTest{g.Cluster, t, map[string]ptrace.Traces{}, erased.listValues()}
	// Trace 2 is read in parts. Traces 3 and 4 are stored only as members of the group of trace 1.
	large := []harness.Span{g.makeRare(2)}
	for id := uint64(2); id <= 7; id++ {
		attributes := map[string]any{"body": strings.Repeat(fmt.Sprint(id), 1<<20)}
		large = append(large, harness.Span{Trace: g.getID(2), ID: id, Parent: 1, Name: "part", Attributes: attributes})
	}
	g.WaitForNextBucket()
	g.sendSpans(g.makeRepeat(9))
	g.sendSpans(append(large, g.makeRare(1, 3, 4))...)
	g.Nodes[0].SendTraces(erased.buildTraces(g.makeRepeat(3), g.makeRepeat(4)))
	g.WaitUntilSealed(g.lastArrival.Add(2 * (g.Window + g.Lookback)))

	require.Equal(t, api.StoredTrace, runJSONInspection[api.Pin](t, g.Cluster, "pin", g.getID(3).String()).State)
	explanation := runJSONInspection[api.Explanation](t, g.Cluster, "explain", g.getID(3).String())
	require.Equal(t, api.TraceKept, explanation.Status)
	g.sendSpans(g.makeRare(5, 2, 3))
	g.waitForMember(5, 2)
	runInspection(t, g.Cluster, "erase", "--where", erased.getFilter(), "--yes")
	g.sendSpans(g.makeRare(6, 4))
	g.waitForMember(6, 4)

	expected := otlptest.ListSpans(t, harness.BuildTraces(append(large, g.makeRare(5, 2, 3), g.makeRepeat(3))...))
	require.True(t, assert.ObjectsAreEqual(expected, otlptest.ListSpans(t, g.DecodeTraces(g.findRecord(5).Traces))))
	e.requireCleanDisks()
}
