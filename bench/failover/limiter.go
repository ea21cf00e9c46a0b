//go:build linux

package main

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/host"
)

const (
	limiterInterval = 2 * time.Millisecond
	// burstPeriod is the time for which a process can save its unused CPU time, like the period of a CFS quota.
	burstPeriod = 100 * time.Millisecond
)

// limitedProcess has a token bucket of CPU time.
type limitedProcess struct {
	pid              int
	limit            float64
	usedTime, credit time.Duration
	isStopped        bool
}

// limiter stops each node while it exceeds its share of a core. Unlike a cgroup, that needs no privileges.
type limiter struct {
	mutex     sync.Mutex
	processes []limitedProcess
	// maxInterval is the longest time between two checks since the last call of takeMaxInterval.
	maxInterval time.Duration
}

func newLimiter(cluster *localcluster.Cluster, limit float64) *limiter {
	l := &limiter{processes: make([]limitedProcess, len(cluster.Nodes))}
	for index, node := range cluster.Nodes {
		l.setLimit(index, node.PID, limit)
	}
	return l
}

func (l *limiter) setLimit(index, pid int, limit float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usedTime, _ := getCPUTime(pid)
	process := &l.processes[index]
	process.isStopped = process.isStopped && process.pid == pid
	process.pid, process.limit, process.usedTime, process.credit = pid, limit, usedTime, 0
}

func (l *limiter) getUsedTime(index int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usedTime, _ := getCPUTime(l.processes[index].pid)
	return usedTime
}

// takeMaxInterval shows a stall of the machine or of the generator, which also keeps the stopped nodes from running.
func (l *limiter) takeMaxInterval() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	interval := l.maxInterval
	l.maxInterval = 0
	return interval
}

// getCPUTime reads the clock that clock_getcpuclockid(3) names.
func getCPUTime(pid int) (time.Duration, error) {
	if pid == 0 {
		return 0, unix.ESRCH
	}
	var value unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|2), &value)
	return time.Duration(value.Nano()), err
}

// run resumes all processes when ctx ends.
func (l *limiter) run(ctx context.Context) {
	l.mutex.Lock()
	for index, process := range l.processes {
		l.processes[index].usedTime, _ = getCPUTime(process.pid)
	}
	l.mutex.Unlock()
	for previous, isRunning := time.Now(), true; isRunning; {
		isRunning = host.Sleep(ctx, limiterInterval) == nil
		now := time.Now()
		l.mutex.Lock()
		l.maxInterval = max(l.maxInterval, now.Sub(previous))
		for index := range l.processes {
			l.processes[index].applyLimit(now.Sub(previous), isRunning)
		}
		l.mutex.Unlock()
		previous = now
	}
}

func (p *limitedProcess) applyLimit(elapsed time.Duration, mayStop bool) {
	usedTime, err := getCPUTime(p.pid)
	if err != nil {
		p.pid = 0 // The process has ended, and another may get its ID.
		return
	}
	credit := p.credit + time.Duration(p.limit*float64(elapsed)) - (usedTime - p.usedTime)
	p.credit, p.usedTime = min(credit, time.Duration(p.limit*float64(burstPeriod))), usedTime
	if isStopped := mayStop && p.credit <= 0; isStopped != p.isStopped {
		p.isStopped = isStopped
		_ = unix.Kill(p.pid, map[bool]unix.Signal{true: unix.SIGSTOP, false: unix.SIGCONT}[isStopped])
	}
}
