package control

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// ReconnectAllowance extends DownTimeout after a leader change, because a node first has to time
	// out on the previous leader.
	ReconnectAllowance = state.LeaderCallTimeout
	// ReplacementDelay is how long a member is down before its replicas and copies are recreated.
	ReplacementDelay = 20 * time.Second
)

// Controller holds what one leader has learned from heartbeats, and derives state changes from it.
// It does no I/O and is not safe for concurrent use. Its times are readings of the monotonic clock.
type Controller struct {
	// lookbackSamples belongs to getDelayedLookbackStart.
	lookbackSamples []lookbackSample

	logger *slog.Logger
	// termID is the ID of this leader's Term.
	termID uint64

	nodes  observedNodes
	shards map[model.Shard]*observedShard
	groups map[consensus.GroupID]observedGroup
	// copyStalls has an entry for each sealed stream.
	copyStalls map[model.StreamID]stallDetector
	// completeCursor and cursor observe the fields of State with those names.
	completeCursor, cursor stallDetector
	// standbys is indexed by model.Partition.
	standbys []standbyChoice

	expiry expiryObserver
	pacer  pacer
	quotas quota.Policy
	// hasUsage is true once every live member has reported its usage.
	hasUsage bool
	// deliveries sums the reports since the last step of quotas.
	deliveries quota.Deliveries
	// previousLeaderEnd is the State.Time of the previous leader's last commit.
	previousLeaderEnd model.Time
	// inheritedVersion is the base of this leader's first version, or zero before that.
	inheritedVersion uint64
	// steppedAt is the time of the last control step.
	steppedAt time.Duration

	// detectsFailuresFrom is the time before which a missing heartbeat marks no member down.
	detectsFailuresFrom time.Duration
	lastJoinAt          time.Duration
	lastFullBudgetAt    time.Duration
	// searchTime is the extension of the heartbeat timeout for the cluster's size at the last control step.
	searchTime time.Duration

	// domains are those of domainsState.
	domains      state.FailureDomains
	domainsState *state.State
}

// observedNodes has an entry for each member, and answers the questions that need only their heartbeats.
type observedNodes map[model.NodeID]*observedNode

// observedNode describes the registered process of a member.
type observedNode struct {
	nodeHistory
	process model.Process
	// hasReported is false until the first heartbeat. lastSeenAt is then the time of registration.
	hasReported bool
	isStopped   bool
	lastSeenAt  time.Duration
	lastLiveAt  time.Duration
	// refusals, rejections, accountedEnd and oldestCommitWait are from the heartbeat with the highest Time.
	refusals         state.RefusalHistory
	rejections       state.RejectionPeriods
	accountedEnd     model.Time
	oldestCommitWait model.Time
	// usageEnd is the highest quota.Report.EndTime.
	usageEnd model.Time
	// round is the highest Heartbeat.Round.
	round uint64
	// latestFormat is the format version that the process has announced, or zero.
	latestFormat model.FormatVersion
	// failedPingAt is when the last unanswered ping was sent.
	failedPingAt time.Duration
	// resumedAt is the time of the last heartbeat that followed over DownTimeout of silence, or zero.
	resumedAt time.Duration
	// resumptionCount counts the consecutive such heartbeats that were at most recurrenceInterval apart.
	resumptionCount int
	// version is that of the node's state. updatedAt is when it last changed, which shows that responses reach the node.
	version   uint64
	updatedAt time.Duration
	// clockSkew is the node's wall clock minus cluster time. TakeSkews resets uncorrectedSkew.
	clockSkew, uncorrectedSkew time.Duration
	// status has its Partitions in ascending order.
	status           state.NodeStatus
	detours          []string
	unreachablePeers []model.NodeID
	reachability     reachabilityObserver
	share            workShare
	suspectDisk      stallDetector
	// startedAt is when the leader learned of the process, and crashCount counts the consecutive crashes before it.
	startedAt  time.Duration
	crashCount int
	// unverifiedUntil is the time before which a group's report may describe the node's previous process.
	unverifiedUntil time.Duration
}

