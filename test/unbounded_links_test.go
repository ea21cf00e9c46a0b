//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// listUnboundedGraphs returns, for each kind of graph, the function that lists the link targets of a trace.
func listUnboundedGraphs() map[string]func(number int) []int {
	return map[string]func(number int) []int{
		"endless chain": func(number int) []int { return []int{number - 1} },
		"hub":           func(int) []int { return []int{0} },
		// Every 50th trace is a batch of 100 messages, which overlaps two of the other consumer.
		"two batch consumers": func(number int) (targets []int) {
			for message := max(number-100, 0); number%50 == 49 && message < number; message++ {
				if message%50 != 49 {
					targets = append(targets, message)
				}
			}
			return targets
		},
	}
}

func TestUnboundedLinkGroupsAreTruncated(t *testing.T) {
	t.Parallel()
	const roundCount, roundSize, firstProbe = 5, 10_000, 1_000_000
	for name, listTargets := range listUnboundedGraphs() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startLinkGraph(t, harness.Options{Lookback: ampleLookback, Flags: []string{"--max-group-traces=1500"}})
			g.sendSpans(g.makeRare(0))
			for round := range roundCount {
				spans := []harness.Span{g.makeRare(firstProbe + round)}
				for _, number := range listNumbers(1+round*roundSize, roundSize) {
					spans = append(spans, g.makeRepeat(number, listTargets(number)...))
				}
				g.sendSpans(spans...)
				g.WaitUntilTime(g.lastArrival.Add(time.Second))
			}
			group := g.readGroup(0)
			require.True(t, group.IsTruncated)
			require.Len(t, group.members, 1500)
			require.Positive(t, g.GetStats().GroupsTruncated)
			for _, probe := range listNumbers(firstProbe, roundCount) {
				g.requireWholeGroup(probe, probe)
			}
			// The input has at least 100,000 traces and links.
			histogram := regexp.MustCompile(`traversal_entries_bucket\{le="(?:65536|\+Inf)"\} (\d+)`)
			for _, node := range g.Nodes {
				_, metrics := node.TryGet(t.Context(), "/metrics")
				counts := histogram.FindAllStringSubmatch(metrics, -1)
				require.Equal(t, counts[1][1], counts[0][1], "every traversal must hold at most 65,536 entries")
			}
		})
	}
}

// The groups have at least 40 million members in all, so every shard's link worker is busy until the test ends. A probe
// that waited for them would be stored only after their bucket was sealed.
func TestUnboundedLinkGroupsDelayNoRepresentative(t *testing.T) {
	t.Parallel()
	const traceCount, probeCount = 20_000, 256
	for name, listTargets := range listUnboundedGraphs() {
		t.Run(name, func(t *testing.T) {
			tracesPerFlow := 10
			if name == "hub" {
				tracesPerFlow = 2 // Its groups share their members, so 40 million take only seconds.
			}
			g := startLinkGraph(t, harness.Options{
				Lookback: ampleLookback, IsCPUIntensive: true, Flags: []string{"--max-bucket-linked-traces=1000000000"},
			})
			var spans, probes []harness.Span
			for number := range traceCount {
				if spans = append(spans, g.makeRepeat(number, listTargets(number)...)); number%tracesPerFlow == 0 {
					spans[number] = g.makeRare(number, listTargets(number)...)
				}
			}
			g.sendSpans(spans...)
			groupBucket := g.GetBucketStart(g.lastArrival)
			g.waitUntilGroupsGrow()

			// Every shard has some of the probes.
			for _, number := range listNumbers(traceCount, probeCount) {
				probes = append(probes, g.makeRare(number))
			}
			g.sendSpans(probes...)
			harness.WaitUntil(t, func(context.Context) error {
				expectedCount := traceCount/tracesPerFlow + 1 + probeCount
				if count := g.GetStats().RepresentativesStored; int(count) != expectedCount {
					return fmt.Errorf("%d representatives are stored, expected %d", count, expectedCount)
				}
				return nil
			})
			buckets, err := g.GetLiveNode().Client.ListBuckets(t.Context())
			require.NoError(t, err)
			index := slices.IndexFunc(buckets, func(bucket api.Bucket) bool { return bucket.Start.Equal(groupBucket) })
			require.NotEqual(t, api.BucketSealed, buckets[index].State, "the probes must be stored before the groups")
		})
	}
}

func (g *linkGraph) waitUntilGroupsGrow() {
	positiveCount := regexp.MustCompile(`registry_linked_traces_total\{.*\} [1-9]`)
	harness.WaitUntil(g.t, func(ctx context.Context) error {
		hasLinkedTraces := func(node *harness.Node) bool {
			_, metrics := node.TryGet(ctx, "/metrics")
			return positiveCount.MatchString(metrics)
		}
		if !slices.ContainsFunc(g.Nodes, hasLinkedTraces) {
			return errors.New("no group has a linked trace")
		}
		return nil
	})
}
