package test

import (
	"errors"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

// storePaymentFlow stores a flow in which the operation "checkout" calls the service payment.
func storePaymentFlow(c *simcluster.Cluster) {
	c.WaitUntilSealed(c.SendSpans(buildChain(1,
		harness.Span{Name: "whole"}, harness.Span{Name: "checkout"}, harness.Span{Service: "payment"})...))
}

// enableKeepAlives makes the client of c reuse its connections. It returns the function that closes them.
func enableKeepAlives(c *simcluster.Cluster) (closeConnections func()) {
	transport := c.Client.HTTPClient.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives, c.Client.HTTPClient = false, &http.Client{Transport: transport}
	return transport.CloseIdleConnections
}

// retryLimitedRequest sends a request of the limited service batch to the node at index, for 2 s.
func retryLimitedRequest(t *testing.T, c *simcluster.Cluster, index int) {
	for range 4 {
		require.Error(t, trySendSpans(t, c, index, harness.Span{Trace: harness.NewTraceID(2), Service: "batch"}))
		time.Sleep(time.Second / 2)
	}
}

func TestServiceBehindALimitedOneInAQueueHasItsCallersMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		retryLimitedRequest(t, c, 1)
		// The client moves to a node that has never seen payment, for longer than the marks of node 1 last.
		for range 6 {
			retryLimitedRequest(t, c, 2)
		}
		flows := readFlowsByName(c, c.SendSpans(
			harness.Span{Trace: harness.NewTraceID(5), Name: "checkout"},
			harness.Span{Trace: harness.NewTraceID(6), Name: "unrelated"}))
		require.True(t, flows["checkout"].MayBePartial)
		require.True(t, flows["unrelated"].IsNew)
	})
}

func TestConnectionThatDeliversBetweenRefusalsMarksNoOtherService(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitService(t, c, "batch")
		var arrival time.Time
		for number := range 20 {
			require.Error(t, trySendSpans(t, c, 0, harness.Span{Trace: harness.NewTraceID(1), Service: "batch"}))
			arrival = c.SendSpans(harness.Span{Trace: harness.NewTraceID(2 + number), Name: strconv.Itoa(number)})
			time.Sleep(time.Second / 2)
		}
		flows := readFlowsByName(c, arrival)
		require.Len(t, flows, 20)
		for name, flow := range flows {
			require.True(t, flow.IsNew, name)
		}
	})
}

func TestServiceThatFirstSendsToABlockedQueueHasItsCallersMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		storePaymentFlow(c)
		limitService(t, c, "batch")
		// The span of payment waits behind these retries, and no connection has carried both services.
		retryLimitedRequest(t, c, 1)
		var failure error
		if readFlowsByName(c, c.SendSpans(harness.Span{Trace: harness.NewTraceID(3), Name: "checkout"}))["checkout"].IsNew {
			failure = errors.New("the trace without the span of payment is announced as a new flow")
		}
		knownissues.ExpectFailure(t, failure)
	})
}

// limitServiceOfSharedQueue sends payment and batch on one connection to the node at index 1, and limits batch.
func limitServiceOfSharedQueue(t *testing.T, c *simcluster.Cluster) {
	storePaymentFlow(c)
	require.NoError(t, trySendSpans(t, c, 1, harness.Span{Trace: harness.NewTraceID(3), Service: "payment", Name: "a"}))
	require.NoError(t, trySendSpans(t, c, 1, harness.Span{Trace: harness.NewTraceID(4), Service: "batch", Name: "b"}))
	c.Client.HTTPClient.CloseIdleConnections()
	limitService(t, c, "batch")
}

func TestMarksOfABlockedQueueLastForTheClientsBackoff(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		retryLimitedRequest(t, c, 1)
		time.Sleep(44 * time.Second)
		flows := readFlowsByName(c, c.SendSpans(
			harness.Span{Trace: harness.NewTraceID(5), Name: "checkout"},
			harness.Span{Trace: harness.NewTraceID(6), Name: "unrelated"}))
		require.True(t, flows["checkout"].MayBePartial)
		require.True(t, flows["unrelated"].IsNew)

		time.Sleep(15 * time.Second)
		later := harness.Span{Trace: harness.NewTraceID(7), Service: "payment", Name: "later"}
		require.True(t, readFlowsByName(c, c.SendSpans(later))["later"].IsNew)
	})
}

func TestQueueThatIsBlockedBeforeItsFirstRetryHasItsCallersMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		// The span of payment waits behind this request, whose first retry follows the end of the window.
		require.Error(t, trySendSpans(t, c, 1, harness.Span{Trace: harness.NewTraceID(2), Service: "batch"}))
		flows := readFlowsByName(c, c.SendSpans(
			harness.Span{Trace: harness.NewTraceID(5), Name: "checkout"},
			harness.Span{Trace: harness.NewTraceID(6), Name: "unrelated"}))
		require.False(t, flows["checkout"].IsNew)
		require.True(t, flows["checkout"].MayBePartial)
		require.True(t, flows["unrelated"].IsNew)
	})
}

func TestWindowThatClosesJustAfterTheFirstRefusalIsMarked(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		arrival := c.SendSpans(harness.Span{Trace: harness.NewTraceID(5), Name: "checkout"})
		time.Sleep(1900 * time.Millisecond) // The window is 2 s.
		// The span of payment waits behind this request.
		require.Error(t, trySendSpans(t, c, 1, harness.Span{Trace: harness.NewTraceID(2), Service: "batch"}))
		var failure error
		if readFlowsByName(c, arrival)["checkout"].IsNew {
			failure = errors.New("the trace without the span of payment is announced as a new flow")
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func TestMarksOfALimitedServiceLastForTheBackoffOfItsOwnQueue(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		c.WaitUntilSealed(c.SendSpans(buildChain(1,
			harness.Span{Name: "whole"}, harness.Span{Name: "checkout"}, harness.Span{Service: "batch"})...))
		limitService(t, c, "batch")
		// The node at index 1 has seen no other service on a connection with batch.
		retryLimitedRequest(t, c, 1)
		time.Sleep(44 * time.Second)
		flows := readFlowsByName(c, c.SendSpans(
			harness.Span{Trace: harness.NewTraceID(5), Name: "checkout"},
			harness.Span{Trace: harness.NewTraceID(6), Name: "unrelated"}))
		require.True(t, flows["checkout"].MayBePartial)
		require.True(t, flows["unrelated"].IsNew)
	})
}

func TestMarksEndWhenABlockedQueueResumes(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		c.WaitUntilSealed(c.SendSpans(buildChain(1,
			harness.Span{Name: "whole"}, harness.Span{Name: "checkout"}, harness.Span{Service: "batch"})...))
		limitService(t, c, "batch")
		retryLimitedRequest(t, c, 0)
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(6), Name: "timely"})
		time.Sleep(10 * time.Second)
		flows := readFlowsByName(c, c.SendSpans(harness.Span{Trace: harness.NewTraceID(5), Name: "checkout"}))
		require.True(t, flows["checkout"].IsNew)
	})
}
