package loadgen

import (
	"cmp"
	"math"
	"strings"
	"time"
)

const (
	targetMeanSpanCount = 25
	// targetSizeSigma is the shape of the log-normal distribution of flow sizes.
	targetSizeSigma = 1.1
	maxTargetSpans  = 2000
	// loopFreeSpanCount is the size above which most further spans of a flow are iterations of loops.
	loopFreeSpanCount = 24
	// Each service has this many entry points and local operations.
	serviceEntryCount, serviceOperationCount = 4, 8
)

// applyTargetDefaults sets the fields that are zero to the load of ProfileTarget.
func (c *Config) applyTargetDefaults() {
	c.Flows = cmp.Or(c.Flows, 400_000)
	c.Services = cmp.Or(c.Services, min(20_000, 4+c.Flows/8))
	c.Hosts = cmp.Or(c.Hosts, 40_000)
	c.PairLinkFraction = cmp.Or(c.PairLinkFraction, 0.05)
	c.BatchLinkFraction = cmp.Or(c.BatchLinkFraction, 0.05)
	c.LongFraction = cmp.Or(c.LongFraction, 0.01)
}

// targetBuilder draws call trees in which each service has its own operations.
type targetBuilder struct {
	*finchlineBuilder
	// entries and operations are indexed by service.
	entries    [][serviceEntryCount]operationSpec
	operations [][serviceOperationCount]operationSpec
}

// buildTargetCatalog is buildFinchlineCatalog for ProfileTarget.
func buildTargetCatalog(config *Config, key randomKey) *catalog {
	base, result := newFinchlineBuilder(config.Flows, config.Services, key)
	builder := &targetBuilder{finchlineBuilder: base}
	for index := range base.serviceNames {
		builder.addService(index)
	}
	const meanSize = (targetMeanSpanCount - healthCheckShare) / (1 - healthCheckShare)
	excess := 0.0 // of the weighted mean size over meanSize, which the next flows compensate
	for flowIndex := 1; flowIndex < config.Flows; flowIndex++ {
		share := result.getTraceShare(flowIndex)
		size := meanSize * math.Exp(targetSizeSigma*(base.random.NormFloat64()-targetSizeSigma/2))
		size = min(max(math.Round(size-excess/share/32), minFlowSpans), maxTargetSpans)
		result.addFlow(builder.buildTree(flowIndex, int(size)))
		excess += share * (float64(result.flows[flowIndex].countSpans()) - meanSize)
	}
	result.computeShares()
	return result
}

// addService draws the operations of the service with the given index. Half of the entry points use HTTP.
func (b *targetBuilder) addService(index int) {
	var entries [serviceEntryCount]operationSpec
	var operations [serviceOperationCount]operationSpec
	for position, verb := range strings.Fields("GET POST Get Update") {
		entries[position] = operationSpec{kind: kindHTTPServer, name: verb + " /v1/" + b.selectTable(), variant: 1}
		if position >= serviceEntryCount/2 {
			name := b.nouns[index%len(b.nouns)] + "s/" + verb + b.selectWord(b.nouns...)
			entries[position].kind, entries[position].name = kindRPCServer, name
		}
	}
	for position := range operations {
		operations[position] = b.buildLocalOperation()
		if operations[position].kind == kindDatabase {
			operations[position].variant = int32(1 + index*serviceOperationCount + position)
		}
	}
	b.entries, b.operations = append(b.entries, entries), append(b.operations, operations)
}

// buildTree returns a tree of about spanCount spans in at least two visits. One in eight rarer flows has an error.
func (b *targetBuilder) buildTree(flowIndex, spanCount int) *call {
	services := []int{b.random.IntN(len(b.serviceNames))}
	calls := []*call{{service: b.serviceNames[services[0]], entry: b.entries[services[0]][b.random.IntN(2)]}}
	distinctCount := min(spanCount, loopFreeSpanCount+max(0, spanCount-loopFreeSpanCount)/4, maxTraceSpans)
	for remaining := distinctCount - 1; remaining > 0; remaining-- {
		index := b.random.IntN(len(calls))
		caller := calls[index]
		if len(calls) > 1 && (remaining < 2 || len(calls) == maxFlowVisits || b.random.IntN(5) != 0) {
			caller.local = append(caller.local, b.operations[services[index]][b.random.IntN(serviceOperationCount)])
			continue
		}
		service := int(math.Pow(b.random.Float64(), 2) * float64(len(b.serviceNames)))
		callee := &call{service: b.serviceNames[service], entry: b.entries[service][b.random.IntN(serviceEntryCount)]}
		caller.outgoing = append(caller.outgoing, callee)
		calls, services = append(calls, callee), append(services, service)
		remaining--
	}
	remaining := spanCount - distinctCount
	for _, caller := range calls {
		for index := 0; index < len(caller.local) && remaining > 0; index++ {
			repeatCount := min(remaining, 1+b.random.IntN(min(spanCount, math.MaxUint8)))
			caller.repeatCounts = append(caller.repeatCounts, uint8(repeatCount))
			remaining -= repeatCount
		}
	}
	if flowIndex > 10 && b.random.IntN(8) == 0 {
		calls[b.random.IntN(len(calls))].entry.isFailed = true
	}
	return calls[0]
}

// getLongDuration returns the duration of a trace of the given flow that outlasts the window, and otherwise 0.
func (w *Workload) getLongDuration(traceKey randomKey, traceFlow *flow) time.Duration {
	config := &w.config
	if config.LongFraction == 0 || len(traceFlow.visits) < 2 {
		return 0
	}
	fraction := traceKey.deriveFraction(saltLong) * w.catalog.multiVisitShare / config.LongFraction
	if fraction >= 1 {
		return 0
	}
	delay := scaleDuration(config.Window, minLateDelay+fraction*(config.getMaxLateDelay()-minLateDelay))
	return config.BatchTimeout + delay
}

// getEndFraction returns the time at which exported ends, from 0 for the first visit of f that ends to 1 for the last.
func (f *flow) getEndFraction(exported visit) float64 {
	first, last := float32(1), float32(0)
	for _, other := range f.visits {
		first, last = min(first, f.spans[other.firstSpan].end), max(last, f.spans[other.firstSpan].end)
	}
	return float64((f.spans[exported.firstSpan].end - first) / max(last-first, math.SmallestNonzeroFloat32))
}
