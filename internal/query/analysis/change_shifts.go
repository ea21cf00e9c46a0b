package analysis

import (
	"cmp"
	"context"
	"math"

	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/trend"
)

// shift covers all duration bands of one flow, because it moves traces between them.
type shift struct {
	Flow   *registry.FlowDurations
	Change trend.Shift
}

// shiftList collects the flows whose durations differ between two ranges.
type shiftList struct {
	*reader
	*changeSelection
	top query.TopList[shift]
}

func (r *reader) newShiftList(selection *changeSelection) *shiftList {
	top := query.TopList[shift]{Limit: selection.offset + selection.limit, Compare: compareShifts}
	return &shiftList{reader: r, changeSelection: selection, top: top}
}

// compareShifts puts slower flows first, and then those whose traces have gained or saved more time.
func compareShifts(left, right shift) int {
	return cmp.Or(cmp.Compare(right.Change.Ratio, 1)-cmp.Compare(left.Change.Ratio, 1),
		cmp.Compare(right.getChangedSeconds(), left.getChangedSeconds()),
		left.Flow.Shown.Key.Compare(right.Flow.Shown.Key))
}

// addFlow ignores a flow that has not shifted.
func (l *shiftList) addFlow(ctx context.Context, flow *registry.FlowDurations) error {
	found, isShifted := flow.FindShift()
	if !isShifted {
		return nil
	}
	oldLength := len(l.top.Items)
	err := l.top.AddItem(ctx, &l.RequestMemory, shift{flow, found})
	return cmp.Or(err, l.RetainMemory(ctx, (len(l.top.Items)-oldLength)*query.RecordMemory))
}

func (r *reader) describeShifts(ctx context.Context, page []shift) ([]api.ShiftedFlow, error) {
	keys := make([]registry.RecordKey, len(page))
	for index, found := range page {
		keys[index] = found.Flow.Shown.Key
	}
	flows, err := r.DescribeKeys(ctx, keys)
	shifted := make([]api.ShiftedFlow, len(flows))
	for index, flow := range flows {
		durations, change := page[index].Flow, page[index].Change
		shifted[index] = api.ShiftedFlow{
			Flow: flow, Percentile: change.Percentile, Ratio: math.Round(change.Ratio*1000) / 1000,
			Duration:         records.ConvertHistogram(durations.Current, math.MaxInt64),
			BaselineDuration: records.ConvertHistogram(durations.Baseline, math.MaxInt64),
		}
	}
	return shifted, err
}

// getChangedSeconds returns the time that a slower flow has added, or a faster one has saved.
func (s shift) getChangedSeconds() float64 {
	return s.Change.AddedSeconds * float64(cmp.Compare(s.Change.Ratio, 1))
}
