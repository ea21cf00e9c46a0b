package registry

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/counters"
)

// The traffic counters of a shard may take trafficMemoryFactor times reportPart.CountsLimit, and at least
// minTrafficSize bytes. Above maxSmallTrafficSize, all shards together take at most maxTotalTrafficSize, which bounds
// a scrape.
const (
	trafficMemoryFactor = 2
	minTrafficSize      = 1 << 20
	maxSmallTrafficSize = 8 << 20
	maxTotalTrafficSize = 256 << 20
)

var listTrafficMethod = newReadMethod[uint64, counters.Page]("registry.ListTraffic")

// trafficRows implements counters.Rows.
type trafficRows struct{ *machine }

func (r trafficRows) GetEnd() uint64 { return r.State.TrafficRowEnd }

func (r trafficRows) AppendRow(header, body []byte) {
	r.batch.SetParts(newKey(trafficTable).addInteger(r.State.TrafficRowEnd), header, body)
	r.State.TrafficRowEnd++
}

func (r trafficRows) DeleteRows(count int) {
	for number := r.State.TrafficRowEnd - uint64(count); number < r.State.TrafficRowEnd; number++ {
		r.batch.Delete(newKey(trafficTable).addInteger(number))
	}
}

func (r trafficRows) ScanRows(visit func(row []byte)) {
	r.scanPrefix(newKey(trafficTable), func(_, value *decoder) bool {
		visit(value.data)
		return true
	})
}

func (m *machine) loadTraffic() { m.recordError(m.traffic.Load(trafficRows{m})) }

// applyTraffic takes reportContent.Traffic.
func (m *machine) applyTraffic(part *reportPart, report *model.TrafficReport) {
	if report != nil {
		sizeLimit := min(max(trafficMemoryFactor*part.CountsLimit, minTrafficSize),
			max(maxTotalTrafficSize/m.settings.ShardCount, maxSmallTrafficSize))
		m.recordError(m.traffic.AddReport(trafficRows{m}, report, part.Range.From, sizeLimit))
	}
}

func (m *machine) compactTraffic() {
	m.recordError(m.traffic.CompactRows(trafficRows{m}, m.State.Progress.Reported))
}

// listTraffic returns counters that are at least as new as s.
func (s *Snapshot) listTraffic(from uint64) counters.Page {
	page, isCurrent := s.machine.traffic.ReadPage(from, s.State.TrafficRowEnd)
	if !isCurrent {
		s.recordError(errStaleSnapshot)
	}
	page.Shard, page.CountedTo, page.LossTime = s.machine.shard, s.State.Progress.Reported, s.State.LossTime
	return page
}

// VisitTraffic passes the pages of the traffic counters of shard to visit. It needs model.FormatVersion6.
func (c *Client) VisitTraffic(ctx context.Context, shard model.Shard, visit func(counters.Page) error) error {
	for from := uint64(0); ; {
		page, err := callShard(ctx, c, listTrafficMethod, shard, from)
		if err == nil {
			err = visit(page)
		}
		if err != nil || page.Next == 0 {
			return err
		}
		from = page.Next
	}
}