// nodeHistory is the part of an observedNode that a restart does not reset.
type nodeHistory struct {
	faults         faultHistory
	assembly       stallDetector
	suspendedUntil time.Duration
}

type observedShard struct {
	state.ShardProgress
	expiredBefore model.Time
	materializer  stallDetector
	// keepsLeaderUntil is spaceRecoveryDelay after the last time that a majority of the replicas had paused storing.
	keepsLeaderUntil time.Duration
}

type observedGroup struct {
	GroupReport
	leader     model.NodeID
	reportedAt time.Duration
}

// New returns the Controller of a leader that starts at the monotonic time now.
func New(logger *slog.Logger, now time.Duration) *Controller {
	c := &Controller{
		logger: logger, nodes: map[model.NodeID]*observedNode{}, shards: map[model.Shard]*observedShard{},
		groups: map[consensus.GroupID]observedGroup{}, copyStalls: map[model.StreamID]stallDetector{},
		lastFullBudgetAt: now, steppedAt: now, termID: rand.Uint64(),
	}
	c.delayFailureDetection(now)
	return c
}

// delayFailureDetection gives the members time to reach a leader that was not receiving heartbeats.
func (c *Controller) delayFailureDetection(now time.Duration) {
	c.detectsFailuresFrom = now + state.DownTimeout + ReconnectAllowance
}

// observeNode returns the record of a registered process, creating it if necessary.
func (c *Controller) observeNode(process model.Process, now time.Duration) *observedNode {
	node := c.nodes[process.Node]
	if node == nil {
		c.lastJoinAt = now
	}
	if node == nil || node.process != process {
		previous := node
		node = &observedNode{process: process, startedAt: now, lastSeenAt: now, updatedAt: now, lastLiveAt: now}
		if previous != nil {
			node.nodeHistory, node.crashCount = previous.nodeHistory, previous.countCrashes(now)
			node.lastLiveAt = previous.lastLiveAt
			node.unverifiedUntil = now + state.DownTimeout
		}
		c.nodes[process.Node] = node
	}
	return node
}

func (c *Controller) observeShard(shard model.Shard) *observedShard {
	if c.shards[shard] == nil {
		c.shards[shard] = &observedShard{}
	}
	return c.shards[shard]
}

// RecordHeartbeat stores the heartbeat of a registered process.
func (c *Controller) RecordHeartbeat(request *Heartbeat, now time.Duration) {
	node := c.observeNode(request.Process, now)
	if node.hasReported && now-node.lastSeenAt > state.DownTimeout+c.getSearchAllowance(node) {
		if now-node.resumedAt > recurrenceInterval {
			node.resumptionCount = 0
		}
		node.resumedAt, node.resumptionCount = now, node.resumptionCount+1
	}
	if !node.hasReported || request.Version != node.version {
		node.version, node.updatedAt = request.Version, now
	}
	node.hasReported, node.lastSeenAt, node.round = true, now, max(node.round, request.Round)
	node.clockSkew, node.uncorrectedSkew = request.ClockSkew, request.ClockSkew
	node.isStopped = node.isStopped || request.IsStopping
	node.status, node.detours, node.unreachablePeers = request.Status, request.Detours, request.UnreachablePeers
	node.latestFormat = request.LatestFormat
	node.addRefusals(request)
	c.addDeliveries(node, request.Status.Usage)
	slices.SortFunc(node.status.Partitions, func(a, b state.PartitionProgress) int {
		return cmp.Compare(a.Partition, b.Partition)
	})
	for _, progress := range request.Status.Shards {
		shard := c.observeShard(progress.Shard)
		shard.Reported = max(shard.Reported, progress.Reported)
		shard.CompleteCursor = max(shard.CompleteCursor, progress.CompleteCursor)
		shard.Cursor = max(shard.Cursor, progress.Cursor)
	}
	for id, expiredBefore := range request.Status.ExpiredBefore {
		c.observeShard(id).expiredBefore = expiredBefore
	}
	for _, report := range request.Groups {
		if known := c.groups[report.Group]; report.Term >= known.Term || now-known.reportedAt > state.DownTimeout {
			c.groups[report.Group] = observedGroup{GroupReport: report, leader: request.Process.Node, reportedAt: now}
		}
	}
}

