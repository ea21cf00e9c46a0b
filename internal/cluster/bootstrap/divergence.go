package bootstrap

import (
	"fmt"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Nodes can run a history that the cluster does not continue: old disks that have restarted together while they were
// cut off, or a majority that was declared lost. While their logs reach back to the divergence, they resend them, and
// old disks then rejoin. Afterwards only their shards have those traces, and rejoining would delete them. So a node
// checks each newer record before it adopts it, and otherwise stops until it is restored or emptied.

// getLogStart returns an arrival time from which no log is released. It is a window before that of GetBodyWatermark, so
// the record is stored first.
func getLogStart(state *state.State) model.Time { return state.Cursor.Add(-state.Settings.Lookback) }

// countReleasedTerms returns the number of terms whose first logs may be released. The stored record keeps it current.
func (r *Record) countReleasedTerms() (count int) {
	for _, term := range r.Configuration.Terms {
		if term.Time < r.LogStart {
			count++
		}
	}
	return count
}

// hasReleasedLogsOutside reports whether the history of r, in which self runs, has released logs that cluster lacks.
func (r *Record) hasReleasedLogsOutside(cluster *Record, self state.Replica) bool {
	// A forced recovery has marked what it lacks, and needs the replicas of the nodes that it has kept.
	isSurvivor := CountRecoveries(cluster.Version) != CountRecoveries(r.Version) &&
		!slices.Contains(cluster.Configuration.Removed, self)
	end := state.FindCommonEnd(r.Configuration.Terms, cluster.Configuration.Terms)
	return cluster.Version > r.Version && !isSurvivor && end.LastStreamID != state.NoDivergence && end.Time < r.LogStart
}

// checkDivergence returns a *RemovalError if this node must not follow cluster.
func (n *Node) checkDivergence(cluster *Record) error {
	self := n.config.Self.GetReplica()
	// After a restart, the local replica has a later LogStart than the stored record.
	if !n.GetRecord().hasReleasedLogsOutside(cluster, self) &&
		!NewRecord(n.GetStoredState()).hasReleasedLogsOutside(cluster, self) {
		return nil
	}
	return n.newDivergenceError(cluster)
}

func (n *Node) newDivergenceError(cluster *Record) error {
	return &RemovalError{
		Cluster: Incarnation{n.GetIncarnationID(), cluster.BuildState()}, record: cluster,
		reason: fmt.Sprintf("this node has stored records in a history that the cluster at %v lacks, so it keeps its "+
			"data directory: to read them, run `flowdedup restore` on the nodes of that history and start them as a "+
			"separate cluster; to rejoin, empty the directory", state.ListAddresses(cluster.Members)),
	}
}

// hasRunAheadOf reports whether this node has written streams in the history of own that cluster lacks, because the
// same metadata replicas were rolled back. They do not consult a member that their disks list as down (witness.go).
func (c *Config) hasRunAheadOf(cluster, own *state.State) bool {
	// A forced recovery needs the replicas of the survivors.
	if CountRecoveries(cluster.Version) > CountRecoveries(own.Version) ||
		!slices.Equal(cluster.MetadataGroup.Voters, own.MetadataGroup.Voters) {
		return false
	}
	end := state.FindCommonEnd(own.Terms, cluster.Terms)
	if end.LastStreamID >= own.LastStreamID {
		return false
	}
	for id, stream := range own.Streams {
		if id > end.LastStreamID && stream.Writer.Node == c.Self.Process.Node {
			return true
		}
	}
	return false
}
