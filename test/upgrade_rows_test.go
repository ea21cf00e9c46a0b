//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

const comparedShardCount = 6

// rowComparison is a cluster whose second node runs this build, and whose others run a release.
type rowComparison struct {
	upgrade
	random *rand.Rand
	// traceCount is the number of trace IDs that sendRandomTraces has used.
	traceCount int
	// comparedTables has the first byte of each key that both builds had.
	comparedTables map[byte]bool
	// comparedTerms has each shard's term when checkEqualBlocks last passed, and orphanedBlocks the keys that it exempted.
	comparedTerms  [comparedShardCount]uint64
	orphanedBlocks [comparedShardCount][]string
}

// Until the format version rises, every release must apply a command to the same rows. A snapshot, a rollback or a
// change of leader otherwise gives one release a state that it misreads.
func TestReleasesWriteEqualRegistryRows(t *testing.T) {
	t.Parallel()
	runForRollingReleases(t, compareRegistryRows)
}

func compareRegistryRows(t *testing.T, release harness.Release) {
	backend := httptest.NewServer(&exportBackend{deliveries: map[model.TraceID][]map[string]any{}})
	t.Cleanup(backend.Close)
	c := &rowComparison{random: rand.New(rand.NewPCG(1, 1)), comparedTables: map[byte]bool{}}
	c.upgrade = upgrade{t: t, Cluster: harness.Start(t, harness.Options{
		Executable: release.BuildBinary(t), IsCPUIntensive: true,
		Flags: []string{
			fmt.Sprint("--shards=", comparedShardCount), "--max-group-traces=1200", "--export-endpoint", backend.URL,
		},
	})}
	c.WaitUntilSealed(c.Nodes[1].SendSpans(harness.Span{Trace: harness.NewTraceID(0), Name: "first"}))
	c.replaceBinary(c.Nodes[1], harness.GetBinary(t))
	c.waitForLeadersOfBothBuilds()
	c.requireEqualRows()

	// The sources of this hub exceed the limit of their groups, and are indirect members of one.
	hub := []harness.Span{{Trace: harness.NewTraceID(-1), Name: "hub"}}
	for number := range 1500 {
		hub = append(hub, harness.Span{Trace: harness.NewTraceID(-2 - number), Links: []model.TraceID{hub[0].Trace}})
	}
	c.Nodes[0].SendSpans(hub...)
	c.compareUnderLoad(4)
	for _, table := range "abghlmpstuw" {
		require.Contains(t, c.comparedTables, byte(table), "table %c was never compared", table)
	}

	harness.RunCommand(t, "config", "set", "--retention=20s", "--yes", "--api", c.Nodes[1].API)
	harness.WaitUntil(t, func(ctx context.Context) error {
		c.requireEqualRows()
		if _, err := c.Nodes[1].Client.GetTrace(ctx, harness.NewTraceID(-1), nil); err == nil {
			return fmt.Errorf("trace %s has not expired", harness.NewTraceID(-1))
		}
		return nil
	})
	c.requireEqualRows()
	c.requireFormatVersion(release.FormatVersion)
	harness.RunCommand(t, "config", "set", "--retention=1h", "--api", c.Nodes[1].API)

	// The replicas learn of the new version at different times, so their rows must not depend on that.
	for _, node := range []*harness.Node{c.Nodes[0], c.Nodes[2]} {
		c.sendRandomTraces(c.Nodes[1])
		c.replaceBinary(node, harness.GetBinary(t))
	}
	c.compareUnderLoad(2)
	c.requireFormatVersion(model.LatestFormatVersion)
}

// compareUnderLoad compares the rows after each of roundCount series of requests, and once those are sealed.
func (c *rowComparison) compareUnderLoad(roundCount int) {
	var arrival time.Time
	for range roundCount {
		for index := range 14 {
			arrival = c.sendRandomTraces(c.Nodes[index%len(c.Nodes)])
			time.Sleep(c.Window / 4)
		}
		c.requireEqualRows()
	}
	c.WaitUntilSealed(arrival)
	c.requireEqualRows()
}

func (c *rowComparison) waitForLeadersOfBothBuilds() {
	harness.WaitUntil(c.t, func(ctx context.Context) error {
		status, err := c.Nodes[1].Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, node := range status.Nodes {
			// One of the groups that a node leads may be the metadata.
			if node.LeaderCount < 2 {
				return fmt.Errorf("%s leads %d groups, expected at least 2", node.ID, node.LeaderCount)
			}
		}
		return nil
	})
}

