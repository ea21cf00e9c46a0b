package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

// Cluster creation. The node at the first seed creates a cluster once all three founders have
// answered, in one round, that they belong to none. It stores the record before it reveals it, and so
// does every node that adopts it, before it starts a replica. A cluster that ever had a leader is
// therefore known to two founders, and a founder with an emptied disk cannot create a second one.
// If all three are emptied, the members that remain call them within Config.CreationDelay.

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
	if request.IsCreator {
		s.adoptionMutex.Lock()
		defer s.adoptionMutex.Unlock()
		s.creatorRequestCount.Add(1)
	}
	if !request.IsWaiting && request.Version > max(s.getRecord().Version, s.GetState().Version) {
		s.newerRecordAddress.Store(&request.Address)
	}
	response := &discoverResponse{
		Self: s.config.Self, LatestFormat: model.LatestFormatVersion, Record: s.record.Load(),
		InstanceID: s.config.Transport.GetClusterID(), moveStatus: s.getMoveStatus(), HasLeader: s.hasLeaderContact(),
		JoinedAt: s.getJoinTime(), AddressSince: model.Time(s.addressSince.Load()), CopyVersion: s.getStartCopy().Version,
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

func (s *Service) buildDiscoverRequest(record *clusterRecord, isCreator bool) *discoverRequest {
	return &discoverRequest{
		Node: s.config.Self.Process.Node, Address: s.config.Self.Address,
		ClusterID: record.Configuration.ClusterID, Version: record.Version, IsCreator: isCreator,
		moveStatus: s.getMoveStatus(), CopyVersion: s.getStartCopy().Version,
	}
}

// runDiscoveryRound asks listDiscoveryAddresses for their records.
func (s *Service) runDiscoveryRound(ctx context.Context, isCreator bool) []*discoverResponse {
	record, isLeader := s.getRecord(), s.leader.Load() != nil
	request := s.buildDiscoverRequest(record, isCreator)
	return callEach(ctx, s.listDiscoveryAddresses(record, s.newerRecordAddress.Swap(nil)), peerCallTimeout,
		func(ctx context.Context, address string) (*discoverResponse, error) {
			response, err := discoverMethod.Call(ctx, s.config.Transport, transport.Peer{Address: address}, request)
			if err == nil {
				s.recordResponse(response, request.ClusterID)
			} else if transport.IsClusterMismatch(err) && (isLeader || slices.Contains(s.config.Seeds, address)) {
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

// findCluster returns once this node has stored the record of an existing or a new cluster.
func (s *Service) findCluster(ctx context.Context) error {
	isCreator, loggedAt := false, time.Now()
	for delay := retryDelay / 4; ; delay = min(delay*5/4, rediscoveryInterval) {
		requestCount := s.creatorRequestCount.Load()
		responses := s.runDiscoveryRound(ctx, isCreator)
		founders, missing := s.matchFounders(responses)
		var err error
		if members := s.selectSeedInstance(ctx, responses); len(members) > 0 {
			err = s.adoptRecord(findNewestRecord(members), members[0], requestCount)
		} else if isCreator && len(founders) == groupSize {
			err = s.createCluster(founders)
		}
		if err != nil || s.record.Load() != nil {
			return err
		}
		isCreator = findNewestRecord(responses) == nil && len(founders) == groupSize &&
			founders[0].Self.Process == s.config.Self.Process && s.config.Transport.GetUncalledTime() >= s.config.CreationDelay
		if time.Since(loggedAt) > waitingLogInterval && len(founders) < groupSize {
			loggedAt = time.Now()
			s.config.Logger.Warn("no seed belongs to a cluster, and creating one needs the first three seeds",
				"seed_count", len(s.config.Seeds), "unreachable", missing)
		}
		if err := host.Sleep(ctx, delay); err != nil {
			return err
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

// adoptRecord binds this node to record, unless it has told a creator that it has no cluster since
// the round that found record began, when it had answered requestCount creator requests.
func (s *Service) adoptRecord(record *clusterRecord, seed *discoverResponse, requestCount uint64) error {
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	if s.creatorRequestCount.Load() != requestCount {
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
	return nil
}

func (s *Service) createCluster(founders []*discoverResponse) error {
	configuration, err := s.config.buildConfiguration()
	if err == nil {
		err = checkNewWindow(configuration.Settings.Window)
	}
	if err != nil {
		return err
	}
	record := &clusterRecord{Configuration: configuration}
	group := &record.MetadataGroup
	for _, response := range founders {
		founder := &response.Self
		record.Members = append(record.Members, founder)
		record.Configuration.FormatVersion = min(record.Configuration.FormatVersion, resolveFormat(response.LatestFormat))
		record.Configuration.Identity[0].SelectFormat(record.Configuration.FormatVersion)
		if founder.Options != nil {
			limits := &record.Configuration.Limits
			limits.Retention = max(limits.Retention, founder.Options.Limits.Retention)
		}
		if slices.Contains(group.Desired, founder.Process.Node) {
			return fmt.Errorf("two of the first three seeds %q have the node ID %q",
				s.listFounderAddresses(), founder.Process.Node)
		}
		group.addFounder(founder)
		group.Desired = append(group.Desired, founder.Process.Node)
	}
	group.Voters = sortNodes(group.Desired)
	s.config.Logger.Info("creating a cluster", "founders", group.Desired)
	return s.bindToCluster(record, record.Configuration.ClusterID, moveComplete)
}

// buildConfiguration returns the configuration of a cluster that this node would create.
func (c *Config) buildConfiguration() (configuration, error) {
	nodeCount := max(c.ExpectedNodeCount, len(c.Seeds))
	settings, err := resolveSettings(c.Settings, nodeCount)
	if err != nil {
		return configuration{}, err
	}
	rules := &model.IdentityRules{TagKeys: c.TagKeys, NameRules: c.NameRules, DurationThresholds: c.DurationThresholds}
	if c.MaxSiblingCount != nil {
		rules.MaxSiblingCount = *c.MaxSiblingCount
	}
	if rules.TagKeys == nil {
		rules.TagKeys = model.GetDefaultTagKeys()
	}
	limits, err := mergeLimits(getDefaultLimits(), c.Limits)
	return configuration{
		ClusterID: rand.Uint64() | 1, Settings: settings, Limits: limits,
		Identity: model.IdentityHistory{rules}, ExpectedNodeCount: nodeCount, FormatVersion: model.LatestFormatVersion,
	}, err
}

// rediscoverCluster updates the record from the peers. It finds a metadata group that has moved, and
// stops a node that was declared lost before it can form a quorum with other lost nodes.
func (s *Service) rediscoverCluster(ctx context.Context) error {
	record := s.record.Load()
	responses := s.runDiscoveryRound(ctx, false)
	s.stopSecondCluster(ctx, responses)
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
		if err := s.secondClusterError.Load(); err != nil {
			return err
		}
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
