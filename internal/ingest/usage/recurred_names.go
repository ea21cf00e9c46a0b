package usage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// In each nameFetchInterval, a node calls the next nameFetchPeerCount members.
const (
	nameFetchInterval  = time.Second
	nameFetchPeerCount = 5
)

var recurredNamesMethod = transport.Method[transport.Empty, recurredNamesResponse]{
	Name: "usage.RecurredNames", Lane: transport.BulkLane,
}

type recurredNamesResponse struct{ Hashes []summary.ServiceHash }

// FetchRecurredNames runs until ctx ends. During a flood of service names, it copies the names that have recurred on
// other members, so that the limit of a pattern accepts a service whose client moves to localNode.
func (m *Meter) FetchRecurredNames(ctx context.Context, localNode model.NodeID) error {
	for previousNode := localNode; ; {
		if state := m.view.GetState(); m.needsRecurredNames() {
			var calls sync.WaitGroup
			nodes := slices.Sorted(maps.Keys(state.Members))
			start := slices.Index(nodes, previousNode) + 1
			for offset := range min(nameFetchPeerCount, len(nodes)) {
				previousNode = nodes[(start+offset)%len(nodes)]
				if member := state.Members[previousNode]; previousNode != localNode && !member.IsDown {
					calls.Go(func() { m.copyRecurredNames(ctx, member.GetPeer()) })
				}
			}
			calls.Wait()
		}
		if err := host.Sleep(ctx, nameFetchInterval); err != nil {
			return err
		}
	}
}

// needsRecurredNames reports whether a pattern has a limit, or has been charged since the last call.
func (m *Meter) needsRecurredNames() bool {
	for name := range m.view.GetState().ServiceLimits {
		if name == quota.GetNamePattern(name) {
			return true
		}
	}
	return m.hasChargedPattern.Swap(false)
}

// copyRecurredNames ignores a failed call, which the next turn of peer repeats.
func (m *Meter) copyRecurredNames(ctx context.Context, peer transport.Peer) {
	response, err := recurredNamesMethod.CallWithTimeout(ctx, countsTimeout, m.network, peer, &transport.Empty{})
	if err != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, hash := range response.Hashes {
		m.offeredLabels.addRecurringServiceName(hash)
		if known := m.services[hash]; known != nil {
			known.hasRecurred = true
		}
	}
}

func (m *Meter) handleRecurredNames(context.Context, *transport.Empty) (*recurredNamesResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response := &recurredNamesResponse{}
	for hash, known := range m.services {
		if known.hasRecurred {
			response.Hashes = append(response.Hashes, hash)
		}
	}
	return response, nil
}
