package metadata

import (
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
)

// Two holders that restart with old disks cannot tell that from a power loss, and seal their open stream without its
// latest requests. So writers report how far they have committed, and the leader compares each seal with that.

// streamEnds holds the last committed extent of open streams. Like the counters, it is replicated but not sent to other
// nodes.
type streamEnds map[model.StreamID]Extent

func (e Extent) isAfter(other Extent) bool {
	return e.Epoch > other.Epoch || e.Epoch == other.Epoch && e.Size > other.Size
}

// addEnds adds those of added that are later.
func (s streamEnds) addEnds(added streamEnds) {
	for id, end := range added {
		if end.isAfter(s[id]) {
			s[id] = end
		}
	}
}

func (s streamEnds) deleteSealed(state *State) {
	maps.DeleteFunc(s, func(id model.StreamID, _ Extent) bool { return !state.isStreamOpen(id) })
}

func (s *State) isStreamOpen(id model.StreamID) bool {
	return s.Streams[id] != nil && !s.Streams[id].IsSealed
}

func (m *machine) getStreamEnd(id model.StreamID) Extent {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.streamEnds[id]
}

// takeStreamEnds returns the reported ends to commit with next. The caller holds l.mutex.
func (l *leader) takeStreamEnds(next *State) streamEnds {
	ends := l.reportedEnds
	ends.deleteSealed(next)
	maps.DeleteFunc(ends, func(id model.StreamID, end Extent) bool { return !end.isAfter(l.machine.getStreamEnd(id)) })
	l.reportedEnds = streamEnds{}
	return ends
}

// checkSeal sets seal.MayHaveLostData if the seal lacks unreleased content that its writer has reported.
func (l *leader) checkSeal(state *State, seal *Seal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, end := range []Extent{l.reportedEnds[seal.Stream], l.machine.getStreamEnd(seal.Stream)} {
		reachesEnd := func(extent Extent) bool { return !end.isAfter(extent) }
		if end.Size > 0 && end.Epoch >= state.GetIndexWatermark() && !slices.ContainsFunc(seal.Extents, reachesEnd) {
			seal.MayHaveLostData = true
		}
	}
}
