//go:build simulation

package main

import (
	"time"
	_ "unsafe" // for go:linkname

	"flowdedup/internal/platform/priority"
)

// quantum is the time for which a goroutine keeps a processor.
const quantum = 2 * time.Millisecond

// reportWork is called by the hooks that package simulation adds to the nodes.
//
//go:linkname reportWork flowdedup/internal/platform/model.ReportWork
var reportWork func(kind string, count int)

// getCurrentProcess returns the argument of enterProcess.
//
//go:linkname getCurrentProcess
func getCurrentProcess() uint16

// processor is the one core of a process, which its goroutines take in turns. It implements priority.Scheduler.
type processor struct {
	// core is a lock, and userCount counts the goroutines that hold it or wait for it.
	core      chan struct{}
	userCount int
	// unpaid has, for each kind of work, the time that does not fill a quantum yet.
	unpaid map[string]time.Duration
	// slowdown multiplies the cost of all work.
	slowdown int
}

func (c *cluster) startProcessor(processID uint16) *priority.Gate {
	started := &processor{core: make(chan struct{}, 1), unpaid: map[string]time.Duration{}, slowdown: 1}
	c.processors[processID] = started
	return priority.NewGateWithSchedulers(1, started, started)
}

// runWork blocks the calling goroutine until its process has had the time for count units of work.
func (c *cluster) runWork(kind string, count int) {
	cost := c.WorkCosts[kind] * time.Duration(count)
	if cost == 0 {
		return
	}
	p := c.processors[getCurrentProcess()]
	cost = cost*time.Duration(p.slowdown) + p.unpaid[kind]
	p.unpaid[kind] = cost % quantum
	for range cost / quantum {
		p.userCount++
		p.core <- struct{}{}
		time.Sleep(quantum)
		<-p.core
		p.userCount--
	}
}

func (p *processor) GetLoad() priority.SchedulerLoad {
	return priority.SchedulerLoad{HasIdleProcessor: p.userCount == 0, HasBacklog: p.userCount > 0}
}

func (p *processor) WaitForNetworkPoll() { time.Sleep(quantum) }
