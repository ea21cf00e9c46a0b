package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// The members outside the metadata group store a copy of the state. It is used only if neither the leader's replica
// nor a running member has a state that is as new. The cluster has acted on later versions, so the time since
// the copy's cursor is marked as lost. journal/bugs/lost-metadata.md has the argument.

const (
	stateCopyFileName = "state"
	// A copy is replaced at an age of stateCopyIntervalPerNode for each member, and at least minStateCopyInterval.
	minStateCopyInterval     = 5 * time.Second
	stateCopyIntervalPerNode = 250 * time.Millisecond
	// stateCopyCheckCount is the number of checks for a changed placement in one such interval.
	stateCopyCheckCount = 5
)

var stateCopyMethod = transport.Method[transport.Empty, stateCopy]{Name: "metadata.StateCopy", IsDiscovery: true}

// stateCopy is the content of stateCopyFileName.
type stateCopy struct {
	ClusterID, Version uint64
	Snapshot           []byte
}

// GetCopyInterval returns the age at which a member replaces its copy of the state.
func GetCopyInterval(state *state.State) time.Duration {
	return max(minStateCopyInterval, time.Duration(len(state.Members))*stateCopyIntervalPerNode)
}

// hasSamePlacement reports whether current and other have the same members, streams and nodes of each shard.
func hasSamePlacement(current *state.State, other *state.State) bool {
	return current.LastStreamID == other.LastStreamID && maps.Equal(current.Members, other.Members) &&
		slices.EqualFunc(current.Shards, other.Shards, func(a, b state.Group) bool {
			return slices.Equal(a.Voters, b.Voters) && slices.Equal(a.ListNodes(), b.ListNodes())
		})
}

// GetStateCopyPath returns the path of this node's copy of the state.
func (c *Config) GetStateCopyPath() string {
	return c.Host.Disk.PathJoin(c.Directory, stateCopyFileName)
}

// loadStateCopy ignores a file that is unreadable or from another cluster.
func (n *Node) loadStateCopy() {
	var stored stateCopy
	data, err := host.ReadFileOrDetectDamage(n.config.Host.Disk, n.config.GetStateCopyPath())
	if err == nil {
		err = state.DecodeFile(data, &stored)
	}
	if err == nil && stored.ClusterID == n.GetRecord().Configuration.ClusterID {
		n.startCopy.Store(&stored)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Logger.Warn("cannot read the copy of the metadata", "path", n.config.GetStateCopyPath(), "error", err)
	}
}

// HasStartCopy reports whether this process still has the copy that it has found at its start.
func (n *Node) HasStartCopy() bool { return n.startCopy.Load() != nil }

// getStartCopy returns a zero stateCopy if startCopy is nil.
func (n *Node) getStartCopy() *stateCopy { return cmp.Or(n.startCopy.Load(), &stateCopy{}) }

// MaintainStateCopy returns nil when ctx ends.
func (n *Node) MaintainStateCopy(ctx context.Context) error {
	stored, hasFailed := &state.State{}, false
	for host.Sleep(ctx, GetCopyInterval(n.member.GetState())/stateCopyCheckCount) == nil {
		state := n.member.GetState()
		// A recovery from an earlier state would choose other founders for the shards.
		isUsable := state.IsRegistered(n.config.Self.Process) && len(state.Shards[0].Founders) > 0
		isCurrent := state.Time.Sub(stored.Time) < GetCopyInterval(state) && hasSamePlacement(state, stored)
		if !isUsable || isCurrent {
			continue
		}
		n.startCopy.Store(nil)
		err := n.config.replaceStateCopy(state)
		if err == nil {
			stored = state
		} else if !hasFailed {
			n.config.Logger.Warn("cannot replace the copy of the metadata", "error", err)
		}
		hasFailed = err != nil
	}
	return nil
}

// replaceStateCopy deletes the file on a voter, whose replica is newer.
func (c *Config) replaceStateCopy(current *state.State) error {
	disk, path := c.NonWaitingDisk, c.GetStateCopyPath()
	if !slices.Contains(current.MetadataGroup.Voters, c.Self.Process.Node) {
		stored := &stateCopy{ClusterID: current.ClusterID, Version: current.Version, Snapshot: state.EncodeSnapshot(current)}
		return host.WriteFile(disk, path, state.EncodeFile(current.FormatVersion, stored))
	}
	if _, err := disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return disk.Remove(path)
}

