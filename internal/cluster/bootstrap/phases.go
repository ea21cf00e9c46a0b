package bootstrap

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
)

// Phase is a state of the machine in the package comment.
type Phase int32

const (
	// phaseUnbound has no record, and starts no replica.
	phaseUnbound Phase = iota
	// PhaseMoving makes and answers only discovery calls.
	PhaseMoving
	// phaseAdmitted runs its replicas, which may be needed to elect the leader that registers the process.
	phaseAdmitted
	phaseJoined
)

// GetPhase returns the current phase of this process.
func (n *Node) GetPhase() Phase { return Phase(n.phase.Load()) }

func (n *Node) enterPhase(next Phase) {
	n.config.Transport.SetDiscoveryOnly(next == PhaseMoving)
	n.phase.Store(int32(next))
}

// loadDirectory selects the first phase, or returns the reason for which the directory may not take part.
func (n *Node) loadDirectory() error {
	files := n.config.GetDirectory()
	record, err := files.ReadRecord()
	if errors.Is(err, ErrDamagedFile) {
		n.config.Logger.Error("the cluster record will be copied from a seed", "error", err)
		n.hasDamagedRecord = true
	} else if record == nil {
		return err
	}
	stored, isInferred, err := files.ReadLocation(record, n.config.Self.Process.Node)
	if err != nil {
		return err
	}
	n.startLocation = stored
	n.config.Transport.SetClusterID(stored.IncarnationID)
	if stored.DivergedFrom != nil {
		return n.newDivergenceError(stored.DivergedFrom)
	}
	if record == nil {
		return nil
	}
	if err := files.CheckSecondClusterStop(&record.Record); err != nil {
		return err
	}
	err = n.config.checkRecord(&record.Record)
	if errors.Is(err, state.ErrRemoved) {
		return &RemovalError{Cluster: Incarnation{stored.IncarnationID, record.BuildState()}, reason: err.Error()}
	}
	if err != nil {
		return err
	}
	if n.hasMoved() || stored.IsRestored {
		if err := files.syncTree(); err != nil {
			n.config.Logger.Warn("cannot sync the copied data directory", "error", err)
		}
	}
	if isInferred {
		// The record can change before the node has joined, so a later start could not detect this move.
		err = files.WriteLocation(stored)
		if err != nil && n.hasMoved() && stored.Address != "" {
			return err
		}
	}
	n.leaveUnboundPhase(&record.Record)
	return nil
}

// leaveUnboundPhase requires that record and startLocation are stored.
func (n *Node) leaveUnboundPhase(record *Record) {
	n.config.Transport.SetClusterID(n.startLocation.IncarnationID)
	// A restored directory needs no wait, because its incarnation excludes the process at the previous address.
	if n.hasMoved() && !n.startLocation.IsRestored {
		n.enterPhase(PhaseMoving)
	} else {
		n.enterPhase(phaseAdmitted)
	}
	n.setRecord(record)
	close(n.isBound)
}

// RunDiscovery returns nil once the process is in phaseAdmitted and has placed its replica of the metadata group.
func (n *Node) RunDiscovery(ctx context.Context) error {
	wasUnbound := n.GetPhase() == phaseUnbound
	if wasUnbound {
		if err := n.waitForRecord(ctx); err != nil {
			return err
		}
	}
	if n.GetPhase() == PhaseMoving {
		if err := n.waitForMove(ctx); err != nil {
			return err
		}
	} else if wasUnbound {
		n.declareMetadataGroup(n.record.Load(), nil)
		return nil
	}
	return n.refreshRecord(ctx)
}

// waitForRecord runs phaseUnbound.
func (n *Node) waitForRecord(ctx context.Context) error {
	var loggedAt time.Time
	for delay := state.RetryDelay / 4; ; delay = min(delay*5/4, RediscoveryInterval) {
		if err := n.searchRecord(ctx); err != nil || n.record.Load() != nil {
			return err
		}
		if time.Since(loggedAt) > waitingLogInterval {
			loggedAt = time.Now()
			n.config.Logger.Warn("waiting for a cluster: if it exists, start its nodes; only for a new installation, run "+
				"`flowdedup init --api "+n.config.Self.APIAddress+"`", "seeds", n.config.listFounderAddresses())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.isBound:
			return nil
		case <-time.After(delay):
		}
	}
}

