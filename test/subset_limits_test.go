package test

import (
	"fmt"
	"testing"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

func checkNew(flow api.Flow) error {
	if flow.IsNew {
		return nil
	}
	return fmt.Errorf("flow %q has subset_of %v, expected new", flow.RootName, flow.SubsetOf)
}

func TestSmallerFlowWithAnotherTypeOfTagIsNew(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole, smaller := buildFan(1, "checkout", "charge", "fraud"), buildFan(2, "checkout", "charge")
		whole[1].Attributes = map[string]any{"http.status_code": 503}
		smaller[1].Attributes = map[string]any{"http.status_code": "503"}
		requireNew(t, storeFlow(c, whole))
		knownissues.ExpectFailure(t, checkNew(storeFlow(c, smaller)))
	})
}

func TestSmallerFlowWhoseShapeOmitsItsOnlyNewLabelIsNew(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		whole := buildDeepChain(1, harness.Span{Service: "batch", Name: "last"})
		smaller := buildDeepChain(2, harness.Span{})[:800]
		whole[0].Service, smaller[0].Service = "scheduler", "scheduler"
		smaller[799].Service = "scheduler"
		requireNew(t, storeFlow(c, whole))
		knownissues.ExpectFailure(t, checkNew(storeFlow(c, smaller)))
	})
}
