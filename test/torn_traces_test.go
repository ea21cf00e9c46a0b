//go:build long

package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// exporter is a client that keeps its connection to the node b.
type exporter struct {
	t *testing.T
	*http.Transport
}

func newExporter(t *testing.T, c *simcluster.Cluster) exporter {
	transport := c.Client.HTTPClient.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives = false
	return exporter{t: t, Transport: transport}
}

func (e exporter) sendSpan(service string) error {
	span := harness.Span{Trace: harness.NewTraceID(99), Service: service, Name: time.Now().String()}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(span))
	require.NoError(e.t, err)
	_, err = localcluster.PostTraces(e.t.Context(), e.RoundTrip, "b:4318", body)
	return err
}

// blockQueue sends a span of each of services, limits the service batch, and retries a request of that service for 2 s.
func blockQueue(t *testing.T, c *simcluster.Cluster, e exporter, services ...string) {
	for _, service := range services {
		require.NoError(t, e.sendSpan(service))
	}
	limitService(t, c, "batch")
	for range 4 {
		require.Error(t, e.sendSpan("batch"))
		time.Sleep(time.Second / 2)
	}
}

func removeLimit(t *testing.T, c *simcluster.Cluster, service string) {
	require.NoError(t, c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{Service: service, Mode: "automatic"}))
}

// tearingScenarios lists situations after which a client may drop spans that no node sees.
var tearingScenarios = map[string]func(*testing.T, *simcluster.Cluster, exporter){
	"healthy cluster": func(*testing.T, *simcluster.Cluster, exporter) {},
	"node cut off": func(_ *testing.T, c *simcluster.Cluster, _ exporter) {
		cutOffNode(c, 2)
		time.Sleep(5 * time.Second)
	},
	"node cut off for two minutes": func(_ *testing.T, c *simcluster.Cluster, _ exporter) {
		cutOffNode(c, 2)
		time.Sleep(2 * time.Minute)
	},
	"node cut off for a second": func(_ *testing.T, c *simcluster.Cluster, _ exporter) {
		cutOffNode(c, 2)
		time.Sleep(time.Second)
		c.World.Heal()
	},
	"node paused for twenty minutes": func(_ *testing.T, c *simcluster.Cluster, _ exporter) {
		c.Machines[2].SetPaused(true)
		time.Sleep(20 * time.Minute)
	},
	"node paused while the others restart": func(_ *testing.T, c *simcluster.Cluster, _ exporter) {
		c.Machines[2].SetPaused(true)
		time.Sleep(30 * time.Second)
		c.RestartNode(0)
		c.RestartNode(1)
		time.Sleep(2 * time.Minute)
		c.Machines[2].SetPaused(false)
		c.WaitUntilReady()
	},
	"blocked queue": func(t *testing.T, c *simcluster.Cluster, e exporter) { blockQueue(t, c, e, "payment", "batch") },
	"blocked queue that has never sent the service": func(t *testing.T, c *simcluster.Cluster, e exporter) {
		blockQueue(t, c, e)
	},
	"blocked queue with a backoff of a minute": func(t *testing.T, c *simcluster.Cluster, e exporter) {
		blockQueue(t, c, e, "payment", "batch")
		time.Sleep(time.Minute)
	},
	"blocked queue after the limit has ended": func(t *testing.T, c *simcluster.Cluster, e exporter) {
		blockQueue(t, c, e, "payment", "batch")
		removeLimit(t, c, "batch")
		time.Sleep(7 * time.Second)
	},
	"blocked queue whose node has stopped": func(t *testing.T, c *simcluster.Cluster, e exporter) {
		blockQueue(t, c, e, "payment", "batch")
		c.StopNode(1)
		time.Sleep(44 * time.Second)
	},
	"blocked queue behind a proxy with a healthy client": func(t *testing.T, c *simcluster.Cluster, e exporter) {
		blockQueue(t, c, e)
		for range 20 {
			require.NoError(t, e.sendSpan("search"))
			time.Sleep(time.Second)
		}
	},
}

func TestTornTraceIsASubsetAndARealFlowIsNew(t *testing.T) {
	for name, startScenario := range tearingScenarios {
		t.Run(name, func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				client := newExporter(t, c)
				defer client.CloseIdleConnections()
				defer c.Machines[2].SetPaused(false)
				checkout := harness.Span{Name: "checkout"}
				whole := readFlowsByName(c, c.SendSpans(buildChain(1, checkout, harness.Span{Service: "payment"})...))["checkout"]
				startScenario(t, c, client)
				flows := readFlowsByName(c, c.SendSpans(append(buildChain(2, checkout), buildFan(3, "real")...)...))
				requireSubset(t, whole, flows["checkout"])
				requireNew(t, flows["real"])
			})
		})
	}
}

func TestBlockedQueueMarksNoOtherService(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		gateway := newExporter(t, c)
		defer gateway.CloseIdleConnections()
		services := []string{"batch"}
		for number := range 70 {
			services = append(services, fmt.Sprintf("%c%c-api", 'a'+number/26, 'a'+number%26))
		}
		blockQueue(t, c, gateway, services...)
		flow := storeFlow(c, buildChain(1, harness.Span{Service: "aa-api", Name: "unrelated"}))
		requireNew(t, flow)
		require.False(t, flow.MayBePartial)
	})
}
