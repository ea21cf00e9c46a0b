package registry_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

func TestFlowTableHasTheShapesOfRareFlows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &storeModel{fixture: startFixture(t)}
		storeFlows := func(bucketIndex model.Time, from, to int) {
			start := origin + bucketIndex*bucket
			f.sealBuckets(start)
			report := makeReport(start, to, 0, 1)
			report.Claims = report.Claims[from:]
			f.submitReport(report)
			f.storeClaims([]byte("spans"))
			f.sealBuckets(start + bucket)
			f.mergeSegments(time.Minute)
		}
		listShaped := func() (flows []registry.Flow) {
			require.NoError(t, f.Client.VisitFlowsWithShapes(t.Context(), 0, registrytest.CollectPages(&flows)))
			flows = slices.DeleteFunc(flows, func(flow registry.Flow) bool { return flow.Shape == nil })
			for _, flow := range flows {
				require.Equal(t, flow.Fingerprint[:], flow.Shape)
			}
			return flows
		}
		const flowCount, copiedCount = 1000, 512
		storeFlows(1, 0, flowCount)
		require.Len(t, listShaped(), copiedCount)
		for index := range model.Time(20) {
			storeFlows(2+index, flowCount-1, flowCount)
		}
		require.Len(t, listShaped(), copiedCount, "a frequent flow needs no copy")
		storeFlows(22, flowCount-2, flowCount)
		for index := range model.Time(20) {
			storeFlows(23+index, flowCount-2, flowCount)
		}
		require.NoError(t, f.getLeader().ExpireBuckets(t.Context(), origin+22*bucket))
		require.Len(t, listShaped(), 1, "merges keep the copy")
	})
}
