//go:build simulation

package main

import (
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"flowdedup/internal/testkit/simhost"
)

const maxFaultDuration = 45 * time.Second

// fault is one kind of failure or administrative operation.
type fault struct {
	name string
	// inject returns when the fault has ended.
	inject func(*server)
	// losesData restricts the fault to cluster.unreliable.
	losesData bool
	// isClusterWide excludes the fault from scenarios that fail one machine at a time.
	isClusterWide bool
}

func listFaults() []fault {
	return []fault{
		{name: "kill", inject: func(s *server) { s.restartNode(s.killNode) }},
		{name: "power loss", inject: func(s *server) { s.restartNode(s.cutPower) }},
		{name: "graceful restart", inject: func(s *server) { s.restartNode(s.stopNode) }},
		{name: "crash loop", inject: injectCrashLoop},
		{name: "pause", inject: injectPause},
		{name: "partition", inject: injectPartition},
		{name: "connection reset", inject: func(s *server) { s.ResetConnections() }},
		{name: "clock jump", inject: injectClockJump},
		{name: "disk error", inject: injectDiskError},
		{name: "full disk", inject: injectFullDisk},
		{name: "hung disk", inject: injectHungDisk},
		{name: "slow disk", inject: injectSlowDisk},
		{name: "join", inject: joinServer},
		{name: "drain", inject: drainServer},
		{name: "identity change", inject: changeIdentity},
		{name: "declare-lost", inject: destroyServer, losesData: true},
		{name: "empty disk", inject: func(s *server) { s.restartNode(s.destroyDisk) }, losesData: true},
		{name: "rollback", inject: injectRollback, losesData: true},
		{name: "bit flips", inject: injectBitFlips, losesData: true},
		{name: "lost single copy", inject: injectSingleCopyLoss, losesData: true, isClusterWide: true},
		{name: "power loss of all", inject: injectTotalPowerLoss, isClusterWide: true},
		{name: "reordering", inject: injectReordering, isClusterWide: true},
	}
}

// injectFaults starts faults for loadDuration, and returns when all have ended. A run uses a random
// subset of the kinds, so that each combination is frequent in some runs.
func (c *cluster) injectFaults() {
	isSequential := c.ConcurrentFaultCount == 1
	faults := slices.DeleteFunc(listFaults(), func(f fault) bool { return f.isClusterWide && isSequential })
	rand.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:drawElement(2, 4, 8, len(faults))]
	<-c.requestStarts
	endTime := time.Now().Add(loadDuration)
	var injectors sync.WaitGroup
	for range c.ConcurrentFaultCount {
		injectors.Go(func() {
			for time.Sleep(rand.N(4 * time.Second)); time.Now().Before(endTime); time.Sleep(rand.N(6 * time.Second)) {
				c.injectFault(drawElement(faults...))
				if isSequential {
					// A healthy cluster has restored all copies, so it survives the loss of another disk.
					waitUntil(progressTimeout, c.checkHealth)
					c.unreliable = drawElement(c.listMembers()...)
				}
			}
		})
	}
	injectors.Wait()
	c.logger.Info("all faults have ended")
}

func (c *cluster) injectFault(selected fault) {
	if !c.AvoidsFaults {
		c.waitForRequestInFlight()
	}
	target := drawElement(c.listMembers()...)
	if selected.losesData {
		target = c.unreliable
	}
	// Flipped bits are found only when they are read, so a damaged disk never counts as restored.
	isOtherDamaged := slices.ContainsFunc(c.servers, func(s *server) bool { return s.isDamaged && s != target })
	if target.hasFault || target.isRetired || selected.losesData && isOtherDamaged {
		return
	}
	c.runFault(selected.name, target, selected.inject)
}

func (c *cluster) runFault(name string, target *server, inject func(*server)) {
	c.logger.Info("FAULT starts", "kind", name, "target", target.id)
	target.hasFault = true
	inject(target)
	target.hasFault, target.lastFaultEnd = false, time.Now()
	c.logger.Info("FAULT ends", "kind", name, "target", target.id)
}

// sleepDuringFault draws durations below, near and above the system's timeouts.
func sleepDuringFault() {
	time.Sleep(rand.N(drawElement(
		300*time.Millisecond, 2*time.Second, 2*time.Second, 6*time.Second, 6*time.Second, 15*time.Second, maxFaultDuration)))
}

func (s *server) restartNode(stop func()) {
	stop()
	sleepDuringFault()
	s.startNode()
}

// injectCrashLoop interrupts start-up and recovery. A power loss after a kill also drops the unsynced
// data that the process in between could read.
func injectCrashLoop(s *server) {
	for range 2 + rand.N(3) {
		drawElement(s.killNode, s.cutPower)()
		s.startNode()
		time.Sleep(rand.N(drawElement(100*time.Millisecond, time.Second, 3*time.Second)))
	}
}

func injectTotalPowerLoss(target *server) {
	members := target.cluster.listMembers()
	for _, s := range members {
		s.cutPower()
	}
	for _, index := range rand.Perm(len(members)) {
		time.Sleep(rand.N(time.Second))
		members[index].startNode()
	}
}

func injectPause(s *server) { s.pauseProcess(sleepDuringFault) }

