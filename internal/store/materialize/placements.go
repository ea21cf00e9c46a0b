package materialize

import (
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxPrefetchedPlacements limits the IDs to which lookupPlacements extends a lookup.
const maxPrefetchedPlacements = 1024

// lookupPlacements is lookupTraces for the neighbors of one level. A level of a chain has one trace, and a call for one
// ID costs as much as dozens of IDs in a batch. So a small lookup also reads the traces that are likely to follow, as
// many as the plan has read so far.
func (t *traversal) lookupPlacements(snapshot *registry.Snapshot, ids []model.TraceID) []registry.Placements {
	if len(ids) >= maxPrefetchedPlacements {
		return t.lookupTraces(snapshot, ids)
	}
	if len(t.plan.placements) > t.planLimit {
		clear(t.plan.placements)
	}
	known := t.plan.placements
	limit := min(len(known), maxPrefetchedPlacements)
	var missing []model.TraceID
	addID := func(id model.TraceID) {
		if _, isKnown := known[id]; !isKnown {
			known[id], missing = nil, append(missing, id)
		}
	}
	for _, id := range ids {
		addID(id)
	}
	for index := 0; index < len(missing) && len(missing) < limit; index++ {
		for _, id := range t.cache.listLinkedIDs(missing[index], limit-len(missing)) {
			if t.filter.MayContain(id) {
				addID(id)
			}
		}
	}
	if len(missing) > 0 {
		for index, placements := range t.lookupTraces(snapshot, missing) {
			known[missing[index]] = placements
		}
	}
	results := make([]registry.Placements, 0, len(ids))
	for _, id := range ids {
		results = append(results, known[id])
	}
	return results
}
