package bootstrap

import (
	"maps"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A node cannot register a new address without a quorum, and the quorum may need that node. Until a leader answers, the
// nodes therefore exchange new addresses in discovery calls. A wrong one is harmless, because calls name their node.

// Announcement is the address of a node that has moved.
type Announcement struct {
	Address string
	// IsWaiting is discoverResponse.IsWaiting.
	IsWaiting bool `cbor:",omitempty"`
	// Age is the time since the node has announced Address, at the time of sending.
	Age time.Duration

	time time.Time
}

type announcementTable struct {
	mutex   sync.Mutex
	entries map[model.NodeID]Announcement
}

// recordAnnouncement stores entry unless a newer one is known. If isUpdateOnly, it adds no node.
func (n *Node) recordAnnouncement(node model.NodeID, entry Announcement, isUpdateOnly bool) {
	table := &n.announcements
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry.time = time.Now().Add(-entry.Age)
	previous, isKnown := table.entries[node]
	if node != n.config.Self.Process.Node && (isKnown || !isUpdateOnly) && !entry.time.Before(previous.time) {
		table.entries[node] = entry
	}
}

// recordPeerAddress handles the address that a node of this incarnation has given in a discovery request or response.
func (n *Node) recordPeerAddress(node model.NodeID, address string, move MoveStatus) {
	registered := n.GetStoredState().GetAddress(node)
	hasMoved := move.HasMoved || registered != "" && registered != address
	n.recordAnnouncement(node, Announcement{Address: address, IsWaiting: move.IsWaiting}, !hasMoved)
	n.discoveredAddresses.Store(node, address)
}

// AddDiscoveredPeers returns a copy of state with a member for this node and each that recordPeerAddress has seen.
func (n *Node) AddDiscoveredPeers(current *state.State) *state.State {
	current = current.Clone()
	for key, address := range n.discoveredAddresses.Range {
		node := key.(model.NodeID)
		current.Members[node] = &state.Member{Process: model.Process{Node: node}, Address: address.(string)}
	}
	current.Members[n.config.Self.Process.Node] = &n.config.Self
	return current
}

// ListAnnouncements returns a copy of the announcements since the last response of a leader.
func (n *Node) ListAnnouncements() map[model.NodeID]Announcement {
	table := &n.announcements
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if contactAt := n.member.GetContactTime(); contactAt != nil {
		maps.DeleteFunc(table.entries, func(_ model.NodeID, entry Announcement) bool { return entry.time.Before(*contactAt) })
	}
	entries := make(map[model.NodeID]Announcement, len(table.entries))
	for node, entry := range table.entries {
		entry.Age = time.Since(entry.time)
		entries[node] = entry
	}
	return entries
}

// LocateMembers returns state with the announced addresses, and with this process's own.
func (n *Node) LocateMembers(state *state.State) *state.State {
	entries := n.ListAnnouncements()
	self := &n.config.Self
	entries[self.Process.Node] = Announcement{Address: self.Address, IsWaiting: n.GetMoveStatus().IsWaiting}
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