// searchRecord runs one discovery round, and adopts the newest record of the incarnation that this node must join.
func (n *Node) searchRecord(ctx context.Context) error {
	preparationCount := n.preparationCount.Load()
	responses := n.runDiscoveryRound(ctx)
	if err := n.checkSeedIncarnation(responses); err != nil {
		return err
	}
	responses = slices.DeleteFunc(responses, func(response *discoverResponse) bool { return response.IsWaiting })
	id := n.GetIncarnationID()
	if id == 0 {
		id = n.chooseIncarnation(ctx, responses)
	}
	record := findNewestRecord(selectIncarnation(responses, id))
	n.adoptionMutex.Lock()
	defer n.adoptionMutex.Unlock()
	// A creator that has since been told that this node has no cluster relies on that.
	if record == nil || n.preparationCount.Load() != preparationCount || n.record.Load() != nil {
		return nil
	}
	return n.bindToCluster(record, id)
}

// bindToCluster stores the first record of this process. The caller holds adoptionMutex.
func (n *Node) bindToCluster(record *Record, incarnationID uint64) error {
	if err := n.config.checkRecord(record); err != nil {
		return err
	}
	files := n.config.GetDirectory()
	if n.startLocation.IncarnationID == 0 {
		n.startLocation = n.config.getCurrentLocation(record, incarnationID)
		n.startLocation.MayBeUnlisted = true
		if err := files.WriteLocation(n.startLocation); err != nil {
			return err
		}
	}
	if err := files.WriteRecord(record, incarnationID); err != nil {
		return err
	}
	n.leaveUnboundPhase(record)
	return nil
}

// refreshRecord is a discovery round of phaseAdmitted and phaseJoined. It finds a metadata group that has moved, and
// stops a node that was declared lost before it can form a quorum with other lost nodes.
func (n *Node) refreshRecord(ctx context.Context) error {
	record, responses := n.record.Load(), n.runDiscoveryRound(ctx)
	if err := n.checkSeedIncarnation(responses); err != nil && !n.member.HasLease() {
		return err
	}
	responses = slices.DeleteFunc(selectIncarnation(responses, n.GetIncarnationID()), func(r *discoverResponse) bool {
		return r.IsWaiting
	})
	// The predecessor may have resumed since this node was admitted.
	if index := slices.IndexFunc(responses, n.isFromOriginal); index >= 0 && n.GetMoveStatus().HasMoved {
		return newCopyError(responses[index])
	}
	if newest := findNewestRecord(responses); newest != nil && newest.Version > record.Version {
		if err := n.checkDivergence(newest); err != nil {
			return err
		}
		record = newest
		n.replaceRecord(record)
	}
	if err := n.config.checkRecord(record); err != nil {
		return err
	}
	if n.member.HasLeaderContact() {
		return n.checkLeaderIsCurrent(ctx, record)
	}
	n.declareMetadataGroup(record, responses)
	return nil
}

// MaintainRecord keeps the record current until ctx ends or shows that this node was removed.
func (n *Node) MaintainRecord(ctx context.Context) error {
	for host.Sleep(ctx, RediscoveryInterval) == nil {
		current := n.member.GetState()
		n.StoreRecord(current)
		// A member that is down may have continued the cluster without this leader, or may not know its address.
		isSuspect := n.member.IsLeader() &&
			slices.ContainsFunc(current.ListMembers(), func(m *state.Member) bool { return m.IsDown })
		isDue := n.config.isDiscoveryDue(current)
		if isSuspect || n.newerRecordAddress.Load() != nil || isDue && !n.member.HasLeaderContact() {
			if err := n.refreshRecord(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// isDiscoveryDue selects the metadata group's nodes and a random part of the others, which bounds the rate of calls.
func (c *Config) isDiscoveryDue(state *state.State) bool {
	return rand.N(1+time.Duration(len(state.Members))*rediscoveryJitterPerNode) < RediscoveryInterval ||
		slices.Contains(state.MetadataGroup.ListNodes(), c.Self.Process.Node)
}
