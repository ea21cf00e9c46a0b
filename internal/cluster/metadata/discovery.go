package metadata

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// extraSeedCount is the number of randomly chosen addresses that a discovery round asks besides the
	// founders and the metadata group.
	extraSeedCount = 4
	// rediscoveryInterval is the time between discovery rounds of a node that has no leader.
	rediscoveryInterval = time.Second
	waitingLogInterval  = 10 * time.Second
)

func (s *Service) handleDiscover(_ context.Context, request *discoverRequest) (*discoverResponse, error) {
	if s.hasDamagedRecord && s.record.Load() == nil && request.Subject == "" {
		if !request.IsWaiting && request.Version > 0 {
			s.newerRecordAddress.Store(&request.Address)
		}
		// A response without a record could make the founders create a second cluster. identifyPeers creates none.
		return nil, errors.New("this node's cluster record is damaged")
	}
	if request.Node != "" && s.isRecordWithheld.Load() {
		s.restoreCheck.callerAddress.Store(&request.Address)
		return nil, errors.New("this node has not yet ruled out a restore of the cluster")
	}
	if request.ClusterID != 0 {
		s.lastCallerAddress.Store(&request.Address)
	}
	if !request.IsWaiting && request.Version > max(s.getRecord().Version, s.GetState().Version) {
		s.newerRecordAddress.Store(&request.Address)
	}
	response := &discoverResponse{
		Self: s.config.Self, LatestFormat: model.LatestFormatVersion, Record: s.record.Load(),
		InstanceID: s.config.Transport.GetClusterID(), moveStatus: s.getMoveStatus(), HasLeader: s.hasLeaderContact(),
		CopyVersion: s.getStartCopy().Version,
	}
	if request.Subject != "" {
		s.answerRestoreCheck(request, response)
	}
	if request.IsWaiting || request.ClusterID == 0 {
		response.Seeds = s.config.Seeds
	}
	if !request.IsWaiting {
		s.recordWitnessCopy(request.ClusterID, request.CopyVersion)
		s.recordWitness(request.Node, request.Version)
	}
	if response.Record != nil && request.ClusterID == response.Record.Configuration.ClusterID {
		s.recordPeerAddress(request.Node, request.Address, request.moveStatus)
		response.Announcements = s.listAnnouncements()
	}
	return response, nil
}

func (s *Service) listFounderAddresses() []string {
	return s.config.Seeds[:min(groupSize, len(s.config.Seeds))]
}

// listDiscoveryAddresses returns the founders, the known metadata nodes, the witnesses, a few others and extraAddress,
// unless that is nil. The leader also asks a few members that are down, which thereby learn its address.
func (s *Service) listDiscoveryAddresses(record *clusterRecord, extraAddress *string) []string {
	addresses := slices.Concat(s.listFounderAddresses(), listAddresses(record.Members))
	addresses = append(addresses, listAddresses(s.locateMembers(record.buildState()).listMembers())...)
	// Without a record, the node cannot tell whether its replica is a copy that lists the original instance's addresses.
	if record.Configuration.ClusterID != 0 {
		addresses = append(addresses, listAddresses(s.listUncheckedMembers(record))...)
	}
	members := s.locateMembers(s.GetState()).listMembers()
	others := slices.Concat(s.config.Seeds[len(s.listFounderAddresses()):], listAddresses(members))
	addresses = append(addresses, sampleAddresses(others)...)
	if s.leader.Load() != nil {
		addresses = append(addresses, sampleAddresses(listAddresses(slices.DeleteFunc(members, (*Member).isLive)))...)
	}
	if extraAddress != nil {
		addresses = append(addresses, *extraAddress)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (s *Service) buildDiscoverRequest(record *clusterRecord) *discoverRequest {
	return &discoverRequest{
		Node: s.config.Self.Process.Node, Address: s.config.Self.Address,
		ClusterID: record.Configuration.ClusterID, Version: record.Version,
		moveStatus: s.getMoveStatus(), CopyVersion: s.getStartCopy().Version,
	}
}

// runDiscoveryRound asks listDiscoveryAddresses for their records.
func (s *Service) runDiscoveryRound(ctx context.Context) []*discoverResponse {
	record := s.getRecord()
	request := s.buildDiscoverRequest(record)
	return callEach(ctx, s.listDiscoveryAddresses(record, s.newerRecordAddress.Swap(nil)), peerCallTimeout,
		func(ctx context.Context, address string) (*discoverResponse, error) {
			response, err := discoverMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, request)
			if err == nil {
				s.recordResponse(response, request.ClusterID)
			} else if transport.IsClusterMismatch(err) && slices.Contains(s.config.Seeds, address) {
				response, err = identifyMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, &discoverRequest{})
			}
			if err == nil {
				response.calledAddress = address
			}
			return response, err
		})
}

// recordResponse handles the response of a node that belongs to this instance or to no cluster.
func (s *Service) recordResponse(response *discoverResponse, clusterID uint64) {
	node, record := response.Self.Process.Node, cmp.Or(response.Record, &clusterRecord{})
	if !response.IsWaiting {
		s.recordWitnessCopy(record.Configuration.ClusterID, response.CopyVersion)
		s.recordWitness(node, record.Version)
	}
	if clusterID != 0 && record.Configuration.ClusterID == clusterID {
		s.recordPeerAddress(node, response.Self.Address, response.moveStatus)
		for other, entry := range response.Announcements {
			s.recordAnnouncement(other, entry, false)
		}
	}
}

// selectOwnCluster returns the responses that have this node's cluster ID, in any instance.
func (s *Service) selectOwnCluster(responses []*discoverResponse) []*discoverResponse {
	return slices.DeleteFunc(slices.Clone(responses), func(response *discoverResponse) bool {
		return response.Record == nil || response.Record.Configuration.ClusterID != s.record.Load().Configuration.ClusterID
	})
}

