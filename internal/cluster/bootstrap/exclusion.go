package bootstrap

import (
	"context"
	"errors"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// A process can acknowledge spans in a history that the cluster does not continue: if it was declared lost while it was
// cut off, or if it belongs to a metadata group that has restarted from old disks. When it meets the cluster, it
// compares the two histories to find those spans.

// maxExclusionPeerCount bounds Exclusion.Peers.
const maxExclusionPeerCount = 8

// Exclusion describes the requests that this process has acknowledged and the cluster lacks.
type Exclusion struct {
	// IncarnationID and Peers locate the cluster.
	IncarnationID uint64 `json:"InstanceID"`
	Peers         []transport.Peer
	// Streams hold the requests from FirstEpoch on, unless their logs are released.
	Streams    []model.StreamID
	FirstEpoch model.Epoch
	Arrivals   model.TimeRange
	// HasAllLogs is true if no log from FirstEpoch on is released. Streams without such logs then have no requests.
	HasAllLogs bool `json:"-"`
}

// AddArrivals extends e.Arrivals to cover added.
func (e *Exclusion) AddArrivals(added model.TimeRange) {
	if e.Arrivals.From >= e.Arrivals.To {
		e.Arrivals = added
	} else if added.From < added.To {
		e.Arrivals = model.TimeRange{From: min(added.From, e.Arrivals.From), To: max(added.To, e.Arrivals.To)}
	}
}

// GetExcludingIncarnation returns the cluster that has made metadata.Service.Run end. Its State is nil if
// metadata.Service.Run had another cause.
func (n *Node) GetExcludingIncarnation() Incarnation {
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	return Incarnation{n.GetIncarnationID(), n.history.excluding}
}

func (i Incarnation) newExclusion() *Exclusion {
	exclusion := &Exclusion{IncarnationID: i.ID}
	for _, member := range i.State.ListMembers() {
		if member.IsLive() && len(exclusion.Peers) < maxExclusionPeerCount {
			exclusion.Peers = append(exclusion.Peers, member.GetPeer())
		}
	}
	return exclusion
}

// RemovalError is an ErrRemoved that names the cluster. Cluster has only the state in that cluster's record.
type RemovalError struct {
	Cluster Incarnation
	reason  string
	// record is that record if this node has not adopted it.
	record *Record
}

func (e *RemovalError) Error() string { return e.reason }

func (*RemovalError) Unwrap() error { return state.ErrRemoved }

// processHistory is protected by Node.historyMutex.
type processHistory struct {
	// registered is the last state that lists this process, and excluding the cluster's state that has stopped it.
	registered, excluding *state.State
	joinedAt              model.Time
	// downCursors holds the State.Cursor at which each member was last marked down.
	downCursors map[model.NodeID]model.Time
}

// recordState takes each state that lists this process.
func (h *processHistory) recordState(state *state.State) {
	if h.registered == nil {
		h.joinedAt, h.downCursors = state.Time.Add(-state.Settings.EpochLength), map[model.NodeID]model.Time{}
	}
	for node, member := range state.Members {
		if member.IsDown && h.registered != nil && h.registered.IsLive(node) {
			h.downCursors[node] = h.registered.Cursor
		}
	}
	h.registered = state
}

// FetchExcludingState follows the end of the membership with cause.
func (n *Node) FetchExcludingState(ctx context.Context, cause error) {
	causes := []error{state.ErrRemoved, state.ErrSuperseded, ErrOutdatedGroup, ErrUnlistedDirectory}
	isExclusion := slices.ContainsFunc(causes, func(target error) bool { return errors.Is(cause, target) })
	if !isExclusion || n.GetExcludingIncarnation().State != nil {
		return
	}
	newest, record := n.member.GetState(), n.GetRecord()
	if removal, isRemoval := errors.AsType[*RemovalError](cause); isRemoval {
		record = removal.record
	}
	if newest.Version == 0 || newest.IsRegistered(n.config.Self.Process) {
		newest = record.BuildState()
		for _, state := range transport.CallEach(ctx, record.Members, SnapshotTimeout, n.fetchSnapshot) {
			if state.Version > newest.Version && !state.IsRegistered(n.config.Self.Process) {
				newest = state
			}
		}
	}
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	n.history.excluding = newest
}

// GetExclusion returns nil unless metadata.Service.Run has ended because the cluster continues without some of this
// process's streams. The process must have stopped acknowledging requests.
func (n *Node) GetExclusion() *Exclusion {
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	h := &n.history
	if h.registered == nil || h.excluding == nil {
		return nil
	}
	from := h.findSharedEnd(n.config.Self.GetReplica())
	exclusion := Incarnation{n.GetIncarnationID(), h.excluding}.newExclusion()
	exclusion.FirstEpoch = h.registered.Settings.GetEpoch(from)
	exclusion.Arrivals = model.TimeRange{From: from, To: n.member.GetTime() + 1}
	exclusion.HasAllLogs = exclusion.FirstEpoch >= h.registered.GetLogWatermark("")
	for id, stream := range h.registered.Streams {
		if self := n.config.Self.Process; stream.Writer == self && stream.HasCopy(self.Node) && h.isOrphaned(stream) {
			exclusion.Streams = append(exclusion.Streams, id)
		}
	}
	if len(exclusion.Streams) == 0 {
		return nil
	}
	return exclusion
}

// isOrphaned reports whether the cluster lacks stream without having finished it.
func (h *processHistory) isOrphaned(stream *state.Stream) bool {
	cluster := h.excluding
	if known := cluster.Streams[stream.ID]; known != nil && known.Writer == stream.Writer {
		return len(known.Copies) == 0
	}
	mayBeReleased := h.registered.Settings.GetEpoch(h.registered.Time) < cluster.IndexWatermark
	isFollowerRemoved := slices.Contains(cluster.Removed,
		state.Replica{Node: stream.Follower.Node, StoreID: stream.Follower.StoreID})
	if h.isContinuedByCluster(stream.Writer.Node, mayBeReleased) {
		// The cluster has listed stream, so it has either finished it or recorded its loss.
		isUnfinished := func(loss model.TimeRange) bool { return loss.To > h.registered.Cursor }
		return isFollowerRemoved && slices.ContainsFunc(cluster.Losses, isUnfinished)
	}
	return isFollowerRemoved || !mayBeReleased && !cluster.IsRegistered(stream.Follower)
}

// isContinuedByCluster reports whether h.excluding descends from h.registered: the cluster has dropped the directory of
// self without a forced recovery, and has kept a process that was live. If mayHaveRestarted, its directory suffices.
func (h *processHistory) isContinuedByCluster(self model.NodeID, mayHaveRestarted bool) bool {
	hasDirectory := func(member *state.Member) bool {
		survivor := h.excluding.Members[member.Process.Node]
		return survivor != nil && survivor.GetReplica() == member.GetReplica()
	}
	if CountRecoveries(h.excluding.Version) != CountRecoveries(h.registered.Version) ||
		h.excluding.Version < h.registered.Version || hasDirectory(h.registered.Members[self]) {
		return false
	}
	return slices.ContainsFunc(h.registered.ListMembers(), func(member *state.Member) bool {
		return member.IsLive() && (h.excluding.IsRegistered(member.Process) || mayHaveRestarted && hasDirectory(member))
	})
}

// findSharedEnd returns the arrival time before which the cluster has finished this process's spans: the cursor at the
// time when the last of the surviving members was cut off.
func (h *processHistory) findSharedEnd(self state.Replica) model.Time {
	end, isRemoved := h.joinedAt, slices.Contains(h.excluding.Removed, self)
	for node, member := range h.registered.Members {
		// If this node is still a member, a node with another process may have been restored with it, and has rejoined.
		survivor := h.excluding.Members[node]
		switch {
		case !survivor.IsLive() || survivor.GetReplica() != member.GetReplica():
		case survivor.Process != member.Process && !isRemoved:
		case member.IsDown:
			end = max(end, h.downCursors[node])
		default:
			end = max(end, h.registered.Cursor)
		}
	}
	return end
}

// AcceptState must receive each state that this process gets from a leader. It fails if the process must stop.
func (n *Node) AcceptState(current *state.State) error {
	if !current.IsRegistered(n.config.Self.Process) {
		// The leader of another history can answer a heartbeat before a discovery round has found its record.
		return n.checkDivergence(NewRecord(current))
	}
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	if n.history.registered != nil && n.config.hasRunAheadOf(current, n.history.registered) {
		n.history.excluding = current
		return ErrUnlistedDirectory
	}
	n.history.recordState(current)
	return nil
}
