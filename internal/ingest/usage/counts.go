package usage

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

const (
	// Counts cover the current and the previous countInterval of cluster time.
	countInterval = 5 * time.Minute
	// maxListedServices bounds the result of ListServices, and the response of each node.
	maxListedServices = 5000

	countsTimeout         = 2 * time.Second
	maxConcurrentRequests = 64
)

var countsMethod = transport.Method[transport.Empty, countsResponse]{Name: "usage.Counts"}

type countsResponse struct{ Services []Counts }

// Counts describes the recent traffic of one service.
type Counts struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// SpansRefused counts the spans that the service's limit has rejected. Other refusals precede the scan.
	SpansAccepted, SpansRefused uint64
	RecordsStored               uint64
}

func (c Counts) add(other Counts) Counts {
	return Counts{
		Name: cmp.Or(c.Name, other.Name), SpansAccepted: c.SpansAccepted + other.SpansAccepted,
		SpansRefused: c.SpansRefused + other.SpansRefused, RecordsStored: c.RecordsStored + other.RecordsStored,
	}
}

func (c Counts) getSum() uint64 { return c.SpansAccepted + c.SpansRefused + c.RecordsStored }

// compareCounts puts the most active service first.
func compareCounts(a, b Counts) int {
	return cmp.Or(cmp.Compare(b.getSum(), a.getSum()), cmp.Compare(a.Name, b.Name))
}

func (s *service) sumCounts() Counts { return Counts{Name: s.name}.add(s.counts[0]).add(s.counts[1]) }

// advanceCountInterval requires mutex.
func (m *Meter) advanceCountInterval() {
	start := m.view.GetTime().Truncate(countInterval)
	if m.countedAt != 0 && start > m.countedAt {
		for hash, known := range m.services {
			if known.counts[0].getSum() > 0 {
				known.activeAt = start
			}
			known.counts = [2]Counts{1: known.counts[0]}
			if start.Sub(known.activeAt) > nameExpiry {
				delete(m.services, hash)
				known.countedTraces = countedTraces{} // It then leaves activeServices.
			}
		}
	}
	m.countedAt = start
}

func (m *Meter) handleCounts(context.Context, *transport.Empty) (*countsResponse, error) {
	m.mutex.Lock()
	counts := make([]Counts, 0, len(m.services))
	for _, known := range m.services {
		if sum := known.sumCounts(); sum.getSum() > 0 {
			counts = append(counts, sum)
		}
	}
	m.mutex.Unlock()
	slices.SortFunc(counts, compareCounts)
	return &countsResponse{Services: counts[:min(len(counts), maxListedServices)]}, nil
}

// ListServices returns the cluster's most active services since from, in descending order. It omits what the missing
// nodes, which do not answer, have counted.
func (m *Meter) ListServices(ctx context.Context) (services []Counts, from model.Time, missing []model.NodeID) {
	var mutex sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRequests)
	totals, state := map[string]Counts{}, m.view.GetState()
	nodes, hasAnswered := slices.Sorted(maps.Keys(state.Members)), map[model.NodeID]bool{}
	for _, node := range nodes {
		if member := state.Members[node]; !member.IsDown {
			requests.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, countsTimeout)
				defer cancel()
				response, err := countsMethod.Call(ctx, m.network, member.GetPeer(), &transport.Empty{})
				mutex.Lock()
				defer mutex.Unlock()
				hasAnswered[node] = err == nil
				for index := 0; err == nil && index < len(response.Services); index++ {
					counts := response.Services[index]
					if _, isKnown := totals[counts.Name]; isKnown || len(totals) < maxServiceCount || index == 0 {
						totals[counts.Name] = counts.add(totals[counts.Name])
					}
				}
				return nil
			})
		}
	}
	_ = requests.Wait()
	services = slices.SortedFunc(maps.Values(totals), compareCounts)
	from = max(m.view.GetTime().Truncate(countInterval).Add(-countInterval), state.Settings.Origin)
	missing = slices.DeleteFunc(nodes, func(node model.NodeID) bool { return hasAnswered[node] })
	return services[:min(len(services), maxListedServices)], from, missing
}
