package eraser

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/search"
)

const (
	// maxLocationCount bounds the locations that one scan collects, apart from those of its first pack.
	maxLocationCount = 1 << 19
	batchSize        = 1024
	callTimeout      = time.Minute
)

// pass finds the packs that some erasures must replace.
type pass struct {
	shard    *registry.Shard
	client   *registry.Client
	erasures *erasure.Set
	// erasedLateParts has the trace ID of each pack with pinned late spans of an erased window. It has nothing else.
	erasedLateParts map[registry.PackID]model.TraceID
	// frozenBefore is above the time of every pack that can have erased spans.
	frozenBefore model.Time
	// hasErasedSpans is the set of the packs in which a lookup has found any, by their original IDs.
	hasErasedSpans map[registry.PackID]bool
	// packs has each frozen pack of traces, by its original ID.
	packs map[registry.PackID]*pack
}

// pack describes the traces that refer to one pack.
type pack struct {
	referenceCount int
	hasUnusedBytes bool
	// present is the pack that has them now, and extents their ranges in it.
	present registry.PackID
	extents extentSet
}

// replacePacks finishes due, in ascending order, on the leader of shard. It updates progress, which is the shard's.
func replacePacks(
	ctx context.Context, shard *registry.Shard, client *registry.Client,
	progress *registry.ErasureState, due []*model.Erasure,
) (packCount int, _ error) {
	last := due[len(due)-1]
	progress.FrozenBefore = max(progress.FrozenBefore, last.WrittenBefore)
	if err := shard.UpdateErasure(ctx, progress); err != nil {
		return 0, err
	}
	p := &pass{
		shard: shard, client: client, frozenBefore: progress.FrozenBefore,
		erasures: erasure.NewSet(due), erasedLateParts: map[registry.PackID]model.TraceID{},
		hasErasedSpans: map[registry.PackID]bool{}, packs: map[registry.PackID]*pack{},
	}
	if err := p.selectPacks(ctx, due); err != nil {
		return 0, err
	}
	maps.DeleteFunc(p.packs, func(id registry.PackID, found *pack) bool {
		return !p.hasErasedSpans[id] && !found.hasUnusedBytes
	})
	for packCount = len(p.packs); len(p.packs) > 0; {
		batch, err := p.takeLocations(ctx)
		for index := 0; index < len(batch) && err == nil; index++ {
			err = shard.ReplacePack(ctx, progress, batch[index], p.getErasures(batch[index][0].GetPack()))
		}
		if err != nil {
			return 0, err
		}
	}
	next := *progress
	next.Number = last.Number
	if err := shard.UpdateErasure(ctx, &next); err != nil {
		return 0, err
	}
	*progress = next
	return packCount, nil
}

// selectPacks fills p.packs. A pack needs replacing if it has erased spans, or bytes to which nothing refers. Those may
// be erased spans of an expired group, which no lookup finds. The lookups precede the scan of the references, so one of
// the two notices a trace whenever it expires.
func (p *pass) selectPacks(ctx context.Context, due []*model.Erasure) error {
	for _, e := range due {
		if err := p.checkErasure(ctx, e); err != nil {
			return err
		}
	}
	var lateParts []registry.Location
	var lateWindows []model.TraceKey
	err := p.shard.VisitReferences(ctx, func(snapshot *registry.Snapshot, page *registry.References) {
		extents := snapshot.ListExtents(page.Present)
		for index, location := range slices.Concat(page.Traces, page.LateParts) {
			p.addReference(location.GetPack(), page.Present[index].GetPack(), extents[index])
		}
		lateParts, lateWindows = append(lateParts, page.LateParts...), append(lateWindows, page.LateWindows...)
	})
	if err == nil {
		err = p.selectLateParts(ctx, lateParts, lateWindows)
	}
	if err == nil {
		err = readBatches(ctx, p.shard, lateParts, p.checkLocations)
	}
	if err != nil {
		return err
	}
	return readBatches(ctx, p.shard, slices.SortedFunc(maps.Values(p.packs), compareTimes), checkExtents)
}

// selectLateParts fills p.erasedLateParts. windows has the window of each of parts, which may be stored in any shard.
func (p *pass) selectLateParts(ctx context.Context, parts []registry.Location, windows []model.TraceKey) error {
	isErased := false
	for index, window := range windows {
		if index == 0 || window != windows[index-1] {
			if isErased = p.erasures.SelectsWindow(window); !isErased && p.erasures.MayMatchFilter(window.Start) {
				callContext, cancel := context.WithTimeout(ctx, callTimeout)
				match, err := p.client.MatchStoredWindow(callContext, window, p.erasures)
				cancel()
				if err != nil {
					return err
				}
				isErased = match.IsErased
			}
		}
		if isErased {
			p.erasedLateParts[parts[index].GetPack()] = window.ID
		}
	}
	return nil
}

