package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// counterPollTimeout is how long GetCounters waits for a member before it uses its last heartbeat.
const counterPollTimeout = 400 * time.Millisecond

// counterRecord holds the totals of one node.
type counterRecord struct {
	_ struct{} `cbor:",toarray"`
	// Current belongs to the process with RunID, and Earlier to the processes before it.
	RunID   uint64
	Current state.Counters
	Earlier state.Counters
}

// counterTable holds a record for each node that has counted anything, including removed nodes.
type counterTable map[model.NodeID]counterRecord

// updateRecord merges the counters of a node's registered process, and reports whether any grew.
func (t counterTable) updateRecord(process model.Process, counters state.Counters) bool {
	record := t[process.Node]
	if record.RunID != process.RunID {
		record = counterRecord{RunID: process.RunID, Earlier: record.Earlier.Add(record.Current)}
	}
	if counters.SpansAccepted <= record.Current.SpansAccepted &&
		counters.RequestsRefused <= record.Current.RequestsRefused {
		return false
	}
	record.Current.SpansAccepted = max(record.Current.SpansAccepted, counters.SpansAccepted)
	record.Current.RequestsRefused = max(record.Current.RequestsRefused, counters.RequestsRefused)
	t[process.Node] = record
	return true
}

func (t counterTable) getTotal() state.Counters {
	var total state.Counters
	for _, record := range t {
		total = total.Add(record.Current).Add(record.Earlier)
	}
	return total
}

// recordCounters includes the counters of a registered process in the next proposal. The caller holds l.mutex.
func (l *leader) recordCounters(process model.Process, counters state.Counters) {
	if l.counters.updateRecord(process, counters) {
		l.changedCounters[process.Node] = l.counters[process.Node]
	}
}

// handleCounters commits the polled counters before it returns them, so that no later response has lower totals.
func (l *leader) handleCounters(ctx context.Context, request *countersRequest) (*countersResponse, error) {
	l.mutex.Lock()
	state := l.machine.getState()
	for _, polled := range request.Polled {
		if state.IsRegistered(polled.Process) {
			l.recordCounters(polled.Process, polled.Counters)
		}
	}
	isCommitted := l.counters.getTotal() == l.machine.copyCounters().getTotal()
	l.mutex.Unlock()
	if !isCommitted {
		if _, err := l.handleOperation(ctx, &control.Operation{CommitsCounters: true}); err != nil {
			return nil, err
		}
	}
	return &countersResponse{Records: l.machine.copyCounters(), IncludesPolled: true}, nil
}

// GetCounters returns the current cluster-wide ingest totals, which never decrease. They omit only what a failed
// process counted after its last heartbeat and after the last call.
func (s *Service) GetCounters(ctx context.Context) (state.Counters, error) {
	current, request := s.GetState(), &countersRequest{}
	liveMembers := slices.DeleteFunc(current.ListMembers(), func(member *state.Member) bool { return member.IsDown })
	for _, ping := range s.Clock.PingMembers(ctx, liveMembers, counterPollTimeout) {
		request.Polled = append(request.Polled, polledCounters{Process: ping.Process, Counters: ping.Counters})
	}
	response, err := callLeader(ctx, s, countersMethod, request)
	if err != nil {
		return state.Counters{}, err
	}
	return response.Records.getTotal(), nil
}
