package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestLimitMarksCallersThatALaterRuleIgnoresOrRenames(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		limited := harness.Span{Service: "batch"}
		c.SendSpans(buildChain(10, harness.Span{Name: "route"}, harness.Span{Name: "retry"}, limited)...)
		c.WaitUntilSealed(c.SendSpans(buildChain(11, harness.Span{Name: "original"}, limited)...))
		limitService(t, c, "batch")
		retryLimitedRequest(t, c, 1)
		requireOnlyCallerMarked(t, c, "original")
		_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{NameRules: []model.NameRule{
			{Pattern: "^retry$", IsIgnored: true}, {Pattern: "^original$", Replacement: "renamed"},
		}})
		require.NoError(t, err)
		for range 10 {
			retryLimitedRequest(t, c, 1)
		}
		flows := readFlowsByName(c, c.SendSpans(append(
			buildChain(12, harness.Span{Name: "route"}, harness.Span{Name: "retry"}),
			harness.Span{Trace: harness.NewTraceID(13), Name: "renamed"},
			harness.Span{Trace: harness.NewTraceID(14), Name: "other"})...))
		assert.True(t, flows["route"].MayBePartial)
		assert.True(t, flows["renamed"].MayBePartial)
		assert.True(t, flows["other"].IsNew)
	})
}

func TestCallerThatIsFirstStoredBetweenTwoRejectionPeriodsIsMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		// sendFlows sends enough flows with the span child to reach the shards of every node.
		sendFlows := func(firstNumber int, child string) map[string]api.Flow {
			var spans []harness.Span
			for index, root := range "abcdefghijklmnopqrstuvwxyz" {
				chain := buildChain(firstNumber+index, harness.Span{Name: child + string(root)}, harness.Span{Name: child})
				spans = append(spans, chain...)
			}
			retryLimitedRequest(t, c, 1)
			return readFlowsByName(c, c.SendSpans(spans...))
		}
		limitService(t, c, "batch")
		time.Sleep(time.Minute) // The leaders of the shards are balanced by then.
		sendFlows(100, "unrelated")
		time.Sleep(2 * time.Minute)
		require.NoError(t, c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{Service: "batch", Mode: "automatic"}))
		time.Sleep(3 * time.Second)
		c.WaitUntilSealed(c.SendSpans(buildChain(3, harness.Span{Name: "caller"}, harness.Span{Service: "batch"})...))
		limitService(t, c, "batch")
		flows := sendFlows(200, "caller")
		for _, root := range "abcdefghijklmnopqrstuvwxyz" {
			require.True(t, flows["caller"+string(root)].MayBePartial, string(root))
		}
	})
}

func TestFragmentOfAnIncompleteShapeIsMarked(t *testing.T) {
	for name, startFault := range map[string]func(*testing.T, *simcluster.Cluster){
		"silence": func(_ *testing.T, c *simcluster.Cluster) {
			cutOffNode(c, 2)
			time.Sleep(time.Minute)
		},
		"limit": func(t *testing.T, c *simcluster.Cluster) {
			limitService(t, c, "batch")
			retryLimitedRequest(t, c, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				c.WaitUntilSealed(c.SendSpans(append(buildChain(1, harness.Span{Name: "caller"}, harness.Span{Service: "batch"}),
					harness.Span{Trace: harness.NewTraceID(1), ID: 8, Parent: 9, Name: "orphan"})...))
				startFault(t, c)
				requireOnlyCallerMarked(t, c, "caller")
			})
		})
	}
}

func TestTruncatedTraceOfManyRootsHidesNoFlowDuringASilence(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		var roots []harness.Span
		for number := range 1000 {
			roots = append(roots, harness.Span{
				Trace: harness.NewTraceID(1), ID: uint64(1 + number), Name: fmt.Sprintf("request %030d", number),
				Service: fmt.Sprintf("%c%c-api", 'a'+number%200/26, 'a'+number%200%26),
			})
		}
		c.WaitUntilSealed(c.SendSpans(roots...))
		cutOffNode(c, 2)
		time.Sleep(time.Minute)
		flows := readFlowsByName(c, c.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "unrelated"}))
		require.True(t, flows["unrelated"].IsNew)
	})
}
