package test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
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
		require.False(t, readFlowsByName(c, arrival)["checkout"].IsNew)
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

const (
	collectorUserAgent = "OpenTelemetry Collector Contrib/0.120.0 (linux/amd64)"
	sdkUserAgent       = "OTel-OTLP-Exporter-JavaScript/0.57.0"
)

// exporter is a client with its own connections.
type exporter struct {
	t         *testing.T
	userAgent string
	// forwardedFor, unless empty, is the header X-Forwarded-For.
	forwardedFor string
	*http.Transport
}

func newExporter(t *testing.T, c *simcluster.Cluster, userAgent string) exporter {
	transport := c.Client.HTTPClient.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives = false
	return exporter{t: t, userAgent: userAgent, Transport: transport}
}

// sendSpan sends a span of service to the node b.
func (e exporter) sendSpan(service string) error {
	span := harness.Span{Trace: harness.NewTraceID(99), Service: service, Name: time.Now().String()}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(span))
	require.NoError(e.t, err)
	_, err = localcluster.PostTraces(e.t.Context(), func(request *http.Request) (*http.Response, error) {
		if request.Header.Set("User-Agent", e.userAgent); e.forwardedFor != "" {
			request.Header.Set("X-Forwarded-For", e.forwardedFor)
		}
		return e.RoundTrip(request)
	}, "b:4318", body)
	return err
}

// sendManyServices sends a span of each of 70 services.
func (e exporter) sendManyServices() {
	for number := range 70 {
		require.NoError(e.t, e.sendSpan(fmt.Sprintf("%c%c-api", 'a'+number/26, 'a'+number%26)))
	}
}

// requireOnlyCallerMarked requires that a trace of only the span caller is marked, and that an unrelated one is new.
func requireOnlyCallerMarked(t *testing.T, c *simcluster.Cluster, caller string) {
	flows := readFlowsByName(c, c.SendSpans(
		harness.Span{Trace: harness.NewTraceID(5), Name: caller},
		harness.Span{Trace: harness.NewTraceID(6), Name: "unrelated"}))
	require.True(t, flows[caller].MayBePartial)
	require.True(t, flows["unrelated"].IsNew)
}

func TestBlockedCollectorMarksFragmentsThatLackAServiceWhichItHasNeverSent(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		collector := newExporter(t, c, collectorUserAgent)
		defer collector.CloseIdleConnections()
		storePaymentFlow(c)
		limitService(t, c, "batch")
		require.Error(t, collector.sendSpan("batch"))
		requireOnlyCallerMarked(t, c, "whole")
		time.Sleep(time.Minute)
		root := harness.Span{Trace: harness.NewTraceID(7), Name: "whole"}
		require.True(t, readFlowsByName(c, c.SendSpans(root))["whole"].IsNew)
	})
}

func TestFirstBackoffOfACollectorIsMarkedAfterTheLimitHasEnded(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		collector := newExporter(t, c, collectorUserAgent)
		defer collector.CloseIdleConnections()
		storePaymentFlow(c)
		limitService(t, c, "batch")
		require.NoError(t, collector.sendSpan("payment"))
		require.Error(t, collector.sendSpan("batch"))
		require.NoError(t, c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{Service: "batch", Mode: "automatic"}))
		time.Sleep(7 * time.Second)
		requireOnlyCallerMarked(t, c, "checkout")
	})
}

func TestMarksOfABlockedQueueOutlastItsNode(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		retryLimitedRequest(t, c, 1)
		retryTime := time.Now().Add(44 * time.Second)
		c.StopNode(1)
		time.Sleep(time.Until(retryTime))
		requireOnlyCallerMarked(t, c, "checkout")
		time.Sleep(15 * time.Second)
		later := harness.Span{Trace: harness.NewTraceID(7), Service: "payment", Name: "later"}
		require.True(t, readFlowsByName(c, c.SendSpans(later))["later"].IsNew)
	})
}

// isFlowNewNextToGateway reports whether an unrelated flow is announced while a client with userAgent retries a service
// that a gateway of over 64 services has carried. The gateway keeps sending if isBusy.
func isFlowNewNextToGateway(t *testing.T, c *simcluster.Cluster, userAgent string, isBusy bool) bool {
	gateway, limited := newExporter(t, c, collectorUserAgent), newExporter(t, c, userAgent)
	defer gateway.CloseIdleConnections()
	defer limited.CloseIdleConnections()
	require.NoError(t, gateway.sendSpan("batch"))
	gateway.sendManyServices()
	limitService(t, c, "batch")
	var arrival time.Time
	for step := range 40 {
		if require.Error(t, limited.sendSpan("batch")); isBusy {
			require.NoError(t, gateway.sendSpan("aa-api"))
		}
		if time.Sleep(time.Second / 5); step == 20 {
			arrival = c.SendSpans(harness.Span{Trace: harness.NewTraceID(6), Name: "unrelated"})
		}
	}
	return readFlowsByName(c, arrival)["unrelated"].IsNew
}

func TestGatewayOfManyServicesThatKeepsDeliveringHidesNoFlow(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		require.True(t, isFlowNewNextToGateway(t, c, collectorUserAgent, true))
	})
}

func TestBlockedSDKIsNotTakenForAGatewayOfManyServices(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		require.True(t, isFlowNewNextToGateway(t, c, sdkUserAgent, false))
	})
}

func TestIdleGatewayOfManyServicesHidesNoFlow(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		var failure error
		if !isFlowNewNextToGateway(t, c, collectorUserAgent, false) {
			failure = errors.New("the unrelated flow is marked, although the gateway is not blocked")
		}
		knownissues.ExpectFailure(t, failure)
	})
}

// checkCallerIsNotNew returns an error if the caller of payment is announced when it arrives alone.
func checkCallerIsNotNew(c *simcluster.Cluster) error {
	if readFlowsByName(c, c.SendSpans(harness.Span{Trace: harness.NewTraceID(5), Name: "checkout"}))["checkout"].IsNew {
		return errors.New("the trace without the span of payment is announced as a new flow")
	}
	return nil
}

func TestMarksOfABlockedQueueLastForABackoffOfAMinute(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		retryLimitedRequest(t, c, 1)
		time.Sleep(time.Minute)
		knownissues.ExpectFailure(t, checkCallerIsNotNew(c))
	})
}

func TestFirstBackoffOfAnUnknownClientIsMarkedAfterTheLimitHasEnded(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer enableKeepAlives(c)()
		limitServiceOfSharedQueue(t, c)
		require.Error(t, trySendSpans(t, c, 1, harness.Span{Trace: harness.NewTraceID(2), Service: "batch"}))
		require.NoError(t, c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{Service: "batch", Mode: "automatic"}))
		time.Sleep(7 * time.Second)
		knownissues.ExpectFailure(t, checkCallerIsNotNew(c))
	})
}
