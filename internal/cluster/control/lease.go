package control

import (
	"cmp"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A node receives spans only under a lease, which lasts from the State.Time of the newest version in which its process
// is live. Only a heartbeat shows that a node has not refused spans, so the leader counts the rest of a lease as a
// refusal when it stops waiting for heartbeats. After that the node's ports are closed, and its absence marks nothing.

// assumeRefusals adds to next the times for which no heartbeat will tell whether spans were refused. It must see every
// version before it is committed.
func (c *Controller) assumeRefusals(base, next *state.State) {
	// A failed member can refuse spans until it returns or its lease ends, which is at KnownFrom.
	if failureEnd := min(next.Time, base.Rejections.KnownFrom); base.Time < failureEnd && base.HasDownMember() {
		addRefusal(next, base, state.NewRefusalPeriod(base.Time, failureEnd))
	}
	// No member renews its lease from next, or from a later version, before it is live again.
	leaseEnd := next.Time.Add(base.GetLeaseDuration())
	for id, member := range base.Members {
		successor, node := next.Members[id], c.nodes.findObservedNode(member.Process)
		// A member that cannot be evicted keeps its ports open, but every new connection fails.
		if successor.IsLive() && next.Evictions[id] == nil && node != nil && node.status.HasInvalidCertificate &&
			node.faults.last == state.FaultInvalidCertificate {
			addRefusal(next, base, state.NewRefusalPeriod(next.Time, next.Time))
		}
		if member.IsDown || successor.IsLive() && successor.Process == member.Process {
			continue
		}
		if node != nil {
			// No control step may have seen the last heartbeat.
			addReportedRefusals(next, base, node)
			addReportedRejections(next, node)
		}
		// A process that stops or leaves closes its ports first, and its clients move to the other members.
		end := next.Time
		isOrderly := node != nil && (node.isStopped || member.IsLeaving && node.status.HasClosedPorts)
		if !isOrderly || !slices.ContainsFunc(next.ListMembers(), (*state.Member).IsLive) {
			end = leaseEnd
			addRefusal(next, base, state.NewRefusalPeriod(c.getAccountedEnd(base, member), next.Time))
		}
		next.Rejections.KnownFrom = max(next.Rejections.KnownFrom, end)
	}
}

// assumeOutage counts a long time without commits as a refusal, because all leases may have ended in it.
func assumeOutage(base, next *state.State) {
	if len(base.Members) > 0 && next.Time.Sub(base.Time) > base.GetLeaseDuration()/2 {
		addRefusal(next, base, state.NewRefusalPeriod(base.GetFinalRefusalsEnd(), next.Time))
	}
}

// findObservedNode returns nil unless the controller has a record of process.
func (o observedNodes) findObservedNode(process model.Process) *observedNode {
	if node := o[process.Node]; node != nil && node.process == process {
		return node
	}
	return nil
}

// getAccountedEnd returns the time before which the leader knows of every refusal by member.
func (c *Controller) getAccountedEnd(state *state.State, member *state.Member) model.Time {
	end := state.GetFinalRefusalsEnd()
	if node := c.nodes.findObservedNode(member.Process); node != nil {
		end = max(end, min(node.accountedEnd, cmp.Or(node.oldestCommitWait, state.Time), state.Time))
	}
	if known := state.Refusals.FindRange(end); known.Contains(end) {
		return known.To
	}
	return end
}

// getFrontierLimit returns the last epoch that the frontier may reach: the last one for which every live member has
// reported its refusals, so the mark of a trace is final before it is decided.
func (c *Controller) getFrontierLimit(current *state.State) model.Epoch {
	limit := current.Settings.GetEpoch(current.Time) - state.FrontierDelay
	for _, member := range current.Members {
		if member.IsLive() {
			limit = min(limit, current.Settings.GetEpoch(c.getAccountedEnd(current, member)-1)-1)
		}
	}
	return limit
}
