package materialize_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func listNumbers(first, count int) (numbers []int) {
	for offset := range count {
		numbers = append(numbers, first+offset)
	}
	return numbers
}

func makeRepeats(numbers []int, offset model.Time) (traces []*trace) {
	for _, number := range numbers {
		traces = append(traces, newTrace(number, offset, 0))
	}
	return traces
}

func TestLinkToOldWindowKeepsItsReachBehindOtherTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joined := []*trace{newTrace(0, 0, 2, 1), newTrace(1, 0, 0), newTrace(2, 70_000, 0, 1), newTrace(3, 79_000, 0, 2)}
		filling := append(makeSources(100, 2500, 70_000, 11),
			newTrace(10, 0, 4), newTrace(11, 70_000, 0, 10), newTrace(10, 100_000, 0))
		// In one step, 9,000 other members get a task, which is more than one traversal takes.
		shared := listNumbers(10_000, 900)
		others := makeRepeats(shared, 114_000)
		for _, number := range shared {
			others = append(others, newTrace(10_000+number, 118_000, 0, number))
		}
		for index := range 10 {
			others = append(others, newTrace(30+index, 114_000, 6+2*index, shared...))
		}
		f := startFixture(t, 1, newPipeline(1, slices.Concat(joined, filling, others)))
		f.setLimits(2000, 10_000)
		f.runUntil(130_000)
		require.Equal(t, f.reported, f.getSealedTo())
		require.ElementsMatch(t, listKeys(joined...), f.readGroups()[joined[0].TraceKey].Members)
	})
}

func TestDirectLinksThatAnotherPathReachesAreCountedOnce(t *testing.T) {
	const producerCount, upstreamCount = 1500, 10
	const memberCount = 2 + producerCount + upstreamCount
	for name, test := range map[string]struct{ maxGroupTraces, maxBucketLinkedTraces int }{
		"group limit":   {memberCount, 2 * memberCount},
		"bucket budget": {2 * memberCount, upstreamCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// Both the representative and trace 1 link to the producers.
				producers := listNumbers(100, producerCount)
				representative := newTrace(0, 9000, 1, append(producers, 1)...)
				traces := append(makeRepeats(producers, 0), representative, newTrace(1, 4500, 0, producers...))
				for index := range upstreamCount {
					traces[index].links = []model.TraceID{makeID(10 + index)}
					traces = append(traces, newTrace(10+index, 0, 0))
				}
				f := startFixture(t, 1, newPipeline(1, traces))
				f.setLimits(test.maxGroupTraces, test.maxBucketLinkedTraces)
				f.runUntil(3 * lookback)
				group := f.readGroups()[representative.TraceKey]
				require.False(t, group.IsTruncated)
				require.Equal(t, memberCount, group.MemberCount)
			})
		})
	}
}

func TestAwaitedTargetTakesTheLastPositionAfterTheDirectLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		direct := listNumbers(100, 1100)
		representative := newTrace(0, 9000, 1, append(direct, 1)...)
		traces := append(makeRepeats(direct, 9000), representative, newTrace(1, 0, 0), newTrace(2, 11_000, 0))
		traces[0].links = []model.TraceID{makeID(2)}
		f := startFixture(t, 1, newPipeline(1, traces))
		f.setLimits(len(traces), 1)
		f.runUntil(3 * lookback)
		group := f.readGroups()[representative.TraceKey]
		require.False(t, group.IsTruncated)
		require.Equal(t, len(traces), group.MemberCount)
	})
}

func TestBackloggedRepresentativeWithManyLinksIsSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// One batch stores the claims at 9 s and 12.5 s, and is activated while the link cursor is at 10 s.
		blocked, target := newTrace(0, 8000, 2), newTrace(1, 4000, 0)
		source := newTrace(2, 12_500, 4, append(listNumbers(100, 300_000), 1)...)
		p := newPipeline(1, []*trace{blocked, target, source, newTrace(3, 9000, 6)})
		p.blockedID = blocked.ID
		f := startFixture(t, 1, p)
		f.reportBehindBlockedTrace(source.Start)
		f.runUntil(20_000)
		require.Equal(t, f.reported, f.getSealedTo())
		require.EqualValues(t, 1, f.getTotals().LinkedCount)
	})
}

func TestReplacedClaimKeepsNoLinkOfTheLostTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The link rows of lost are committed while its batch waits for blocked.
		lost, blocked := newTrace(0, 0, 2, listNumbers(100, 50_000)...), newTrace(1, 1, 4)
		replacement, member := newTrace(2, 2, 2, 3, 100), newTrace(3, 2, 0, 101)
		p := newPipeline(1, []*trace{lost, blocked, replacement, member})
		p.blockedID, p.traceSize = blocked.ID, 1<<30
		f := startFixture(t, 1, p)
		f.reportInterval()
		f.WaitUntil("a part of the link rows is committed", func() (hasRows bool) {
			record := registry.RecordKey{Bucket: origin, Fingerprint: lost.getFingerprint()}
			return f.replicas[0].Read(func(snapshot *registry.Snapshot) {
				hasRows = snapshot.SelectLinkingRecords([]registry.RecordKey{record})[0]
			}) == nil && hasRows
		})
		lost.isLost = true
		f.RestartReplicas()
		close(p.unblocked)
		f.runUntil(2 * bucket)
		group := f.readGroups()[replacement.TraceKey]
		require.Equal(t, listKeys(replacement, member), group.Members)
		require.Equal(t, []model.TraceID{makeID(100), makeID(101)}, group.UnresolvedLinks)
	})
}
