package metadata

import (
	"maps"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A node cannot register a new address without a quorum, and the quorum may need that node. Until a leader answers, the
// nodes therefore exchange new addresses in discovery calls. A wrong one is harmless, because calls name their node.

// announcement is the address of a node that has moved.
type announcement struct {
	Address string
	// IsWaiting is discoverResponse.IsWaiting.
	IsWaiting bool `cbor:",omitempty"`
	// Age is the time since the node has announced Address, at the time of sending.
	Age time.Duration

	time time.Time
}

type announcementTable struct {
	mutex   sync.Mutex
	entries map[model.NodeID]announcement
}

// recordAnnouncement stores entry unless a newer one is known. If isUpdateOnly, it adds no node.
func (s *Service) recordAnnouncement(node model.NodeID, entry announcement, isUpdateOnly bool) {
	table := &s.announcements
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry.time = time.Now().Add(-entry.Age)
	previous, isKnown := table.entries[node]
	if node != s.config.Self.Process.Node && (isKnown || !isUpdateOnly) && !entry.time.Before(previous.time) {
		table.entries[node] = entry
	}
}

// recordPeerAddress handles the address that a node of this incarnation has given in a discovery request or response.
func (s *Service) recordPeerAddress(node model.NodeID, address string, move moveStatus) {
	registered := s.getStoredState().GetAddress(node)
	hasMoved := move.HasMoved || registered != "" && registered != address
	s.recordAnnouncement(node, announcement{Address: address, IsWaiting: move.IsWaiting}, !hasMoved)
	s.discoveredAddresses.Store(node, address)
}

// addDiscoveredPeers returns a copy of state with a member for this node and each that recordPeerAddress has seen.
func (s *Service) addDiscoveredPeers(current *state.State) *state.State {
	current = current.Clone()
	for key, address := range s.discoveredAddresses.Range {
		node := key.(model.NodeID)
		current.Members[node] = &state.Member{Process: model.Process{Node: node}, Address: address.(string)}
	}
	current.Members[s.config.Self.Process.Node] = &s.config.Self
	return current
}

// listAnnouncements returns a copy of the announcements since the last response of a leader.
func (s *Service) listAnnouncements() map[model.NodeID]announcement {
	table := &s.announcements
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if contactAt := s.contactAt.Load(); contactAt != nil {
		maps.DeleteFunc(table.entries, func(_ model.NodeID, entry announcement) bool { return entry.time.Before(*contactAt) })
	}
	entries := make(map[model.NodeID]announcement, len(table.entries))
	for node, entry := range table.entries {
		entry.Age = time.Since(entry.time)
		entries[node] = entry
	}
	return entries
}

// locateMembers returns state with the announced addresses, and with this process's own.
func (s *Service) locateMembers(state *state.State) *state.State {
	entries := s.listAnnouncements()
	self := &s.config.Self
	entries[self.Process.Node] = announcement{Address: self.Address, IsWaiting: s.getMoveStatus().IsWaiting}
	located := state
	for node, entry := range entries {
		if member := state.Members[node]; member != nil && member.Address != entry.Address {
			if located == state {
				located = state.Clone()
			}
			member = located.EditMember(node)
			member.Address, member.IsMoveWaiting = entry.Address, entry.IsWaiting
		}
	}
	return located
}
