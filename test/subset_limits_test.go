//go:build long

package test

import (
	"fmt"
	"slices"
	"testing"

	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestSmallerFlowWithAnotherTypeOfTagIsNew(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole, smaller := buildFan(1, "checkout", "charge", "fraud"), buildFan(2, "checkout", "charge")
		whole[1].Attributes = map[string]any{"http.status_code": 503}
		smaller[1].Attributes = map[string]any{"http.status_code": "503"}
		requireNew(t, storeFlow(c, whole))
		requireNew(t, storeFlow(c, smaller))
	})
}

func TestSmallerFlowWhoseShapeOmitsItsOnlyNewLabelIsNew(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := buildDeepChain(1, harness.Span{Service: "batch", Name: "last"})
		smaller := buildDeepChain(2, harness.Span{})[:800]
		whole[0].Service, smaller[0].Service = "scheduler", "scheduler"
		smaller[799].Service = "scheduler"
		requireNew(t, storeFlow(c, whole))
		requireNew(t, storeFlow(c, smaller))
	})
}

func TestSmallerFlowWithMoreOmittedLabelsThanItsShapeListsIsNew(t *testing.T) {
	listSteps := func(service string, count int) (spans []harness.Span) {
		for index := range count {
			spans = append(spans, harness.Span{Service: service, Name: fmt.Sprintf("%s %020d", service, index)})
		}
		return spans
	}
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		scheduler, batch := listSteps("scheduler", 300), listSteps("batch", 1200)
		added := []harness.Span{{Service: "scheduler", Name: "added"}}
		requireNew(t, storeFlow(c, buildChain(1, slices.Concat(scheduler, batch)...)))
		requireNew(t, storeFlow(c, buildChain(2, slices.Concat(scheduler[:1], batch[:1000], scheduler[1:], added)...)))
	})
}
