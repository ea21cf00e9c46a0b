package agentapi

import (
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// replaySlowdown makes a replay add half of the outage's load. It stretches each trace by the same factor.
	replaySlowdown = 2
	// A replay starts up to maxReplayLead after the outage, when the nodes are ready and the agents have reconnected.
	maxReplayLead = 20 * time.Second
	// maxReplayedOutage bounds the time for which a step of the cluster's clock, which looks like an outage, delays a
	// replay.
	maxReplayedOutage = time.Hour
)

// Replay is the schedule by which all agents send what they have spooled in an outage. The parts of a trace then arrive
// together, whatever the backlogs of their hosts (journal/spool-replay.md). The zero value delays nothing.
type Replay struct {
	Outage model.TimeRange
	// Start is the time at which the requests from Outage.From are due. Each second of the outage then takes Slowdown.
	Start    model.Time
	Slowdown int
}

// getReplay returns the schedule for the latest time without a metadata leader. The spans of an outage of up to a
// window need none.
func getReplay(current *state.State) Replay {
	gaps := current.Expiry.Gaps
	if len(gaps) == 0 {
		return Replay{}
	}
	outage := gaps[len(gaps)-1]
	length := outage.To.Sub(outage.From)
	if length <= current.Settings.Window || length > maxReplayedOutage {
		return Replay{}
	}
	return Replay{Outage: outage, Start: outage.To.Add(min(length, maxReplayLead)), Slowdown: replaySlowdown}
}

// GetDueTime returns the time from which an agent may send a request that it has spooled at receivedAt.
func (r Replay) GetDueTime(receivedAt model.Time) model.Time {
	if receivedAt >= r.Outage.To {
		return receivedAt
	}
	return r.Start.Add(receivedAt.Sub(r.Outage.From) * time.Duration(r.Slowdown))
}