// sampleAddresses shuffles addresses and returns up to extraSeedCount of them.
func sampleAddresses(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), extraSeedCount)]
}

// findCluster returns once this node has stored the record of a cluster, which a peer or handleCreate supplies.
func (s *Service) findCluster(ctx context.Context) error {
	var loggedAt time.Time
	for delay := retryDelay / 4; ; delay = min(delay*5/4, rediscoveryInterval) {
		preparationCount := s.preparationCount.Load()
		var err error
		if members := s.selectSeedInstance(ctx, s.runDiscoveryRound(ctx)); len(members) > 0 {
			err = s.adoptRecord(findNewestRecord(members), members[0], preparationCount)
		}
		if err != nil || s.record.Load() != nil {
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

// matchFounders returns the founders that responded, in seed order, and the addresses of the others.
func (s *Service) matchFounders(responses []*discoverResponse) (founders []*discoverResponse, missing []string) {
	for _, address := range s.listFounderAddresses() {
		index := slices.IndexFunc(responses, func(r *discoverResponse) bool { return r.calledAddress == address })
		if index < 0 {
			missing = append(missing, address)
		} else {
			founders = append(founders, responses[index])
		}
	}
	return founders, missing
}

func findNewestRecord(responses []*discoverResponse) *clusterRecord {
	var newest *clusterRecord
	for _, response := range responses {
		if response.Record != nil && (newest == nil || response.Record.Version > newest.Version) {
			newest = response.Record
		}
	}
	return newest
}

// adoptRecord binds this node to record, unless it has told a creator that it has no cluster since the round that found
// record began, when s.preparationCount was preparationCount.
func (s *Service) adoptRecord(record *clusterRecord, seed *discoverResponse, preparationCount uint64) error {
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	if s.preparationCount.Load() != preparationCount || s.record.Load() != nil {
		return nil
	}
	if seed.IsNewFork {
		return s.bindToCluster(record, seed.getInstanceID(), moveForked)
	}
	return s.bindToCluster(record, seed.getInstanceID(), moveComplete)
}

func (s *Service) bindToCluster(record *clusterRecord, instanceID uint64, state moveState) error {
	if err := s.checkRecord(record); err != nil {
		return err
	}
	current := s.getCurrentLocation(record, instanceID)
	current.MayBeUnlisted = true
	if err := s.saveLocation(current); err != nil {
		return err
	}
	if err := s.saveRecord(record); err != nil {
		return err
	}
	s.setInstance(instanceID, state)
	s.record.Store(record)
	close(s.isBound)
	return nil
}

// rediscoverCluster updates the record from the peers. It finds a metadata group that has moved, and
// stops a node that was declared lost before it can form a quorum with other lost nodes.
func (s *Service) rediscoverCluster(ctx context.Context) error {
	record := s.record.Load()
	responses := s.runDiscoveryRound(ctx)
	responses = s.selectOwnCluster(responses)
	if !s.followSeeds(responses) {
		s.checkUnknownAddress(ctx, record)
	}
	if err := s.waitForMove(ctx); err != nil {
		return err
	}
	responses = slices.DeleteFunc(responses, func(response *discoverResponse) bool {
		return response.getInstanceID() != s.config.Transport.GetClusterID() || response.IsWaiting
	})
	// The predecessor may have resumed since this node was admitted.
	if index := slices.IndexFunc(responses, s.isFromOriginal); index >= 0 && s.getMoveStatus().HasMoved {
		return newCopyError(responses[index])
	}
	if newest := findNewestRecord(responses); newest != nil && newest.Version > record.Version {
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

// replaceRecord stores a newer record. The previous one still identifies the cluster, so a failed
// write is not fatal.
func (s *Service) replaceRecord(record *clusterRecord) {
	defer s.record.Store(record)
	if record.hasSameContent(s.record.Load()) {
		return
	}
	if err := s.saveRecord(record); err != nil {
		s.config.Logger.Warn("cannot store the cluster record", "error", err)
	}
}

// maintainRecord keeps the record current until ctx ends or shows that this node was removed.
func (s *Service) maintainRecord(ctx context.Context) error {
	for host.Sleep(ctx, rediscoveryInterval) == nil {
		state := s.GetState()
		if state.Version > s.record.Load().Version {
			s.replaceRecord(newClusterRecord(state))
		}
		// A member that is down may have continued the cluster without this leader, or may not know its address.
		isSuspect := s.leader.Load() != nil &&
			slices.ContainsFunc(state.listMembers(), func(m *Member) bool { return m.IsDown })
		isDue := s.isDiscoveryDue(state)
		if isSuspect || s.newerRecordAddress.Load() != nil || isDue && !s.hasLeaderContact() {
			if err := s.rediscoverCluster(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// isDiscoveryDue selects the metadata group's nodes and a random part of the others, which bounds the rate of calls.
func (s *Service) isDiscoveryDue(state *State) bool {
	return rand.N(1+time.Duration(len(state.Members))*rediscoveryJitterPerNode) < rediscoveryInterval ||
		slices.Contains(state.MetadataGroup.listNodes(), s.config.Self.Process.Node)
}

// listLeaderAddresses returns the addresses at which to look for the metadata leader.
func (s *Service) listLeaderAddresses() []string {
	if s.leader.Load() != nil {
		return []string{s.config.Self.Address}
	}
	state := s.GetState()
	if record := s.record.Load(); record != nil && (state.Version == 0 || record.Version > state.Version) {
		state = record.buildState()
	}
	return s.locateMembers(state).listGroupAddresses(&state.MetadataGroup)
}
