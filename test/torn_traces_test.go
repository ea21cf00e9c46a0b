package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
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

func TestHealthyClientOnTheConnectionOfAProxyHidesNoBlockedQueue(t *testing.T) {
	for _, userAgent := range []string{collectorUserAgent, "unknown"} {
		t.Run(userAgent[:7], func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				proxy := newExporter(t, c, userAgent)
				defer proxy.CloseIdleConnections()
				storePaymentFlow(c)
				limitService(t, c, "batch")
				require.NoError(t, proxy.sendSpan("payment"))
				deliverAfterRefusal(t, proxy)
				requireOnlyCallerMarked(t, c, "whole")
			})
		})
	}
}

// deliverAfterRefusal has one request of client refused by a limit, and then sends the service search for 20 s.
func deliverAfterRefusal(t *testing.T, client exporter) {
	require.Error(t, client.sendSpan("batch"))
	for range 20 {
		require.NoError(t, client.sendSpan("search"))
		time.Sleep(time.Second)
	}
}

func TestCollectorThatKeepsDeliveringHidesNoSubflowWithAllSpansOfItsServices(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		collector := newExporter(t, c, collectorUserAgent)
		defer collector.CloseIdleConnections()
		storePaymentFlow(c)
		query := harness.Span{Service: "search", Name: "query"}
		c.WaitUntilSealed(c.SendSpans(buildChain(2, query, harness.Span{Service: "payment"})...))
		limitService(t, c, "batch")
		deliverAfterRefusal(t, collector)
		subflows := append(buildChain(5, harness.Span{Name: "whole"}), buildChain(6, query)...)
		flows := readFlowsByName(c, c.SendSpans(subflows...))
		assert.True(t, flows["whole"].IsNew)
		assert.True(t, flows["query"].IsNew)
	})
}

func TestCollectorThatKeepsDeliveringHidesNoSubflowOfItsOwnServices(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		collector := newExporter(t, c, collectorUserAgent)
		defer collector.CloseIdleConnections()
		caller := harness.Span{Name: "caller"}
		c.WaitUntilSealed(c.SendSpans(buildChain(2, caller, harness.Span{Service: "search", Name: "query"})...))
		limitService(t, c, "batch")
		deliverAfterRefusal(t, collector)
		flows := readFlowsByName(c, c.SendSpans(buildChain(5, caller)...))
		require.Contains(t, flows, "caller")
		var failure error
		if !flows["caller"].IsNew {
			failure = errors.New("the subflow is not announced, although no span of the service search is delayed")
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func TestServiceThatAProxyMayCarryHasItsCallersMarked(t *testing.T) {
	for name, prepareProxy := range map[string]func(*testing.T, *exporter){
		"earlier connection": func(t *testing.T, proxy *exporter) {
			require.NoError(t, proxy.sendSpan("payment"))
			proxy.CloseIdleConnections()
		},
		"forwarding header": func(_ *testing.T, proxy *exporter) { proxy.forwardedFor = "192.0.2.1" },
		"two user agents": func(t *testing.T, proxy *exporter) {
			other := *proxy
			other.userAgent = sdkUserAgent
			require.NoError(t, other.sendSpan("search"))
		},
		"many services": func(_ *testing.T, proxy *exporter) { proxy.sendManyServices() },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				proxy := newExporter(t, c, collectorUserAgent)
				defer proxy.CloseIdleConnections()
				storePaymentFlow(c)
				limitService(t, c, "batch")
				prepareProxy(t, &proxy)
				deliverAfterRefusal(t, proxy)
				requireOnlyCallerMarked(t, c, "whole")
			})
		})
	}
}

func TestServicesOfAProxyOutlastARestartOfItsNode(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		proxy := newExporter(t, c, collectorUserAgent)
		defer proxy.CloseIdleConnections()
		storePaymentFlow(c)
		limitService(t, c, "batch")
		require.NoError(t, proxy.sendSpan("payment"))
		deliverAfterRefusal(t, proxy)
		proxy.CloseIdleConnections()
		c.StopNode(1)
		c.RestartNode(1)
		time.Sleep(5 * time.Second)
		for range 4 {
			deliverAfterRefusal(t, proxy)
		}
		requireOnlyCallerMarked(t, c, "whole")
	})
}

func TestServiceThatFirstSendsToABlockedQueueBehindAnUndetectedProxyHasItsCallersMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		proxy := newExporter(t, c, collectorUserAgent)
		defer proxy.CloseIdleConnections()
		storePaymentFlow(c)
		limitService(t, c, "batch")
		deliverAfterRefusal(t, proxy)
		knownissues.ExpectFailure(t, checkCallerIsNotNew(c))
	})
}

func TestBackoffIsMarkedAfterAReconnectionJustBeforeTheLimitEnds(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		retryLimitedRequest(t, c, 1)
		time.Sleep(40 * time.Second)
		require.Error(t, trySendSpans(t, c, 2, harness.Span{Trace: harness.NewTraceID(2), Service: "batch"}))
		require.NoError(t, c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{Service: "batch", Mode: "automatic"}))
		time.Sleep(40 * time.Second)
		requireOnlyCallerMarked(t, c, "checkout")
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
