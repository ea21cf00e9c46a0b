package loadgen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

const (
	finchlineMeanSpanCount = 6.7
	// minFlowSpans is the size of the smallest flow with a call, which makes equal flows improbable.
	minFlowSpans = 4
	// maxFlowVisits bounds the subsets of visits that the verifier enumerates for an ambiguous trace.
	maxFlowVisits = 10
)

// finchlineBuilder draws random call trees.
type finchlineBuilder struct {
	random       *rand.Rand
	nouns        []string
	serviceNames []string
}

// buildFinchlineCatalog returns the flows of config. Their structure is the same for every
// key, so that runs are comparable. Service names end in digits of key, so that runs with different seeds have
// disjoint flows and can be verified on one cluster.
func buildFinchlineCatalog(config *Config, key randomKey) *catalog {
	builder, result := newFinchlineBuilder(config.Flows, config.Services, key)
	const targetSize = (finchlineMeanSpanCount - healthCheckShare) / (1 - healthCheckShare)
	excess := 0.0 // of the weighted mean size over targetSize, which the next flows compensate
	var roots []*call
	for flowIndex := 1; flowIndex < config.Flows; flowIndex++ {
		share := result.getTraceShare(flowIndex)
		size := minFlowSpans + builder.random.ExpFloat64()*(targetSize-minFlowSpans) - excess/share/4
		size = min(max(math.Round(size), minFlowSpans), maxTraceSpans)
		root := builder.drawSubflow(roots, config.SubflowFraction)
		if root == nil {
			root = builder.buildCallTree(flowIndex, int(size))
		}
		roots = append(roots, root)
		result.addFlow(root)
		excess += share * (float64(len(result.flows[flowIndex].spans)) - targetSize)
	}
	builder.addIncidentFlows(result, roots, config.IncidentFlows)
	result.computeShares()
	return result
}

// newFinchlineBuilder also returns a catalog for flowCount flows that has only the health check.
func newFinchlineBuilder(flowCount, serviceCount int, key randomKey) (*finchlineBuilder, *catalog) {
	builder := &finchlineBuilder{
		random: rand.New(rand.NewPCG(1, 1)),
		nouns: strings.Fields(`Account Balance Card Charge Customer Dispute Fee Invoice Ledger Limit Mandate Merchant
			Order Payment Payout Quote Rate Receipt Refund Risk Session Token Transfer`),
	}
	for index := range serviceCount {
		noun := strings.ToLower(builder.nouns[index%len(builder.nouns)])
		builder.serviceNames = append(builder.serviceNames, fmt.Sprintf("%s-%d-%06x", noun, index, uint64(key)>>40))
	}
	result := newCatalog()
	result.setZipfFlowCount(flowCount - 1)
	result.addFlow(newHealthCheckCall(builder.serviceNames[0]))
	return builder, result
}

func newHealthCheckCall(service string) *call {
	return &call{service: service, entry: operationSpec{kind: kindHTTPServer, name: "GET /healthz"}}
}

// buildCallTree returns a tree of spanCount spans in at least two visits. One in eight of the rarer flows has an error.
func (b *finchlineBuilder) buildCallTree(flowIndex, spanCount int) *call {
	route := b.selectWord("GET", "POST", "PUT") + " /v1/" + b.selectTable()
	root := &call{service: b.selectWord(b.serviceNames...), entry: operationSpec{kind: kindHTTPServer, name: route}}
	calls := []*call{root}
	for remaining := spanCount - 1; remaining > 0; remaining-- {
		caller := calls[b.random.IntN(len(calls))]
		if len(calls) == 1 || remaining >= 2 && len(calls) < maxFlowVisits && b.random.IntN(5) == 0 {
			callee := b.buildCall()
			caller.outgoing = append(caller.outgoing, callee)
			calls = append(calls, callee)
			remaining--
		} else {
			caller.local = append(caller.local, b.buildLocalOperation())
		}
	}
	if flowIndex > 10 && b.random.IntN(8) == 0 {
		calls[b.random.IntN(len(calls))].entry.isFailed = true
	}
	return root
}

// buildCall returns a call without children. Services with low indexes are called more often.
func (b *finchlineBuilder) buildCall() *call {
	serviceIndex := int(math.Pow(b.random.Float64(), 2) * float64(len(b.serviceNames)))
	method := b.selectWord("Get", "List", "Create", "Update") + b.selectWord(b.nouns...)
	name := b.nouns[serviceIndex%len(b.nouns)] + "s/" + method
	return &call{service: b.serviceNames[serviceIndex], entry: operationSpec{kind: kindRPCServer, name: name}}
}

func (b *finchlineBuilder) buildLocalOperation() operationSpec {
	if b.random.IntN(3) == 0 {
		return operationSpec{kind: kindInternal, name: b.selectWord("validate", "encode") + b.selectWord(b.nouns...)}
	}
	return operationSpec{kind: kindDatabase, name: b.selectWord("SELECT", "INSERT", "UPDATE") + " " + b.selectTable()}
}

func (b *finchlineBuilder) selectTable() string {
	return strings.ToLower(b.selectWord(b.nouns...)) + "s"
}

func (b *finchlineBuilder) selectWord(words ...string) string {
	return words[b.random.IntN(len(words))]
}
