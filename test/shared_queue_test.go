package test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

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

const (
	collectorUserAgent = "OpenTelemetry Collector Contrib/0.120.0 (linux/amd64)"
	sdkUserAgent       = "OTel-OTLP-Exporter-JavaScript/0.57.0"
)

// exporter is a client with its own connections.
type exporter struct {
	t         *testing.T
	userAgent string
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
		request.Header.Set("User-Agent", e.userAgent)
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
		require.True(t, isFlowNewNextToGateway(t, c, collectorUserAgent, false))
	})
}
