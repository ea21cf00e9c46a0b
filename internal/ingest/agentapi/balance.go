package agentapi

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// The agents of a zone are divided by the capacity of its nodes, and leave the zone only while its nodes are slow
// (journal/agent-balancing.md).
const (
	// A node is slow above slowFactor times the median latency of the nodes, but not below minSlowLatency.
	slowFactor     = 2
	minSlowLatency = 30 * time.Millisecond

	// A node's excess leaves with the time constant leavePeriod. That is about three times the age of the loads on which
	// it is based, so the nodes do not overshoot.
	leavePeriod = 10 * time.Second
	// ratePeriod is the time constant of Load.SpanRate.
	ratePeriod = 3 * time.Second
	// A node keeps up to excessTolerance and rateTolerance spans/s more than its share, which covers the noise.
	excessTolerance = 0.1
	rateTolerance   = 1000

	// While a node is not slow, its Load.Efficiency rises by up to efficiencyRecovery each second.
	efficiencyRecovery = 0.06
	minEfficiency      = 0.01
	// drainLeaveRate is the LeaveHeader of a node that is not available.
	drainLeaveRate = 1
)

// Load is a node's recent work.
type Load struct {
	SpanRate float64
	// Latency is the mean time to an acknowledgement.
	Latency   time.Duration
	CoreCount int
	// Efficiency is the node's span rate for each core when it was last slow, relative to that of its zone. It is at most
	// 1.
	Efficiency float64
}

// Totals has counters of a node's acknowledged requests.
type Totals struct {
	SpanCount, RequestCount uint64
	Latency                 time.Duration
}

// addInterval updates the measured fields with the change of the totals during elapsed, which is an exchangeInterval.
func (l *Load) addInterval(previous, current Totals, elapsed time.Duration) {
	spanRate := float64(current.SpanCount-previous.SpanCount) / elapsed.Seconds()
	l.SpanRate += (spanRate - l.SpanRate) * min(elapsed.Seconds()/ratePeriod.Seconds(), 1)
	// The delay of the timer counts as a request, so that a node without agents knows whether it is still slow.
	latency := current.Latency - previous.Latency + elapsed - exchangeInterval
	l.Latency = (l.Latency + latency/time.Duration(current.RequestCount-previous.RequestCount+1)) / 2
}

func (l *Load) getCapacity() float64 { return float64(l.CoreCount) * l.Efficiency }

// report is a node with its latest load.
type report struct {
	Node
	Load Load
	// IsRefusing is true while the node refuses every request. No agent is sent to it then.
	IsRefusing bool
}

// zoneLoad has sums over the nodes of a zone. healthyCapacity weights each node by balance.getHealth.
type zoneLoad struct{ spanRate, capacity, healthyCapacity float64 }

// balance is an immutable view of the available nodes.
type balance struct {
	reports     []report
	zones       map[string]zoneLoad
	slowLatency time.Duration
	// maxHealth is that of the best zone.
	maxHealth float64
}

func newBalance(reports []report) *balance {
	b := &balance{reports: reports, zones: map[string]zoneLoad{}, slowLatency: minSlowLatency}
	slices.SortFunc(reports, func(a, b report) int { return cmp.Compare(a.Load.Latency, b.Load.Latency) })
	if len(reports) > 0 {
		b.slowLatency = max(slowFactor*reports[(len(reports)-1)/2].Load.Latency, minSlowLatency)
	}
	for _, node := range reports {
		zone := b.zones[node.Zone]
		zone.spanRate += node.Load.SpanRate
		zone.capacity += node.Load.getCapacity()
		zone.healthyCapacity += node.Load.getCapacity() * b.getHealth(node)
		b.zones[node.Zone] = zone
	}
	for _, zone := range b.zones {
		b.maxHealth = max(b.maxHealth, zone.healthyCapacity/zone.capacity)
	}
	return b
}

// getHealth is 1 unless node is slow, and falls toward 0 with its latency.
func (b *balance) getHealth(node report) float64 {
	return float64(b.slowLatency) / float64(max(node.Load.Latency, b.slowLatency))
}

// getUsage returns the span rate of node, which must be in reports, relative to its share of its zone.
func (b *balance) getUsage(node report) float64 {
	zone := b.zones[node.Zone]
	share := zone.spanRate * node.Load.getCapacity() / zone.capacity
	return (node.Load.SpanRate + rateTolerance) / (share + rateTolerance)
}

// getLeaveRate returns the LeaveHeader of node, which must be in reports.
func (b *balance) getLeaveRate(node report) float64 {
	excess := max(1-(1+excessTolerance)/b.getUsage(node), 1-b.getHealth(node))
	return excess / leavePeriod.Seconds()
}

// getNextEfficiency returns the Load.Efficiency of node, which must be in reports, after elapsed.
func (b *balance) getNextEfficiency(node report, elapsed time.Duration) float64 {
	if health := b.getHealth(node); health < 1 {
		return max(node.Load.Efficiency*max(min(b.getUsage(node), 1), health), minEfficiency)
	}
	slack := 1 - float64(node.Load.Latency)/float64(b.slowLatency)
	return min(node.Load.Efficiency+efficiencyRecovery*slack*elapsed.Seconds(), 1)
}

// drawNodes returns Topology.Nodes for an agent in zone.
func (b *balance) drawNodes(zone string) []Node {
	local := b.drawSample(func(node report) float64 {
		if node.Zone != zone {
			return 0
		}
		// A node without agents is up to five times as likely as one that has its share.
		return max(1.25-b.getUsage(node), 0.05)
	})
	// These include the standby, which gets its requests much later, so the present usage does not count.
	remote := b.drawSample(func(node report) float64 {
		if node.Zone == zone {
			return 0
		}
		return 1
	})
	if load := b.zones[zone]; rand.Float64()*b.maxHealth*load.capacity > load.healthyCapacity {
		return slices.Concat(remote, local)
	}
	return slices.Concat(local, remote)
}

// drawSample draws up to sampleSize nodes in turn. A node's weight is its healthy capacity times getFactor.
func (b *balance) drawSample(getFactor func(report) float64) []Node {
	type ticket struct {
		index int
		key   float64
	}
	tickets := make([]ticket, 0, len(b.reports))
	for index, node := range b.reports {
		if factor := getFactor(node); factor > 0 && !node.IsRefusing {
			tickets = append(tickets, ticket{index, rand.ExpFloat64() / (factor * node.Load.getCapacity() * b.getHealth(node))})
		}
	}
	slices.SortFunc(tickets, func(a, b ticket) int { return cmp.Compare(a.key, b.key) })
	nodes := make([]Node, min(len(tickets), sampleSize))
	for index := range nodes {
		nodes[index] = b.reports[tickets[index].index].Node
	}
	return nodes
}
