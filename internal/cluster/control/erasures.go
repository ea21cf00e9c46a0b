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
	added.Search, added.Windows = nil, nil
	if window := current.Settings.Window; added.Filter != "" && current.AllowsFormat(model.FormatVersion7) {
		added.Search = &model.LateSearch{
			UncheckedBefore: current.GetLookbackStart(), CheckedTo: current.GetLookbackStart().Add(window),
			End: added.Time.Add(2*window + current.Settings.Lookback),
		}
	}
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

// advanceErasures is idempotent. It ignores an erasure whose search has ended, because the shards may have finished it.
func advanceErasures(current *state.State, updates []model.ErasureProgress) {
	if current.Erasures == nil {
		return
	}
	erasures := *current.Erasures
	erasures.List = slices.Clone(erasures.List)
	freeCount := model.MaxErasedWindowCount - erasures.CountWindows()
	for _, update := range updates {
		index := slices.IndexFunc(erasures.List, func(e *model.Erasure) bool { return e.Number == update.Number })
		if index < 0 || !erasures.List[index].IsSearching() {
			continue
		}
		e := *erasures.List[index]
		search := e.Search.Merge(update.Search)
		e.Search, e.Windows = &search, slices.Clone(e.Windows)
		for _, window := range update.Windows {
			switch position, isListed := slices.BinarySearchFunc(e.Windows, window, model.TraceKey.Compare); {
			case isListed:
			case freeCount <= 0 && len(e.Windows) >= model.NarrowWindowCount, freeCount <= -model.ReservedWindowCount:
				search.UncheckedBefore, search.HasGap = max(search.UncheckedBefore, window.Start+1), true
			default:
				e.Windows = slices.Insert(e.Windows, position, window)
				freeCount--
				erasures.WindowCount++
			}
		}
		erasures.List[index] = &e
	}
	current.Erasures = &erasures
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
	current.Erasures = new(*current.Erasures)
	current.Erasures.List = list
}
