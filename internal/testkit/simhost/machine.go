package simhost

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

const (
	// After a machine reboots, a peer learns that a connection is gone from its next retransmission
	// or, if it has sent nothing, from its next keep-alive probe.
	retransmissionDelay = 200 * time.Millisecond
	keepAliveDelay      = 15 * time.Second
)

// Machine has a name, a wall clock and a disk, and runs at most one process at a time.
type Machine struct {
	world *World
	name  string
	// process is nil while no process runs.
	process      *process
	isPoweredOff bool
	isPaused     bool
	clockOffset  time.Duration
	lastPort     int
	link         Link
	// monotonicOffset is a time.Duration.
	monotonicOffset atomic.Int64

	files        *vfs.MemFS
	syncLatency  Latency
	readLatency  time.Duration
	diskError    error
	badSectors   []badSector
	isDiskHung   bool
	diskCapacity int64
}

// process is one run of a program. It implements host.Clock and host.Network.
type process struct {
	machine   *Machine
	startTime time.Time
	listeners map[string]*listener
	isKilled  bool
}

// GetMachine returns the machine called name, which it creates with an empty disk on first use.
func (w *World) GetMachine(name string) *Machine {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.machines[name] == nil {
		w.machines[name] = &Machine{world: w, name: name, files: vfs.NewCrashableMem(), lastPort: firstEphemeralPort}
	}
	return w.machines[name]
}

func (m *Machine) String() string { return m.name }

// Start powers the machine on and returns the host of a new process. It panics if one is running.
func (m *Machine) Start() host.Host {
	started := &process{machine: m, startTime: time.Now(), listeners: map[string]*listener{}}
	var disk vfs.FS
	m.world.applyChange(func() {
		if m.process != nil {
			panic("machine " + m.name + " already runs a process: call Crash or Kill before Start")
		}
		m.process, m.isPoweredOff, disk = started, false, newDisk(started, m.files)
		for _, c := range m.listConns() {
			delay := keepAliveDelay
			if c.inboundBytes > 0 {
				delay = retransmissionDelay
			}
			c.peer.enqueue(segment{err: syscall.ECONNRESET, due: time.Now().Add(delay)})
		}
	})
	return host.Host{Clock: started, Network: started, Disk: disk}
}

// Crash cuts the power. The disk keeps the synced data and a random part of the rest, and peers
// receive nothing until the next Start. The old process loses its network and continues on a
// discarded copy of the disk, so the caller can cancel its context and wait for it.
func (m *Machine) Crash() {
	m.world.applyChange(func() {
		percentages := [...]int{0, 0, 50, 90}
		m.files = m.cloneFiles(m.files, percentages[m.world.random.IntN(len(percentages))])
		m.isPoweredOff = true
		m.detachProcess()
	})
}

// Kill ends the process like SIGKILL: connections are reset, and unsynced data stays readable but
// unsynced. Disk operations of the old process block for ever, so a caller that must wait for its
// goroutines stops them before Kill, or uses Crash.
func (m *Machine) Kill() {
	m.ResetConnections()
	m.world.applyChange(func() {
		if m.process != nil {
			m.process.isKilled = true
		}
		m.detachProcess()
	})
}

// ResetConnections breaks the machine's established connections and discards their undelivered data.
func (m *Machine) ResetConnections() {
	m.world.applyChange(func() {
		for _, c := range m.listConns() {
			c.reset()
			c.peer.reset()
		}
	})
}

// SetPaused blocks or resumes every network and disk operation of the process, like SIGSTOP and
// SIGCONT. Its timers still fire. Peers can connect and fill the receive buffers.
func (m *Machine) SetPaused(isPaused bool) { m.world.applyChange(func() { m.isPaused = isPaused }) }

// SetClockOffset makes the wall clock jump to the true time plus offset.
func (m *Machine) SetClockOffset(offset time.Duration) {
	m.world.applyChange(func() { m.clockOffset = offset })
}

// AdvanceMonotonicClock makes the monotonic clock jump forward. Timers are not affected.
func (m *Machine) AdvanceMonotonicClock(jump time.Duration) { m.monotonicOffset.Add(int64(jump)) }

func (m *Machine) detachProcess() {
	if m.process != nil {
		for _, l := range m.process.listeners {
			l.changed.Broadcast()
		}
	}
	m.process, m.isPaused = nil, false
	for _, c := range m.listConns() {
		c.isClosed = true
	}
}

func (m *Machine) listConns() []*conn {
	var conns []*conn
	for _, c := range m.world.conns {
		if c.machine == m {
			conns = append(conns, c)
		}
	}
	return conns
}

func (p *process) isRunning() bool { return p.machine.process == p }

func (p *process) GetWallTime() time.Time {
	p.machine.world.mutex.Lock()
	defer p.machine.world.mutex.Unlock()
	return time.Now().Add(p.machine.clockOffset).Round(0)
}

func (p *process) GetMonotonicTime() time.Duration {
	return time.Since(p.startTime) + time.Duration(p.machine.monotonicOffset.Load())
}
