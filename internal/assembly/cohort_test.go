package assembly

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

func TestMemoryForClosingALargeTraceIsReservedAndReleased(t *testing.T) {
	h, id := newHistory(newTestSettings()), newTraceID(1)
	h.addRoot(id, h.settings.Origin)
	for number := range uint64(2 * maxOrdinaryItems) {
		h.deliveries[0].spans = append(h.deliveries[0].spans, summary.Span{ID: number + 2, ParentID: number + 1})
	}
	h.buildIndexes()
	epoch, work := h.settings.GetEpoch(h.settings.Origin), newTestWorkspace(h.settings)
	e := newEngine(engineConfig{
		settings: h.settings, firstEpoch: epoch, store: startStore(t, h.settings, vfs.NewMem(), "/"),
	})
	rules := model.EpochRules{Current: &model.IdentityRules{MaxSiblingCount: 1}}
	sources := h.indexes[epoch][id.GetPartition(h.settings.PartitionCount)]
	e.processEpoch(epochInput{epoch: epoch, rules: rules, slices: sources}, work)
	reservedSize := e.getMemorySize()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	e.processEpoch(epochInput{epoch: epoch + model.Epoch(h.settings.Window/h.settings.EpochLength)}, work)
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), reservedSize)
	require.Less(t, e.getMemorySize(), reservedSize/100)
	require.Zero(t, cap(work.spans))
}
