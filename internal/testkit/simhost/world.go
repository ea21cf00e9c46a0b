// Package simhost implements host.Host in memory, with fault injection.
//
// A World connects Machines. Machine.Start boots a process and returns its host; an address is
// "machine:port". The package starts no long-lived goroutine and blocks only on timers and
// condition variables, so it works in real time, inside testing/synctest and in the simulation.
//
// Inside synctest, time does not advance while a goroutine waits for a sync.Mutex. Disk latency,
// disk hangs and pauses therefore deadlock there if the caller holds a contended mutex across I/O,
// as Pebble does. The simulation has no such restriction.
package simhost

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Latency is a range from which delays are drawn uniformly.
type Latency struct{ Min, Max time.Duration }

// World is a set of machines and the network between them. Its methods, and those of its machines,
// are safe for concurrent use.
type World struct {
	// mutex guards the world with all of its machines, processes and connections.
	mutex sync.Mutex
	// changed is signalled when a fault starts or ends.
	changed  signal
	random   *rand.Rand
	latency  Latency
	machines map[string]*Machine
	blocked  map[route]bool
	conns    []*conn
}

// route is one direction between two machines.
type route struct{ source, destination *Machine }

// NewWorld returns an empty world with a one-way network latency of 0.1 to 1 ms.
func NewWorld(seed uint64) *World {
	world := &World{
		random:   rand.New(rand.NewPCG(seed, 0)),
		latency:  Latency{Min: 100 * time.Microsecond, Max: time.Millisecond},
		machines: map[string]*Machine{},
		blocked:  map[route]bool{},
	}
	world.changed.L = &world.mutex
	return world
}

// SetNetworkLatency sets the one-way delay of each write. A connection keeps its order, so a wide
// range reorders messages across connections only.
func (w *World) SetNetworkLatency(latency Latency) { w.applyChange(func() { w.latency = latency }) }

// Partition blocks the traffic between first and second in both directions.
func (w *World) Partition(first, second *Machine) {
	w.PartitionOneWay(first, second)
	w.PartitionOneWay(second, first)
}

// PartitionOneWay stalls the data that source sends to destination until Heal. Established
// connections still deliver in the other direction, but dials stall in both.
func (w *World) PartitionOneWay(source, destination *Machine) {
	w.applyChange(func() { w.blocked[route{source, destination}] = source != destination })
}

// Isolate partitions machine from every other machine that exists.
func (w *World) Isolate(machine *Machine) {
	w.applyChange(func() {
		for _, other := range w.machines {
			w.blocked[route{machine, other}] = machine != other
			w.blocked[route{other, machine}] = machine != other
		}
	})
}

// HealOneWay reverts PartitionOneWay.
func (w *World) HealOneWay(source, destination *Machine) {
	w.applyChange(func() { delete(w.blocked, route{source, destination}) })
}

// Heal ends every partition and delivers the stalled data.
func (w *World) Heal() { w.applyChange(func() { clear(w.blocked) }) }

// applyChange calls change under the mutex, and makes every blocked operation recheck its condition.
func (w *World) applyChange(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
	w.changed.Broadcast()
	for _, c := range w.conns {
		c.changed.Broadcast()
	}
	w.conns = slices.DeleteFunc(w.conns, func(c *conn) bool { return c.isClosed && c.peer.isClosed })
}

func (w *World) drawDelay(latency Latency) time.Duration {
	return latency.Min + time.Duration(w.random.Int64N(int64(max(latency.Max-latency.Min, 0))+1))
}

// signal is a condition variable with timeouts.
type signal struct{ sync.Cond }

// waitUntil is Wait, but returns at the earliest nonzero deadline at the latest.
func (s *signal) waitUntil(deadlines ...time.Time) {
	if deadlines = slices.DeleteFunc(deadlines, time.Time.IsZero); len(deadlines) > 0 {
		timer := time.AfterFunc(time.Until(slices.MinFunc(deadlines, time.Time.Compare)), s.lockAndBroadcast)
		defer timer.Stop()
	}
	s.Wait()
}

func (s *signal) lockAndBroadcast() {
	s.L.Lock()
	defer s.L.Unlock()
	s.Broadcast()
}
