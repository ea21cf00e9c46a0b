// The overlay adds this file to package runtime. It assumes one P and no sysmon thread, so it needs
// no synchronization.

package runtime

import _ "unsafe" // for go:linkname

// simulatedProcess is a set of goroutines that stop and resume together. A goroutine belongs to the
// process of the goroutine that created it or its timer.
type simulatedProcess struct {
	isStopped bool
	deferred  gQueue
}

var simulation struct {
	seed, random    uint64
	allocationCount uint64
	// timerProcess is the process of the timer that is firing.
	timerProcess uint16
	panicHandler func(process uint16)
	processes    [1 << 12]simulatedProcess
}

// nextSimulationRandom is SplitMix64.
//
//go:nosplit
func nextSimulationRandom() uint64 {
	simulation.random += 0x9e3779b97f4a7c15
	value := simulation.random
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// advanceSimulationTime derives the random state from the time. The random numbers that one instant
// consumes, for a garbage collection for example, therefore have no effect on later instants.
func advanceSimulationTime(pp *p, when int64) {
	if when > faketime {
		faketime, pp.schedtick, simulation.allocationCount = when, 1, 0
		simulation.random = simulation.seed ^ uint64(when)
		simulation.random = nextSimulationRandom()
	}
}

// shuffleRunQueue moves the goroutine at tail to a random index in [head, tail].
func shuffleRunQueue(pp *p, head, tail uint32) {
	size := uint32(len(pp.runq))
	last, other := tail%size, (head+randn(tail-head+1))%size
	pp.runq[last], pp.runq[other] = pp.runq[other], pp.runq[last]
}

// preemptLongInstant replaces time-based preemption, on which the retry loop of gRPC's client relies.
func preemptLongInstant() {
	simulation.allocationCount++
	if gp := getg(); simulation.allocationCount%(1<<20) == 0 && gp == gp.m.curg && canPreemptM(gp.m) {
		Gosched()
	}
}

func getSimulatedProcess() uint16 {
	if current := getg().m.curg; current != nil {
		return current.simulatedProcess
	}
	return simulation.timerProcess
}

// deferIfStopped reports whether gp must wait until its process resumes.
func deferIfStopped(gp *g) bool {
	process := &simulation.processes[gp.simulatedProcess]
	if !process.isStopped || isSystemGoroutine(gp, true) {
		return false
	}
	process.deferred.pushBack(gp)
	return true
}

func reportSimulatedPanic() {
	if process := getg().simulatedProcess; process != 0 {
		simulation.panicHandler(process)
	}
}

//go:linkname setRuntimeSeed main.setRuntimeSeed
func setRuntimeSeed(seed uint64) {
	simulation.random = seed
	simulation.seed = nextSimulationRandom()
}

//go:linkname setPanicHandler main.setPanicHandler
func setPanicHandler(handle func(process uint16)) { simulation.panicHandler = handle }

//go:linkname enterProcess main.enterProcess
func enterProcess(id uint16) { getg().simulatedProcess = id }

//go:linkname setProcessStopped main.setProcessStopped
func setProcessStopped(id uint16, isStopped bool) {
	process := &simulation.processes[id]
	process.isStopped = isStopped
	systemstack(func() {
		for !isStopped && !process.deferred.empty() {
			runqput(getg().m.p.ptr(), process.deferred.pop(), false)
		}
	})
}

//go:linkname getCurrentProcess main.getCurrentProcess
func getCurrentProcess() uint16 { return getSimulatedProcess() }