// findProgress returns the progress that node last reported for partition.
func (o observedNodes) findProgress(node model.NodeID, partition model.Partition) (state.PartitionProgress, bool) {
	if observed := o[node]; observed != nil {
		index, isFound := slices.BinarySearchFunc(observed.status.Partitions, partition,
			func(progress state.PartitionProgress, target model.Partition) int {
				return cmp.Compare(progress.Partition, target)
			})
		if isFound {
			return observed.status.Partitions[index], true
		}
	}
	return state.PartitionProgress{}, false
}

// updateState runs one control step on a cloned state whose Time is current.
func (c *Controller) updateState(current *state.State, now time.Duration) {
	c.updateLiveness(current, now)
	c.raiseFormatVersion(current)
	current.StartTerm(c.termID, false)
	upgradeIdentity(current)
	c.markFillingDisks(current)
	c.recordMemoryBudgets(current)
	c.updateRefusalHistory(current)
	c.updateRejections(current)
	current.AdvanceFrontier(c.getFrontierLimit(current))
	c.advanceCursors(current)
	c.updateArchive(current, now)
	c.updateExpiry(current, now)
	c.measureCursorStalls(current, now)
	c.updateGroupLeaders(current)
	c.updateLossyBuckets(current)
	c.suspendStalledNodes(current, now)
	c.updateWorkShares(current, now)
	c.completeHandovers(current)
	isAssembler := func(member *state.Member) bool { return current.IsWorker(member) && !c.nodes.isSuspended(member, now) }
	if !c.isAwaitingMembers(current, now) {
		assemblers := newCandidatePool(current, isAssembler, (*state.Member).IsActive, (*state.Member).IsLive)
		c.nodes.applyWorkShares(assemblers, len(current.Partitions))
		placePartitions(current, assemblers)
	}
	c.maintainCheckpoints(current, now)
	current.AdvanceIndexWatermark()
	c.placeGroups(current, now)
	c.maintainStreams(current, now)
	c.updateRefusal(current, now)
	c.updateServiceLimits(current)
	pruneHistory(current)
	c.updateKeepRules(current)
	updateErasures(current)
	pruneCommandResults(current)
	c.deleteLeavingMembers(current)
}

func (c *Controller) advanceCursors(state *state.State) {
	lowest := c.observeShard(0).ShardProgress
	for index := range state.Shards {
		shard := c.observeShard(model.Shard(index))
		lowest.Reported = min(lowest.Reported, shard.Reported)
		lowest.CompleteCursor = min(lowest.CompleteCursor, shard.CompleteCursor)
		lowest.Cursor = min(lowest.Cursor, shard.Cursor)
	}
	state.Reported = max(state.Reported, lowest.Reported)
	state.CompleteCursor = max(state.CompleteCursor, lowest.CompleteCursor)
	state.Cursor = max(state.Cursor, lowest.Cursor)
}

func (c *Controller) updateGroupLeaders(current *state.State) {
	for id, group := range current.IterateGroups {
		if observed := c.groups[id]; current.Members[observed.leader] != nil {
			group.Leader = observed.leader
			group.Voters = slices.DeleteFunc(state.SortNodes(observed.Voters), func(node model.NodeID) bool {
				return current.Members[node] == nil
			})
		}
	}
}

// TakeSkews returns the clock skew that each member has reported since the previous call, or zero,
// so that no report is corrected for twice.
func (c *Controller) TakeSkews() []time.Duration {
	skews := make([]time.Duration, 0, len(c.nodes))
	for _, node := range c.nodes {
		skews = append(skews, node.uncorrectedSkew)
		node.uncorrectedSkew = 0
	}
	return skews
}

// PromptClusterSize is the member count up to which the leader publishes every commit at once.
const PromptClusterSize = 16
