package metadata

import (
	"maps"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Two holders that restart with old disks cannot tell that from a power loss, and seal their open stream without its
// latest requests. So writers report how far they have committed, and the leader compares each seal with that.

// streamEnds holds the last committed extent of open streams. Like the counters, it is replicated but not sent to other
// nodes.
type streamEnds map[model.StreamID]state.Extent

// addEnds adds those of added that are later.
func (s streamEnds) addEnds(added streamEnds) {
	for id, end := range added {
		if end.IsAfter(s[id]) {
			s[id] = end
		}
	}
}

func (s streamEnds) deleteSealed(current *state.State) {
	maps.DeleteFunc(s, func(id model.StreamID, _ state.Extent) bool { return !isStreamOpen(current, id) })
}

func isStreamOpen(state *state.State, id model.StreamID) bool {
	return state.Streams[id] != nil && !state.Streams[id].IsSealed
}

func (m *machine) getStreamEnd(id model.StreamID) state.Extent {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.streamEnds[id]
}

// takeStreamEnds returns the reported ends to commit with next. The caller holds l.mutex.
func (l *leader) takeStreamEnds(next *state.State) streamEnds {
	ends := l.reportedEnds
	ends.deleteSealed(next)
	maps.DeleteFunc(ends, func(id model.StreamID, end state.Extent) bool {
		return !end.IsAfter(l.machine.getStreamEnd(id))
	})
	l.reportedEnds = streamEnds{}
	return ends
}

// checkSeal sets seal.MayHaveLostData if the seal lacks unreleased content that its writer has reported.
func (l *leader) checkSeal(current *state.State, seal *state.Seal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, end := range []state.Extent{l.reportedEnds[seal.Stream], l.machine.getStreamEnd(seal.Stream)} {
		reachesEnd := func(extent state.Extent) bool { return !end.IsAfter(extent) }
		if end.Size > 0 && end.Epoch >= current.GetIndexWatermark() && !slices.ContainsFunc(seal.Extents, reachesEnd) {
			seal.MayHaveLostData = true
		}
	}
}
