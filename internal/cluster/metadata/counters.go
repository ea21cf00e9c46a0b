package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// counterPollTimeout is how long GetCounters waits for a member before it uses its last heartbeat.
const counterPollTimeout = 400 * time.Millisecond

// counterRecord holds the totals of one node.
type counterRecord struct {
	_ struct{} `cbor:",toarray"`
	// Current belongs to the process with Incarnation, and Earlier to the processes before it.
	Incarnation uint64
	Current     Counters
	Earlier     Counters
}

// counterTable holds a record for each node that has counted anything, including removed nodes.
type counterTable map[model.NodeID]counterRecord

func (c Counters) add(other Counters) Counters {
	return Counters{c.SpansAccepted + other.SpansAccepted, c.RequestsRefused + other.RequestsRefused}
}

// updateRecord merges the counters of a node's registered process, and reports whether any grew.
func (t counterTable) updateRecord(process model.Process, counters Counters) bool {
	record := t[process.Node]
	if record.Incarnation != process.Incarnation {
		record = counterRecord{Incarnation: process.Incarnation, Earlier: record.Earlier.add(record.Current)}
	}
	if counters.SpansAccepted <= record.Current.SpansAccepted &&
		counters.RequestsRefused <= record.Current.RequestsRefused {
		return false
	}
	record.Current = counters
	t[process.Node] = record
	return true
}

func (t counterTable) getTotal() Counters {
	var total Counters
	for _, record := range t {
		total = total.add(record.Current).add(record.Earlier)
	}
	return total
}

// GetCounters returns the current cluster-wide ingest totals. They omit only what a failed process
// counted after its last heartbeat.
func (s *Service) GetCounters(ctx context.Context) (Counters, error) {
	response, err := callLeader(ctx, s, countersMethod, &transport.Empty{})
	if err != nil {
		return Counters{}, err
	}
	state := s.GetState()
	liveMembers := slices.DeleteFunc(state.listMembers(), func(member *Member) bool { return member.IsDown })
	for _, ping := range s.pingMembers(ctx, liveMembers, counterPollTimeout) {
		if state.IsRegistered(ping.Process) {
			response.Records.updateRecord(ping.Process, ping.Counters)
		}
	}
	return response.Records.getTotal(), nil
}
