package upstream

import (
	"context"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp"
)

// A call costs a node as much as about a hundred spans, so the small requests of several processes share one
// (journal/agent-cost.md).
const (
	// A group is sent once it has maxGroupSpanCount spans, maxGroupSize bytes or agentapi.MaxLimitedServices requests. A
	// request with more than a quarter of either size is sent alone.
	maxGroupSpanCount = 512
	maxGroupSize      = 512 << 10

	// A request waits for at most maxMergeDelay, and only while those of other processes follow each other within
	// maxMergeInterval on average.
	maxMergeDelay    = 30 * time.Millisecond
	maxMergeInterval = 100 * time.Millisecond
	// minMergeTimeout is the least time that a merged request must have left.
	minMergeTimeout = time.Second

	// After a limit has rejected spans, nothing is merged for limitPause. The node would count the retries as new spans.
	limitPause = time.Minute
	// processSlotCount is the size of a hash table. A collision only shortens a wait.
	processSlotCount = 64
)

// group is the requests of one call. Until it has left merger.open, its fields require merger.mutex.
type group struct {
	payloads        [][]byte
	members         []member
	spanCount, size int
	// sendTime is the earliest end of a member's wait, and deadline the latest of their deadlines.
	sendTime, deadline time.Time
	timer              *time.Timer

	// isCopied is closed once the group no longer refers to payloads, and isDone once merged has its result. merged is nil
	// if the members must be sent alone.
	isCopied, isDone chan struct{}
	merged           *delivery
}

// member is a request of a group.
type member struct {
	service   string
	spanCount int
}

// countSpans returns the spans of the members whose agentapi.HashService is in serviceHashes.
func (g *group) countSpans(serviceHashes []string) (count int) {
	for _, m := range g.members {
		if slices.Contains(serviceHashes, agentapi.HashService(m.service)) {
			count += m.spanCount
		}
	}
	return count
}

// merger forms the groups of a Pool.
type merger struct {
	mutex sync.Mutex
	open  *group
	// answeredAt has the time of each process's latest answer.
	answeredAt [processSlotCount]time.Time
	// interval is the moving average of the time between two requests of different processes. lastProcess has ended the
	// latest one, at lastChange.
	interval    time.Duration
	lastProcess uint64
	lastChange  time.Time
	pausedUntil time.Time
}

// isMergeable reports whether the outcome of a group determines that of r.
func (r *Request) isMergeable() bool {
	return r.Frame != nil && r.InvalidSpanCount == 0 && r.ServiceCount == 1 &&
		r.SpanCount <= maxGroupSpanCount/4 && len(r.Data) <= maxGroupSize/4
}

// getDelay returns the time for which a request of process may wait. That is no longer than the process has been idle,
// so one that is behind, or that exports synchronously, never waits. It requires mutex.
func (m *merger) getDelay(process uint64, now time.Time) time.Duration {
	if process != m.lastProcess {
		m.interval += (min(now.Sub(m.lastChange), 4*maxMergeInterval) - m.interval) / 8
		m.lastProcess, m.lastChange = process, now
	}
	if m.interval > maxMergeInterval || now.Sub(m.lastChange) > maxMergeInterval {
		return 0
	}
	return min(now.Sub(m.answeredAt[process%processSlotCount]), maxMergeDelay)
}

// joinGroup returns nil if request is to be sent alone.
func (m *merger) joinGroup(request *Request, process uint64, deadline time.Time) (joined *group, isLeader bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	delay, g := m.getDelay(process, now), m.open
	if now.Before(m.pausedUntil) || deadline.Sub(now) < minMergeTimeout || g == nil && delay == 0 {
		return nil, false
	}
	if g == nil {
		g = &group{sendTime: now.Add(delay), timer: time.NewTimer(delay)}
		g.isCopied, g.isDone = make(chan struct{}), make(chan struct{})
		m.open, isLeader = g, true
	}
	g.payloads = append(g.payloads, request.Data)
	g.members = append(g.members, member{request.Service, request.SpanCount})
	g.spanCount, g.size = g.spanCount+request.SpanCount, g.size+len(request.Data)
	if deadline.After(g.deadline) {
		g.deadline = deadline
	}
	if g.spanCount >= maxGroupSpanCount || g.size >= maxGroupSize || len(g.payloads) == agentapi.MaxLimitedServices {
		m.open, delay = nil, 0
	}
	if now.Add(delay).Before(g.sendTime) {
		g.sendTime = now.Add(delay)
		g.timer.Reset(delay)
	}
	return g, isLeader
}

func (m *merger) closeGroup(g *group) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.open == g {
		m.open = nil
	}
}

func (m *merger) recordAnswer(process uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.answeredAt[process%processSlotCount] = time.Now()
}

func (m *merger) recordLimit() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pausedUntil = time.Now().Add(limitPause)
}

// sendGroup waits for the other members, and starts a round that none of them can cancel.
func (p *Pool) sendGroup(ctx context.Context, g *group) {
	<-g.timer.C
	p.merger.closeGroup(g)
	merged := &delivery{pool: p}
	if len(g.payloads) > 1 {
		merged.Data = slices.Concat(g.payloads...)
		merged.Frame = p.config.EncodeFrame(merged.Data)
	}
	close(g.isCopied)
	if merged.Frame == nil {
		close(g.isDone)
		return
	}
	g.merged = merged
	p.mergedRequests.Add(float64(len(g.payloads)))
	go func() {
		ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), g.deadline)
		defer cancel()
		merged.result = merged.runRounds(ctx, 0)
		close(g.isDone)
	}()
}

// runMergedRound makes the first round of d as a member of a group. It reports whether d.result then is the one that d
// would have had alone. Otherwise d needs a round of its own at once.
func (d *delivery) runMergedRound(ctx context.Context, process uint64) bool {
	deadline, _ := ctx.Deadline()
	g, isLeader := d.pool.merger.joinGroup(&d.Request, process, deadline)
	if g == nil {
		return false
	} else if isLeader {
		d.pool.sendGroup(ctx, g)
	}
	<-g.isCopied
	select {
	case <-g.isDone:
	case <-ctx.Done():
		d.result, d.savedCount = Result{Outcome: Unconfirmed, Err: ctx.Err()}, maxRoundAttemptCount
		return true
	}
	if g.merged == nil {
		return false
	}
	d.result, d.savedCount, d.hasSpareCapacity = g.merged.result, g.merged.result.AttemptCount, g.merged.hasSpareCapacity
	switch limited := d.result.LimitedServices; {
	case d.result.Outcome == Limited, d.result.Outcome == Rejected:
		return false
	case d.result.Outcome != Acknowledged || d.result.RejectedSpans == 0:
		return true
	case slices.Contains(limited, agentapi.HashService(d.Service)):
		d.savedCount--
		return false
	case g.countSpans(limited) != d.result.RejectedSpans: // The other rejected spans may be those of d.
		return false
	}
	d.result.ScanResult = otlp.ScanResult{}
	return true
}
