//go:build long

package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

// The previous release makes a link to an old stored trace wait, and keeps its source only in a provisional group.
func TestWaitingLinksSurviveARollingUpgradeAndItsRollback(t *testing.T) {
	t.Parallel()
	const targetCount = 64 // Every shard has some.
	oldBinary, newBinary := harness.Version5Release.BuildBinary(t), harness.GetBinary(t)
	g := startLinkGraph(t, harness.Options{Executable: oldBinary, Lookback: 2 * time.Second})
	u := &upgrade{t: t, Cluster: g.Cluster}
	var targets []harness.Span
	groups := map[int][]int{}
	for _, target := range listNumbers(1, targetCount) {
		targets, groups[target] = append(targets, g.makeRare(target)), []int{target}
	}
	g.sendSpans(targets...)
	g.WaitUntilTime(g.lastArrival.Add(20 * time.Second))

	nextNumber := targetCount + 1
	sendSources := func() (lastSource int) {
		var spans []harness.Span
		for _, target := range listNumbers(1, targetCount) {
			source, neighbor := nextNumber, nextNumber+1
			spans = append(spans, g.makeRepeat(source, target, neighbor), g.makeRepeat(neighbor))
			groups[target], nextNumber, lastSource = append(groups[target], source, neighbor), nextNumber+2, source
		}
		g.sendSpans(spans...)
		return lastSource
	}
	source := sendSources()
	g.WaitUntilTime(g.lastArrival.Add(12 * time.Second))
	_, err := g.GetLiveNode().Client.GetTrace(t.Context(), g.getID(source), nil)
	require.Error(t, err, "the link must be waiting")

	for _, step := range []struct {
		nodeIndex int
		binary    string
	}{{1, newBinary}, {0, newBinary}, {1, oldBinary}, {0, oldBinary}, {0, newBinary}, {1, newBinary}, {2, newBinary}} {
		u.replaceBinary(g.Nodes[step.nodeIndex], step.binary)
		sendSources()
		g.WaitUntilTime(g.lastArrival.Add(2 * time.Second))
	}
	u.requireFormatVersion(model.LatestFormatVersion)
	for target, members := range groups {
		g.requireWholeGroup(target, members...)
	}
}