// pauseProcess stops the running process, if any, until wait returns.
func (s *server) pauseProcess(wait func()) {
	if paused := s.process; paused != nil {
		setProcessStopped(paused.id, true)
		paused.isPaused = true
		wait()
		paused.isPaused = false
		setProcessStopped(paused.id, s.process != paused)
	}
}

func injectPartition(s *server) { s.runDuringPartition(drawElement(1, 0.5), sleepDuringFault) }

// runDuringPartition blocks one or both directions between s and one other server and, with probability, each further
// one, until run returns. Clients still reach s.
func (s *server) runDuringPartition(probability float64, run func()) {
	world := s.cluster.world
	directions := drawElement([2]bool{true, true}, [2]bool{true, false}, [2]bool{false, true})
	others := slices.DeleteFunc(slices.Clone(s.cluster.servers), func(other *server) bool { return other == s })
	first := drawElement(others...)
	for _, other := range s.cluster.servers {
		if other != first && rand.Float64() >= probability {
			continue
		}
		for index, route := range [][2]*simhost.Machine{{s.Machine, other.Machine}, {other.Machine, s.Machine}} {
			if directions[index] && other != s {
				s.cluster.logger.Info("FAULT blocks a route", "source", route[0], "destination", route[1])
				world.PartitionOneWay(route[0], route[1])
				defer world.HealOneWay(route[0], route[1])
			}
		}
	}
	run()
}

func injectReordering(s *server) {
	s.cluster.world.SetNetworkLatency(simhost.Latency{Max: drawDuration(30*time.Millisecond, 300*time.Millisecond)})
	sleepDuringFault()
	s.cluster.world.SetNetworkLatency(s.cluster.NetworkLatency)
}

func injectClockJump(s *server) {
	limit := drawElement(time.Second, time.Minute, time.Hour)
	s.SetClockOffset(drawDuration(-limit, limit))
	sleepDuringFault()
	s.SetClockOffset(0)
}

// sleepDuringDiskFault permits the processes that run during the fault to exit with an error.
func (s *server) sleepDuringDiskFault() {
	s.hasDiskFault = true
	if s.process != nil {
		s.process.mayFail = true
	}
	sleepDuringFault()
	s.hasDiskFault = false
}

func injectDiskError(s *server) {
	s.SetDiskError(syscall.EIO)
	s.sleepDuringDiskFault()
	s.SetDiskError(nil)
}

func injectFullDisk(s *server) {
	capacity := 1 + rand.Int64N(64<<10)
	for _, file := range s.ListFiles() {
		capacity += file.Size
	}
	s.SetDiskCapacity(capacity)
	s.sleepDuringDiskFault()
	s.SetDiskCapacity(0)
}

func injectHungDisk(s *server) {
	s.SetDiskHung(true)
	sleepDuringFault()
	s.SetDiskHung(false)
}

func injectSlowDisk(s *server) {
	s.SetSyncLatency(simhost.Latency{Max: drawElement(200*time.Millisecond, 2*time.Second)})
	sleepDuringFault()
	s.SetSyncLatency(s.cluster.SyncLatency)
}

func injectRollback(s *server) {
	snapshot := s.TakeSnapshot()
	time.Sleep(rand.N(10 * time.Second))
	s.restartNode(func() {
		s.cluster.logger.Info("FAULT restores the snapshot", "target", s.id)
		s.cutPower()
		s.RestoreSnapshot(snapshot)
		s.recordDataLoss()
	})
}

// injectSingleCopyLoss makes s seal streams with blocks that their writer never synced, and empties the
// disk of s before the writer returns.
func injectSingleCopyLoss(s *server) {
	writer := drawElement(s.cluster.listMembers()...)
	if writer.hasFault {
		return
	}
	writer.hasFault = true
	defer func() { writer.hasFault = false }()
	writer.SetDiskHung(true)
	time.Sleep(rand.N(time.Second))
	writer.cutPower()
	writer.SetDiskHung(false)
	time.Sleep(drawDuration(3*time.Second, 5*time.Second))
	s.destroyDisk()
	s.startNode()
	writer.startNode()
}

func injectBitFlips(s *server) {
	s.isDamaged = true
	s.recordDataLoss()
	probability := drawElement(0.05, 0.5)
	for _, file := range s.ListFiles() {
		if file.Size > 0 && rand.Float64() < probability {
			offset := rand.N(file.Size)
			s.cluster.logger.Info("FAULT flips a bit", "path", file.Path, "offset", offset)
			if err := s.FlipBit(file.Path, offset); err != nil {
				failRun("flip a bit of %s: %v", file.Path, err)
			}
			// The files beside the subdirectories hold no spans, and are never deleted. Damaged parity stops no node.
			if path.Dir(file.Path) != dataDirectory && !slices.Contains([]string{".parity", ".mirror"}, path.Ext(file.Path)) {
				s.damagedPaths, s.lastDamageTime = append(s.damagedPaths, file.Path), time.Now()
			}
		}
	}
}

func (s *server) hasDamagedFile() bool {
	return s.isDamaged && slices.ContainsFunc(s.ListFiles(), func(file simhost.File) bool {
		return slices.Contains(s.damagedPaths, file.Path)
	})
}