// getErasures returns the erasures that apply to the content of a pack.
func (p *pass) getErasures(pack registry.PackID) *erasure.Set {
	if id, isErased := p.erasedLateParts[pack]; isErased {
		return erasure.NewSet([]*model.Erasure{{Time: math.MaxInt64, TraceIDs: []model.TraceID{id}}})
	}
	return p.erasures
}

// readBatches calls read with a new snapshot for each batch of items.
func readBatches[Item any](
	ctx context.Context, shard *registry.Shard, items []Item, read func(*registry.Snapshot, []Item),
) error {
	for batch := range slices.Chunk(items, batchSize) {
		if err := shard.ReadUnerased(ctx, func(snapshot *registry.Snapshot) { read(snapshot, batch) }); err != nil {
			return err
		}
	}
	return nil
}

func checkExtents(snapshot *registry.Snapshot, packs []*pack) {
	for _, found := range packs {
		end, hasGap := found.extents.findEnd()
		found.hasUnusedBytes = hasGap || snapshot.HasBytesAt(found.present, end)
	}
}

func compareTimes(a, b *pack) int { return cmp.Compare(a.present.GetTime(), b.present.GetTime()) }

func (p *pass) addReference(id, present registry.PackID, extent registry.Extent) {
	if id.GetTime() >= p.frozenBefore {
		return
	}
	found := p.packs[id]
	if found == nil {
		found = &pack{present: present}
		p.packs[id] = found
	}
	found.referenceCount++
	found.extents.addExtent(extent)
}

// checkErasure finds the traces of e through the trace index and the search index.
func (p *pass) checkErasure(ctx context.Context, e *model.Erasure) error {
	if e.Filter == "" {
		return readBatches(ctx, p.shard, e.TraceIDs, func(snapshot *registry.Snapshot, ids []model.TraceID) {
			p.checkCopies(snapshot, snapshot.LookupTraces(ids))
		})
	}
	err := readBatches(ctx, p.shard, e.Windows, func(snapshot *registry.Snapshot, windows []model.TraceKey) {
		p.checkCopies(snapshot, snapshot.LookupWindows(windows))
	})
	if err != nil {
		return err
	}
	parsed, err := filter.ParseConcealed(e.Filter)
	for end, isFirst := uint64(0), true; err == nil && (isFirst || end > 0); isFirst = false {
		err = p.shard.ReadUnerased(ctx, func(snapshot *registry.Snapshot) {
			end = search.VisitCandidates(snapshot, parsed, e.Time, end, func(traces []model.TraceKey) {
				p.checkCopies(snapshot, snapshot.LookupWindows(traces))
			})
		})
	}
	return err
}

func (p *pass) checkCopies(snapshot *registry.Snapshot, traces []registry.Placements) {
	for _, placements := range traces {
		p.checkLocations(snapshot, placements.ListLocations())
	}
}

func (p *pass) checkLocations(snapshot *registry.Snapshot, locations []registry.Location) {
	for _, location := range locations {
		if id := location.GetPack(); id.GetTime() < p.frozenBefore && !p.hasErasedSpans[id] {
			p.hasErasedSpans[id] = snapshot.HasErasedContent(location, p.getErasures(id))
		}
	}
}

// takeLocations removes some of p.packs, and returns the distinct locations of each in ascending order.
func (p *pass) takeLocations(ctx context.Context) (batch [][]registry.Location, _ error) {
	byPack, count := map[registry.PackID][]registry.Location{}, 0
	for id, found := range p.packs {
		if count += found.referenceCount; count > maxLocationCount && len(byPack) > 0 {
			break
		}
		byPack[id] = make([]registry.Location, 0, found.referenceCount)
		delete(p.packs, id)
	}
	err := p.shard.VisitReferences(ctx, func(_ *registry.Snapshot, page *registry.References) {
		for _, location := range slices.Concat(page.Traces, page.LateParts) {
			if locations, isTaken := byPack[location.GetPack()]; isTaken {
				byPack[location.GetPack()] = append(locations, location)
			}
		}
	})
	for _, locations := range byPack {
		slices.SortFunc(locations, registry.Location.CompareOffsets)
		if len(locations) > 0 { // Otherwise its groups have expired since the first scan.
			batch = append(batch, slices.Compact(locations))
		}
	}
	return batch, err
}
