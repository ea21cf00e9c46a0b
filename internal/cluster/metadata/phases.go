package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
)

// A process finds its cluster in discovery rounds, and goes through these phases in order. loadDirectory selects the
// first, and runDiscovery runs them up to phaseAdmitted.
//
//	Phase     Event                                                  Result
//	(start)   the directory has no intact record                     unbound
//	          it has another address, and was not restored           moving
//	          it was removed, or has diverged                        exit with ErrRemoved
//	          otherwise                                              admitted
//	unbound   a seed or a caller has a record, or CreateCluster      moving or admitted, as at the start
//	moving    the process at the previous address cannot take part   admitted (move.go)
//	          that process runs on the original of the directory     exit
//	admitted  the leader has registered the process                  joined
//	          the leader's history lacks the directory's last join   exit with errUnlistedDirectory (location.go)
//	joined    a newer record shows that the leader has old disks     exit with errOutdatedGroup (witness.go)
//	          another process has registered with the node's ID      exit with ErrSuperseded
//	admitted  a newer record lists the directory as removed          exit with ErrRemoved
//	or joined it lacks logs that this history has released           exit with ErrRemoved (divergence.go)
//	any       without a lease, most seeds have another incarnation   exit with errOtherIncarnation (incarnation.go)
//
// No exit changes the directory's incarnation or deletes its data.
type phase int32

const (
	// phaseUnbound has no record, and starts no replica.
	phaseUnbound phase = iota
	// phaseMoving makes and answers only discovery calls.
	phaseMoving
	// phaseAdmitted runs its replicas, which may be needed to elect the leader that registers the process.
	phaseAdmitted
	phaseJoined
)

func (s *Service) getPhase() phase { return phase(s.phase.Load()) }

func (s *Service) enterPhase(next phase) {
	s.config.Transport.SetDiscoveryOnly(next == phaseMoving)
	s.phase.Store(int32(next))
}

// loadDirectory selects the first phase, or returns the reason for which the directory may not take part.
func (s *Service) loadDirectory() error {
	files := s.getDirectory()
	record, err := files.readRecord()
	if errors.Is(err, errDamagedFile) {
		s.config.Logger.Error("the cluster record will be copied from a seed", "error", err)
		s.hasDamagedRecord = true
	} else if record == nil {
		return err
	}
	stored, isInferred, err := files.readLocation(record, s.config.Self.Process.Node)
	if err != nil {
		return err
	}
	s.startLocation = stored
	s.config.Transport.SetClusterID(stored.IncarnationID)
	if stored.DivergedFrom != nil {
		return s.newDivergenceError(stored.DivergedFrom)
	}
	if record == nil {
		return nil
	}
	if err := files.checkSecondClusterStop(&record.clusterRecord); err != nil {
		return err
	}
	err = s.checkRecord(&record.clusterRecord)
	if errors.Is(err, state.ErrRemoved) {
		return &RemovalError{Cluster: Incarnation{stored.IncarnationID, record.buildState()}, reason: err.Error()}
	}
	if err != nil {
		return err
	}
	if isInferred {
		// The record can change before the node has joined, so a later start could not detect this move.
		err = files.writeLocation(stored)
		if err != nil && s.hasMoved() && stored.Address != "" {
			return err
		}
	}
	s.leaveUnboundPhase(&record.clusterRecord)
	return nil
}

// leaveUnboundPhase requires that record and startLocation are stored.
func (s *Service) leaveUnboundPhase(record *clusterRecord) {
	s.config.Transport.SetClusterID(s.startLocation.IncarnationID)
	// A restored directory needs no wait, because its incarnation excludes the process at the previous address.
	if s.hasMoved() && !s.startLocation.IsRestored {
		s.enterPhase(phaseMoving)
	} else {
		s.enterPhase(phaseAdmitted)
	}
	s.setRecord(record)
	close(s.isBound)
}

// runDiscovery returns nil once the process is in phaseAdmitted and has placed its replica of the metadata group.
func (s *Service) runDiscovery(ctx context.Context) error {
	wasUnbound := s.getPhase() == phaseUnbound
	if wasUnbound {
		if err := s.waitForRecord(ctx); err != nil {
			return err
		}
	}
	if s.getPhase() == phaseMoving {
		if err := s.waitForMove(ctx); err != nil {
			return err
		}
	} else if wasUnbound {
		s.declareMetadataGroup(s.record.Load(), nil)
		return nil
	}
	return s.refreshRecord(ctx)
}