// FetchStateCopy returns the newest copy of this node, of its known peers, of witnesses and of the members that those
// copies list. Its Version is zero if there is none.
func (n *Node) FetchStateCopy(ctx context.Context, witnesses ...*state.Member) (*state.State, error) {
	newest := &state.State{}
	members := slices.Concat(n.AddDiscoveredPeers(n.GetRecord().BuildState()).ListMembers(), witnesses)
	for {
		responses := n.identifyMembers(ctx, members)
		if len(responses) == 0 {
			return nil, errors.New("no member is reachable")
		}
		source := slices.MaxFunc(responses, func(a, b *discoverResponse) int {
			return cmp.Compare(a.CopyVersion, b.CopyVersion)
		})
		if source.CopyVersion <= newest.Version {
			return newest.Clone(), nil
		}
		stored, err := stateCopyMethod.CallWithTimeout(ctx, SnapshotTimeout, n.config.Transport, source.Self.GetPeer(),
			&transport.Empty{})
		if err == nil {
			newest, err = state.ApplyDeltas(newest, stored.Snapshot)
		}
		if err != nil {
			return nil, err
		}
		members = append(n.LocateMembers(newest).ListMembers(), &n.config.Self)
	}
}

// identifyMembers returns the responses of the reachable members that belong to this node's incarnation.
func (n *Node) identifyMembers(ctx context.Context, members []*state.Member) []*discoverResponse {
	responses := transport.CallEach(ctx, members, state.PeerCallTimeout, n.identifyMember)
	return selectIncarnation(responses, n.GetIncarnationID())
}

// FetchNewestRecord returns the newest record of this node and of those of nodes that respond.
func (n *Node) FetchNewestRecord(ctx context.Context, current *state.State, nodes []model.NodeID) *Record {
	responses := n.identifyMembers(ctx, n.LocateMembers(current).LookUpMembers(nodes))
	return findNewestRecord(append(responses, &discoverResponse{Record: n.GetRecord()}))
}

// RestoreLaterSettings overwrites the limits, identity and overrides of state, and adds to its losses, if r is
// newer. The record is stored at each change, so an earlier retention never returns, and no erasure is undone.
// state must be a clone.
func (r *Record) RestoreLaterSettings(state *state.State) {
	later := r.Configuration
	if state.Version != 0 && r.Version > state.Version {
		state.Limits, state.Identity = later.Limits, later.Identity
		if r.Overrides != nil {
			control.SetOverrides(state, r.Overrides)
		}
		for _, loss := range later.Losses {
			state.AddLossRange(loss)
		}
	}
}

// recordWitnessCopy raises witnessCopyVersion to version. Call it before recordWitness, which permits an election.
func (n *Node) recordWitnessCopy(clusterID, version uint64) {
	for clusterID == n.GetRecord().Configuration.ClusterID {
		if known := n.witnessCopyVersion.Load(); version <= known || n.witnessCopyVersion.CompareAndSwap(known, version) {
			return
		}
	}
}

// ListWitnesses returns the voters and the active members of current. A restarted replica consults no other member.
func (n *Node) ListWitnesses(current *state.State) []*state.Member {
	return slices.DeleteFunc(n.LocateMembers(current).ListMembers(), func(member *state.Member) bool {
		return !member.IsActive() && !slices.Contains(current.MetadataGroup.Voters, member.Process.Node)
	})
}

// FetchWitnessVersion returns the newest version of a record or a copy that this node has heard of, or that a witness
// of current has.
func (n *Node) FetchWitnessVersion(ctx context.Context, current *state.State) uint64 {
	responses := n.identifyMembers(ctx, n.ListWitnesses(current))
	version := max(n.GetRecord().Version, n.witnessCopyVersion.Load())
	for _, response := range responses {
		version = max(version, response.CopyVersion, cmp.Or(response.Record, &Record{}).Version)
	}
	return version
}
