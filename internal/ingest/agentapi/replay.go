package agentapi

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// A replay takes replaySlowdown times the outage, and so adds half of the outage's load.
	replaySlowdown = 2
	// ReplayPassCount is the number of passes over the outage, each for an equal share of the trace IDs. It exceeds
	// replaySlowdown, so a trace takes less time than it took in the outage.
	ReplayPassCount = 3
	// A replay starts up to maxReplayLead after the outage, when the nodes are ready and the agents have reconnected.
	maxReplayLead = 20 * time.Second
	// maxReplayedOutage bounds the time for which a step of the cluster's clock, which looks like an outage, delays a
	// replay.
	maxReplayedOutage = time.Hour
	// A request may be a window over lagDivisor behind its due time. A pass leaves a third of each trace's window unused.
	lagDivisor = 4
)

// The values of ReplayHeader.
const (
	// ReplayInStep means that the request's traces arrive whole.
	ReplayInStep = "in-step"
	// ReplayTorn means that the request is from an end of the outage, or behind its due time.
	ReplayTorn = "torn"
	// ReplayBacklog means that the request has no schedule, and is over a window old.
	ReplayBacklog = "backlog"
)

// PostponementMessage is the message of the refusal of a request with ReplayHeader that would have had to wait.
const PostponementMessage = "the node has no spare capacity for the replay of a spool"

// Replay is the schedule by which all agents send what they have spooled in an outage. The parts of a trace then arrive
// together, whatever the backlogs of their hosts (journal/spool-replay.md). The zero value delays nothing.
type Replay struct {
	Outage model.TimeRange
	// Start is the time of the first pass. All passes together take Slowdown times the outage.
	Start    model.Time
	Slowdown int
}

// findOutage returns the latest time without a metadata leader that exceeds a window, or an empty range.
func findOutage(current *state.State) model.TimeRange {
	for _, gap := range slices.Backward(current.Expiry.Gaps) {
		if gap.To.Sub(gap.From) > current.Settings.Window {
			return gap
		}
	}
	return model.TimeRange{}
}

// getReplay returns the schedule for findOutage. After a restore, that range begins with the backup, although the
// former incarnation has accepted spans until formerTime. The spans of an outage of up to a window need no schedule.
func getReplay(current *state.State, formerTime model.Time) Replay {
	outage := findOutage(current)
	if outage.Contains(formerTime) {
		outage.From = formerTime
	}
	length := outage.To.Sub(outage.From)
	if length <= current.Settings.Window || length > maxReplayedOutage {
		return Replay{}
	}
	return Replay{Outage: outage, Start: outage.To.Add(min(length, maxReplayLead)), Slowdown: replaySlowdown}
}

// GetReplayPass returns the pass in which the spans of a trace are due.
func GetReplayPass(traceID []byte) int { return int(xxh3.Hash(traceID) % ReplayPassCount) }

func (r Replay) getDuration() time.Duration {
	return r.Outage.To.Sub(r.Outage.From) * time.Duration(r.Slowdown)
}

// isActive is true until twice the replay's duration has passed, which leaves time for the agents that are behind.
func (r Replay) isActive(now model.Time) bool { return now < r.Start.Add(2*r.getDuration()) }

// ReplayStep tells an agent when and how to send one pass of a spooled request.
type ReplayStep struct {
	// Header is the value of ReplayHeader, or empty for a request that can still join its traces' windows.
	Header string
	// Delay is the time until the pass is due, or zero.
	Delay time.Duration
}

// IsScheduled is false if all passes of the request are due.
func (s ReplayStep) IsScheduled() bool { return s.Header == ReplayInStep || s.Header == ReplayTorn }

// GetStep returns the step at now for a request that an agent has received at receivedAt.
func (r Replay) GetStep(receivedAt model.Time, pass int, now model.Time, window time.Duration) ReplayStep {
	if !r.Outage.Contains(receivedAt) || !r.isActive(now) {
		if now.Sub(receivedAt) > window {
			return ReplayStep{Header: ReplayBacklog}
		}
		return ReplayStep{}
	}
	offset := receivedAt.Sub(r.Outage.From)
	dueOffset := (r.getDuration()*time.Duration(pass) + offset*time.Duration(r.Slowdown)) / ReplayPassCount
	delay := r.Start.Add(dueOffset).Sub(now)
	// The nodes accept spans until their leases end, about maxReplayLead after the outage's start.
	if offset < maxReplayLead+window || r.Outage.To.Sub(receivedAt) < window || -delay > window/lagDivisor {
		return ReplayStep{ReplayTorn, max(delay, 0)}
	}
	return ReplayStep{ReplayInStep, max(delay, 0)}
}