// waitForRecord runs phaseUnbound.
func (s *Service) waitForRecord(ctx context.Context) error {
	var loggedAt time.Time
	for delay := state.RetryDelay / 4; ; delay = min(delay*5/4, rediscoveryInterval) {
		if err := s.searchRecord(ctx); err != nil || s.record.Load() != nil {
			return err
		}
		if time.Since(loggedAt) > waitingLogInterval {
			loggedAt = time.Now()
			s.config.Logger.Warn("waiting for a cluster: if it exists, start its nodes; only for a new installation, run "+
				"`flowdedup init --api "+s.config.Self.APIAddress+"`", "seeds", s.listFounderAddresses())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.isBound:
			return nil
		case <-time.After(delay):
		}
	}
}

// searchRecord runs one discovery round, and adopts the newest record of the incarnation that this node must join.
func (s *Service) searchRecord(ctx context.Context) error {
	preparationCount := s.preparationCount.Load()
	responses := s.runDiscoveryRound(ctx)
	if err := s.checkSeedIncarnation(responses); err != nil {
		return err
	}
	responses = slices.DeleteFunc(responses, func(response *discoverResponse) bool { return response.IsWaiting })
	id := s.getIncarnationID()
	if id == 0 {
		id = s.chooseIncarnation(ctx, responses)
	}
	record := findNewestRecord(selectIncarnation(responses, id))
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	// A creator that has since been told that this node has no cluster relies on that.
	if record == nil || s.preparationCount.Load() != preparationCount || s.record.Load() != nil {
		return nil
	}
	return s.bindToCluster(record, id)
}

// bindToCluster stores the first record of this process. The caller holds adoptionMutex.
func (s *Service) bindToCluster(record *clusterRecord, incarnationID uint64) error {
	if err := s.checkRecord(record); err != nil {
		return err
	}
	files := s.getDirectory()
	if s.startLocation.IncarnationID == 0 {
		s.startLocation = s.getCurrentLocation(record, incarnationID)
		s.startLocation.MayBeUnlisted = true
		if err := files.writeLocation(s.startLocation); err != nil {
			return err
		}
	}
	if err := files.writeRecord(record, incarnationID); err != nil {
		return err
	}
	s.leaveUnboundPhase(record)
	return nil
}

// refreshRecord is a discovery round of phaseAdmitted and phaseJoined. It finds a metadata group that has moved, and
// stops a node that was declared lost before it can form a quorum with other lost nodes.
func (s *Service) refreshRecord(ctx context.Context) error {
	record, responses := s.record.Load(), s.runDiscoveryRound(ctx)
	if err := s.checkSeedIncarnation(responses); err != nil && !s.HasLease() {
		return err
	}
	responses = slices.DeleteFunc(selectIncarnation(responses, s.getIncarnationID()), func(r *discoverResponse) bool {
		return r.IsWaiting
	})
	// The predecessor may have resumed since this node was admitted.
	if index := slices.IndexFunc(responses, s.isFromOriginal); index >= 0 && s.getMoveStatus().HasMoved {
		return newCopyError(responses[index])
	}
	if newest := findNewestRecord(responses); newest != nil && newest.Version > record.Version {
		if err := s.checkDivergence(newest); err != nil {
			return err
		}
		record = newest
		s.replaceRecord(record)
	}
	if err := s.checkRecord(record); err != nil {
		return err
	}
	if s.hasLeaderContact() {
		return s.checkLeaderIsCurrent(ctx, record)
	}
	s.declareMetadataGroup(record, responses)
	return nil
}

// maintainRecord keeps the record current until ctx ends or shows that this node was removed.
func (s *Service) maintainRecord(ctx context.Context) error {
	for host.Sleep(ctx, rediscoveryInterval) == nil {
		current := s.GetState()
		if current.Version > s.record.Load().Version {
			s.replaceRecord(newClusterRecord(current))
		}
		// A member that is down may have continued the cluster without this leader, or may not know its address.
		isSuspect := s.leader.Load() != nil &&
			slices.ContainsFunc(current.ListMembers(), func(m *state.Member) bool { return m.IsDown })
		isDue := s.isDiscoveryDue(current)
		if isSuspect || s.newerRecordAddress.Load() != nil || isDue && !s.hasLeaderContact() {
			if err := s.refreshRecord(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// isDiscoveryDue selects the metadata group's nodes and a random part of the others, which bounds the rate of calls.
func (s *Service) isDiscoveryDue(state *state.State) bool {
	return rand.N(1+time.Duration(len(state.Members))*rediscoveryJitterPerNode) < rediscoveryInterval ||
		slices.Contains(state.MetadataGroup.ListNodes(), s.config.Self.Process.Node)
}
