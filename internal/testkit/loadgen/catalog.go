package loadgen

import (
	"math"
	"slices"
)

// maxTraceSpans limits the spans of a trace, with each loop counted once,
// so that a SpanSet can hold any subset of them.
const maxTraceSpans = 64

// healthCheckShare is the fraction of traces that belong to flow 0, the health check.
const healthCheckShare = 0.22

// catalog holds the services and flows of a profile. Flows after the health check have Zipf popularity,
// unless isUniform makes all flows equally popular.
type catalog struct {
	services      []service
	flows         []flow
	isUniform     bool
	zipfFlowCount int     // flows[1 : 1+zipfFlowCount] have Zipf popularity
	zipfScale     float64 // ln(zipfFlowCount + 1)
	meanSpanCount float64 // per trace
	// multiVisitShare is the fraction of traces with several visits.
	multiVisitShare float64
	regression      *regression

	serviceIndexes map[string]int32
	operations     map[operationSpec]*operation
}

// service occupies the range [hostOffset, hostOffset+spanShare) of the unit interval, which the hosts divide equally.
// Every host therefore has the same span rate: a busy service runs on many hosts, and quiet services share one.
type service struct {
	resource *resourceTemplate
	// scopeFields are the fields of its ScopeSpans other than the spans.
	scopeFields []byte
	hostOffset  float64
	spanShare   float64
}

// flow is the template of a trace. The spans of a visit are consecutive.
type flow struct {
	spans  []flowSpan
	visits []visit
	loops  Loops
}

type flowSpan struct {
	operation  *operation
	start, end float32 // fractions of the root's duration
	parent     int8    // index in flow.spans, noParent or absentParent
	// repeatCount is the number of further spans in its loop.
	repeatCount uint8
}

const (
	noParent = -1
	// absentParent is the index of a span that is never sent.
	absentParent = maxTraceSpans
)

// getOffsets returns the span's times, in nanoseconds after the start of a trace that lasts traceNanoseconds.
func (s *flowSpan) getOffsets(traceNanoseconds float64) (start, end uint64) {
	return uint64(traceNanoseconds * float64(s.start)), uint64(traceNanoseconds * float64(s.end))
}

// visit is the spans that one service instance emits for one call.
type visit struct {
	service              int32
	firstSpan, spanCount uint8
}

// call is a node of the tree from which a flow is built.
type call struct {
	service      string
	entry        operationSpec
	local        []operationSpec // children of entry in the same service
	repeatCounts []uint8         // the flowSpan.repeatCount of the first elements of local
	outgoing     []*call         // each adds a client span to this service
}

func newCatalog() *catalog {
	return &catalog{serviceIndexes: map[string]int32{}, operations: map[operationSpec]*operation{}}
}

func (c *catalog) addFlow(root *call) {
	var spans [maxTraceSpans]flowSpan
	added := flow{spans: spans[:0]}
	c.addVisit(&added, root, noParent, 0, 1)
	added.spans = slices.Clone(added.spans)
	c.flows = append(c.flows, added)
}

// addVisit appends the spans of node and of its outgoing calls to target. Siblings run in sequence in [start, end].
func (c *catalog) addVisit(target *flow, node *call, parent int, start, end float32) {
	entryIndex := len(target.spans)
	childCount := len(node.local) + len(node.outgoing)
	target.visits = append(target.visits, visit{c.internService(node.service), uint8(entryIndex), uint8(1 + childCount)})
	target.spans = append(target.spans, flowSpan{c.internOperation(node.entry), start, end, int8(parent), 0})
	step := (end - start) / float32(max(1, childCount))
	addChild := func(spec operationSpec) {
		child := flowSpan{c.internOperation(spec), start + 0.07*step, start + 0.96*step, int8(entryIndex), 0}
		target.spans = append(target.spans, child)
		start += step
	}
	for _, spec := range node.local {
		addChild(spec)
	}
	for index, repeatCount := range node.repeatCounts {
		target.spans[entryIndex+1+index].repeatCount = repeatCount
		target.loops = append(target.loops, loop{uint8(entryIndex + 1 + index), repeatCount})
	}
	for _, callee := range node.outgoing {
		addChild(callee.entry.getClientSpec())
	}
	for index, callee := range node.outgoing {
		clientIndex := entryIndex + 1 + len(node.local) + index
		client := target.spans[clientIndex]
		margin := (client.end - client.start) * 0.04
		c.addVisit(target, callee, clientIndex, client.start+margin, client.end-margin)
	}
}

func (c *catalog) internService(name string) int32 {
	index, exists := c.serviceIndexes[name]
	if !exists {
		index = int32(len(c.services))
		c.serviceIndexes[name] = index
		scope := appendBytesField(appendBytesField(nil, fieldScopeName, "flowdedup/loadgen"), fieldScopeVersion, "1.0.0")
		c.services = append(c.services,
			service{resource: newResourceTemplate(name), scopeFields: appendBytesField(nil, fieldHeader, scope)})
	}
	return index
}

func (c *catalog) internOperation(spec operationSpec) *operation {
	interned := c.operations[spec]
	if interned == nil {
		interned = newOperation(spec)
		c.operations[spec] = interned
	}
	return interned
}

func (c *catalog) setZipfFlowCount(count int) {
	c.zipfFlowCount, c.zipfScale = count, math.Log(float64(count+1))
}

// getTraceShare returns the probability that selectFlow returns flowIndex.
func (c *catalog) getTraceShare(flowIndex int) float64 {
	if c.isUniform {
		return 1 / float64(len(c.flows))
	}
	if flowIndex > c.zipfFlowCount {
		return 0
	}
	if c.zipfFlowCount == 0 {
		return 1
	}
	if flowIndex == 0 {
		return healthCheckShare
	}
	return (1 - healthCheckShare) * math.Log1p(1/float64(flowIndex)) / c.zipfScale
}

// selectFlow maps a uniform fraction to a flow index by inverting the continuous Zipf distribution with exponent 1.
func (c *catalog) selectFlow(fraction float64) int32 {
	if c.isUniform {
		return int32(fraction * float64(len(c.flows)))
	}
	if fraction < healthCheckShare {
		return 0
	}
	rank := math.Exp((fraction - healthCheckShare) / (1 - healthCheckShare) * c.zipfScale)
	return int32(min(int(rank), c.zipfFlowCount))
}

// computeShares sets meanSpanCount and the host range of each service, after all flows have been added.
func (c *catalog) computeShares() {
	for flowIndex, flow := range c.flows {
		share := c.getTraceShare(flowIndex)
		c.meanSpanCount += share * float64(flow.countSpans())
		if len(flow.visits) > 1 {
			c.multiVisitShare += share
		}
		for _, visit := range flow.visits {
			c.services[visit.service].spanShare += share * float64(flow.loops.CountSpans(visit.GetSpans()))
		}
	}
	offset := 0.0
	for index := range c.services {
		service := &c.services[index]
		service.spanShare /= c.meanSpanCount
		service.hostOffset = offset
		offset += service.spanShare
	}
}
