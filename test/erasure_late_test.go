//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func getLatePath(number int) string {
	return "/api/v1/traces/" + harness.NewTraceID(number).String() + "/late"
}

// sendSpan sends span with the values of owner, and expects it at path with or without them.
func (e *erasureTest) sendSpan(path string, owner customer, span harness.Span, isErased bool) time.Time {
	if e.expected[path] = owner.buildTraces(span); isErased {
		e.expected[path] = harness.BuildTraces(span)
	}
	return e.GetLiveNode().SendTraces(owner.buildTraces(span))
}

func TestErasureCoversAWindowAndItsLateSpansWhicheverMatches(t *testing.T) {
	t.Parallel()
	c := startWithRepresentative(t, 2*time.Second, 30*time.Second)
	erased, other := newCustomer(), newCustomer()
	e := &erasureTest{c, t, map[string]ptrace.Traces{}, erased.listValues()}
	// Traces 1 and 2 are stored, and only their late roots match. Traces 3 to 5 are repeats, of which 5 does not match.
	var start time.Time
	for number := 1; number <= 2; number++ {
		child := harness.Span{Trace: harness.NewTraceID(number), ID: 2, Parent: 1, Name: fmt.Sprint("query ", number)}
		start = e.sendSpan(getTracePath(child.Trace), erased, child, true)
	}
	c.Nodes[0].SendTraces(other.buildTraces(harness.Span{Trace: harness.NewTraceID(6), Name: "export"}))
	waitForState(t, c, harness.NewTraceID(6), api.StoredTrace)
	for number, owner := range map[int]customer{3: erased, 4: erased, 5: other} {
		start = c.Nodes[0].SendTraces(owner.buildTraces(harness.Span{Trace: harness.NewTraceID(number), Name: "export"}))
	}
	for number := 1; number <= 2; number++ {
		e.sendSpan(getLatePath(number), erased, harness.Span{Trace: harness.NewTraceID(number), Name: "refund"}, true)
	}
	runInspection(t, c, "pin", harness.NewTraceID(1).String())
	preview := runJSONInspection[api.ErasurePreview](t, c, "erase", "--where", erased.getFilter(), "--dry-run")
	require.Len(t, preview.Traces, 1)
	require.Contains(t, strings.Join(preview.NotErased, " "), "attributes of a link")
	runInspection(t, c, "erase", "--where", erased.getFilter(), "--yes")
	harness.WaitUntil(t, func(ctx context.Context) error {
		list, err := c.Nodes[0].Client.ListErasures(ctx)
		if err == nil && strings.Contains(fmt.Sprint(list.Erasures[0].WaitingFor), api.LateSearchObstacle) {
			return errors.New("the search is running")
		}
		return err
	})
	e.requireAnswers(start)

	// These outlive their windows by 20 s. A pin stores one of them.
	c.WaitUntilTime(start.Add(25 * time.Second))
	e.expected = map[string]ptrace.Traces{}
	var arrival time.Time
	for number, owner := range map[int]customer{3: erased, 4: erased, 5: other} {
		late := harness.Span{Trace: harness.NewTraceID(number), ID: 2, Parent: 1, Name: "send mail"}
		arrival = e.sendSpan(getLatePath(number), owner, late, owner == erased)
	}
	runInspection(t, c, "pin", harness.NewTraceID(4).String())
	c.WaitUntilTime(arrival.Add(20 * time.Second))
	e.requireAnswers(start)
	e.requireCleanDisks()
}

func TestPendingErasureOfThePreviousReleaseIsFinishedByAnUpgrade(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.PreviousRelease)
	erased, other := newCustomer(), newCustomer()
	e := &erasureTest{u.Cluster, t, map[string]ptrace.Traces{}, erased.listValues()}
	owners := map[int]customer{1: erased, 2: other}
	var start time.Time
	for number, owner := range owners {
		root := harness.Span{Trace: harness.NewTraceID(number), Name: fmt.Sprint("pay ", number)}
		start = e.sendSpan(getTracePath(root.Trace), owner, root, owner == erased)
	}
	u.WaitUntilTime(start.Add(u.Window))
	for number, owner := range owners {
		late := harness.Span{Trace: harness.NewTraceID(number), ID: 2, Parent: 1, Name: "late"}
		e.sendSpan(getLatePath(number), owner, late, owner == erased)
		runInspection(t, u.Cluster, "pin", late.Trace.String())
	}
	runInspection(t, u.Cluster, "erase", "--where", erased.getFilter(), "--yes")
	for _, node := range u.Nodes {
		u.replaceBinary(node, harness.GetBinary(t))
		e.requireAnswers(start)
	}
	u.requireFormatVersion(model.LatestFormatVersion)
	e.requireCleanDisks()
	e.requireAnswers(start)
}