// sendRandomTraces sends new flows, repeats, incomplete shapes, failures, late spans and reused trace IDs. Their links
// are to traces of any age, and to some that arrive later or never.
func (c *rowComparison) sendRandomTraces(node *harness.Node) time.Time {
	const tracesPerRequest = 40
	var spans []harness.Span
	for range tracesPerRequest {
		c.traceCount++
		span := harness.Span{
			Trace: harness.NewTraceID(c.traceCount), Name: fmt.Sprint("operation ", c.random.IntN(60)),
			IsError: c.random.IntN(8) == 0,
		}
		switch c.random.IntN(10) {
		case 0:
			span.Trace, span.ID = harness.NewTraceID(1+c.random.IntN(c.traceCount)), uint64(c.traceCount)
		case 1:
			span.Parent = 9
		case 2, 3, 4, 5:
			for range 1 + c.random.IntN(2) {
				span.Links = append(span.Links, harness.NewTraceID(1+c.random.IntN(c.traceCount+4*tracesPerRequest)))
			}
		}
		spans = append(spans, span)
	}
	traces := harness.BuildTraces(spans...)
	for _, resource := range traces.ResourceSpans().All() {
		resource.ScopeSpans().At(0).Spans().At(0).SetKind(ptrace.SpanKindServer)
	}
	return node.SendTraces(traces)
}

// requireEqualRows reads the replicas until it has compared both builds' rows of every shard at one log index.
func (c *rowComparison) requireEqualRows() {
	type position struct {
		shard model.Shard
		index uint64
	}
	ownRows, releasedRows := map[position]map[string]string{}, map[position]map[string]string{}
	hasEqualBlocks := map[model.Shard]bool{}
	harness.WaitUntil(c.t, func(context.Context) (err error) {
		replicas := map[model.Shard][]harness.ReplicaRows{}
		for _, node := range c.Nodes {
			destination := releasedRows
			if node == c.Nodes[1] {
				destination = ownRows
			}
			for shard, replica := range node.ReadReplicaRows() {
				destination[position{shard, replica.AppliedIndex}] = replica.Rows
				replicas[shard] = append(replicas[shard], replica)
			}
		}
		for shard := range model.Shard(comparedShardCount) {
			if !hasEqualBlocks[shard] {
				blockError := c.checkEqualBlocks(shard, replicas[shard])
				hasEqualBlocks[shard], err = blockError == nil, errors.Join(err, blockError)
			}
		}
		isCompared := map[model.Shard]bool{}
		for at, actual := range ownRows {
			expected, isRead := releasedRows[at]
			if !isRead {
				continue
			}
			isCompared[at.shard] = true
			require.Equal(c.t, listAppliedKeys(expected), listAppliedKeys(actual), "keys at %+v", at)
			for key, value := range expected {
				if actualValue, isPresent := actual[key]; isPresent {
					c.comparedTables[key[0]] = true
					require.Equal(c.t, value, actualValue, "row %q at %+v", key, at)
				}
			}
		}
		if len(isCompared) < comparedShardCount {
			return fmt.Errorf("only the shards %v were read at an equal index", isCompared)
		}
		return err
	})
}

// checkEqualBlocks fails until all replicas of shard have the same blocks of traces. Only a change of the term exempts
// the blocks of a single replica, because a deposed leader keeps those of its replaced entries.
func (c *rowComparison) checkEqualBlocks(shard model.Shard, replicas []harness.ReplicaRows) error {
	if len(replicas) != len(c.Nodes) {
		return fmt.Errorf("shard %d has %d replicas, expected %d", shard, len(replicas), len(c.Nodes))
	}
	copyCounts, term := map[string]int{}, uint64(0)
	for _, replica := range replicas {
		term = max(term, replica.AppliedTerm)
		for key := range replica.Rows {
			if isBlockKey(key) {
				copyCounts[key]++
			}
		}
	}
	var orphaned []string
	for key, count := range copyCounts {
		if count == 1 && (term != c.comparedTerms[shard] || slices.Contains(c.orphanedBlocks[shard], key)) {
			orphaned = append(orphaned, key)
		} else if count < len(replicas) {
			return fmt.Errorf("block %q of shard %d is on %d of %d replicas", key, shard, count, len(replicas))
		}
	}
	c.comparedTerms[shard], c.orphanedBlocks[shard] = term, orphaned
	return nil
}

func isBlockKey(key string) bool { return key[0] == 't' }

// listAppliedKeys omits the blocks of traces. A replica writes those when it appends their entry, before it applies it.
func listAppliedKeys(rows map[string]string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), isBlockKey)
}
