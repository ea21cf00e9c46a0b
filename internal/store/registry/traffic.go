package registry

import (
	"context"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/transport"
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
	maxTotalTrafficSize = 192 << 20
)

var (
	listTrafficMethod  = newReadMethod[uint64, counters.Page]("registry.ListTraffic")
	queryTrafficMethod = method[*model.TrafficQuery, *model.TrafficNumbers]{
		Name: "registry.QueryTraffic", Lane: transport.BulkLane,
	}
)

// trafficRows implements counters.Rows.
type trafficRows struct{ *rowMachine }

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

func (m *reportMachine) loadTraffic() { m.recordError(m.traffic.Load(trafficRows{&m.rowMachine})) }

// applyTraffic takes reportContent.Traffic, and returns nil if that is.
func (m *reportMachine) applyTraffic(part *reportPart, report *model.TrafficReport) *model.TrafficNumbers {
	if report == nil {
		return nil
	}
	sizeLimit := min(max(trafficMemoryFactor*part.CountsLimit, minTrafficSize),
		max(maxTotalTrafficSize/m.settings.ShardCount, maxSmallTrafficSize))
	numbers, err := m.traffic.AddReport(trafficRows{&m.rowMachine}, report, part.Range.From, sizeLimit)
	m.recordError(err)
	m.State.UnnamedFrom = m.traffic.GetUnnamedFrom()
	return numbers
}

func (m *reportMachine) nameTraffic(names counters.Names) commandResult {
	m.recordError(m.traffic.AddNames(trafficRows{&m.rowMachine}, &names))
	m.State.UnnamedFrom = m.traffic.GetUnnamedFrom()
	return commandResult{}
}

// compactTraffic takes the Progress.Reported before the command.
func (m *reportMachine) compactTraffic(previous model.Time) {
	m.recordError(m.traffic.CompactRows(trafficRows{&m.rowMachine}, previous, m.State.Progress.Reported))
}

// ListUnnamedTraffic returns the traffic counters that wait for NameTraffic. It follows WaitUntil.
func (s *Shard) ListUnnamedTraffic() *counters.UnnamedList { return s.machine.traffic.ListUnnamed() }

// NameTraffic commits the names of list, whose examples have been read. It has no effect if list is outdated.
func (s *Shard) NameTraffic(ctx context.Context, list *counters.UnnamedList) error {
	for _, names := range list.BuildNames() {
		_, err := s.proposeOwnCommand(ctx, consensus.AttachedRows{}, encodeCommand(nameTrafficCommand, names))
		if err != nil {
			return err
		}
	}
	return nil
}

// queryTraffic needs no read barrier on a leader, because a report is checked against its numbering.
func (s *Shard) queryTraffic(ctx context.Context, query *model.TrafficQuery) (*model.TrafficNumbers, error) {
	if !s.group.GetStatus().IsLeader {
		if err := s.group.WaitForReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	current, _ := s.machine.watchState()
	return s.machine.traffic.AnswerQuery(query, current.Progress.Reported), nil
}

// QueryTraffic returns the reply of shard to query. It needs model.FormatVersion6.
func (c *Client) QueryTraffic(
	ctx context.Context, shard model.Shard, query *model.TrafficQuery,
) (*model.TrafficNumbers, error) {
	return callShard(ctx, c, queryTrafficMethod, shard, query)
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
