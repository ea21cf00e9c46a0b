package upstream

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/platform/model"
)

const (
	// Before it leaves its incarnation, the agent probes the learned nodes and up to maxSearchedEndpoints addresses of the
	// endpoints at once, for searchTimeout.
	maxSearchedEndpoints = 16
	searchTimeout        = 4 * time.Second
)

// incarnation identifies the nodes that share one history. A field is zero if the node does not send it.
type incarnation struct{ clusterID, id uint64 }

func getIncarnation(topology agentapi.Topology) incarnation {
	return incarnation{topology.ClusterID, topology.IncarnationID}
}

func (i incarnation) differsFrom(other incarnation) bool {
	isDifferent := func(a, b uint64) bool { return a != 0 && b != 0 && a != b }
	return isDifferent(i.clusterID, other.clusterID) || isDifferent(i.id, other.id)
}

// incarnationError is the failure of a probe that has reached a node of another incarnation than own.
type incarnationError struct{ own, reached incarnation }

func (incarnationError) Error() string {
	return "the address does not lead to the cluster and incarnation that the agent sends to"
}

// checkIncarnation precedes each use of a topology from c. It requires mutex.
func (p *Pool) checkIncarnation(c *connection, reached incarnation) error {
	// A learned address can lead elsewhere from this host. A loopback address can even lead to this agent.
	if p.incarnation.differsFrom(reached) || c.target.isLearned && reached.clusterID != p.incarnation.clusterID ||
		p.mayBeDrillOfOtherRelease(c, reached) {
		return incarnationError{p.incarnation, reached}
	}
	p.setIncarnation(incarnation{cmp.Or(reached.clusterID, p.incarnation.clusterID), cmp.Or(reached.id, p.incarnation.id)})
	return nil
}

// setIncarnation requires mutex.
func (p *Pool) setIncarnation(next incarnation) {
	if next.clusterID != p.incarnation.clusterID {
		p.formerTime, p.acceptedAt = 0, 0
	} else if next.id != p.incarnation.id {
		p.formerTime, p.acceptedAt = p.acceptedAt, 0
	}
	p.incarnation = next
}

func (p *Pool) getFormerTime() model.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.formerTime
}

// followEndpoint makes the incarnation that an endpoint has led to the agent's own, unless a node of its present one
// answers. It reports whether the endpoint is worth another dial at once.
func (p *Pool) followEndpoint(ctx context.Context, other incarnationError) bool {
	learned, isConnected := p.listLearnedUnlessConnected()
	if isConnected {
		return false
	}
	endpoints := p.listEndpointTargets(ctx)
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	endpoints = endpoints[:min(len(endpoints), maxSearchedEndpoints)]
	if p.reachesIncarnation(ctx, slices.Concat(learned, endpoints), other.own) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.incarnation == other.own && p.findConnection() == nil && ctx.Err() == nil {
		p.config.Logger.Warn("following the endpoint to another cluster or incarnation, because no former node answers")
		p.setIncarnation(other.reached)
		p.learned, p.chosen = nil, nil
		clear(p.failures)
		p.changed.NotifyAll()
	}
	return p.incarnation == other.reached
}

// listLearnedUnlessConnected has each connection probed, since its node may have stopped answering unnoticed.
func (p *Pool) listLearnedUnlessConnected() (learned []target, isConnected bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.connections {
		if c != nil {
			c.needsProbe.NotifyOne()
		}
	}
	return p.learned, p.findConnection() != nil
}

// reachesIncarnation reports whether one of targets leads to a node that may be of own.
func (p *Pool) reachesIncarnation(ctx context.Context, targets []target, own incarnation) bool {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var isReached atomic.Bool
	for _, candidate := range targets {
		probes.Go(func() {
			session, err := p.config.Dial(ctx, candidate.Address, candidate.serverName)
			if err != nil {
				return
			}
			defer session.Close()
			topology, err := session.Probe(ctx, 0)
			if err == nil && topology.ClusterID == own.clusterID && !own.differsFrom(getIncarnation(topology)) {
				isReached.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return isReached.Load()
}
