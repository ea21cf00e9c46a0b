package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// maxErasuresSize bounds the erasures that every node holds. Each takes erasureOverhead bytes, its filter and its IDs.
	maxErasuresSize = 1 << 20
	erasureOverhead = 64
	// minErasureAge keeps an erasure in the status, and for a node that returns, even if the retention is short.
	minErasureAge = 7 * 24 * time.Hour
)

// ErasureClockMargin exceeds the difference between two nodes' cluster times. An erasure's Time is that far ahead, so
// it covers every span that was acknowledged before it.
const ErasureClockMargin = 250 * time.Millisecond

func addErasure(current *state.State, added model.Erasure) error {
	if err := current.RequireFormat(model.FormatVersion6, "an erasure"); err != nil {
		return err
	}
	erasures := *cmp.Or(current.Erasures, new(model.Erasures))
	erasures.LastNumber++
	added.Number, added.Time, added.WrittenBefore = erasures.LastNumber, current.Time.Add(ErasureClockMargin), 0
	erasures.List = append(slices.Clip(erasures.List), &added)
	size := 0
	for _, e := range erasures.List {
		size += erasureOverhead + len(e.Filter) + len(e.TraceIDs)*len(model.TraceID{})
	}
	if size > maxErasuresSize {
		return fmt.Errorf("the erasures would take %d bytes of the metadata, above the limit of %d; "+
			"each is dropped once its spans have expired, and after 7 days at the earliest", size, maxErasuresSize)
	}
	current.Erasures = &erasures
	return nil
}

// updateErasures sets model.Erasure.WrittenBefore, and drops the erasures whose spans have expired everywhere.
func updateErasures(current *state.State) {
	list := current.Erasures.ListErasures()
	isDue := func(e *model.Erasure) bool {
		return e.WrittenBefore == 0 && e.Time.Add(current.Settings.Window) <= current.GetLookbackStart()
	}
	hasExpired := func(e *model.Erasure) bool {
		return e.WrittenBefore != 0 && current.Time.Sub(e.Time) > minErasureAge &&
			current.Expiry.DeletedBefore > e.WrittenBefore.Add(current.Settings.Lookback) &&
			(current.Archive == nil || current.Archive.From > e.WrittenBefore)
	}
	if len(list) == 0 || !hasExpired(list[0]) && !slices.ContainsFunc(list, isDue) {
		return
	}
	list = slices.DeleteFunc(slices.Clone(list), hasExpired)
	for index, e := range list {
		if isDue(e) {
			list[index] = new(*e)
			list[index].WrittenBefore = current.Time.Add(ErasureClockMargin)
		}
	}
	current.Erasures = &model.Erasures{List: list, LastNumber: current.Erasures.LastNumber}
}
