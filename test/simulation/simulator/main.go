//go:build simulation

// Command simulator runs one seed of the deterministic simulation: a whole cluster under verified
// load and faults, in virtual time. It writes the history to standard output, and a violation to
// standard error. It links only against the runtime overlay that package simulation builds.
package main

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
	"syscall"
	"time"
	_ "unsafe" // for go:linkname
)

// collectionInterval is not a round number, so that no other goroutine is runnable during a collection. With large
// link groups, the verifier alone leaves 600 MB of garbage a second.
const collectionInterval = 3*time.Second + 7919*time.Nanosecond

// maxMemorySize ends a run that allocates without bound. No collection happens while virtual time stands
// still, and a context with about 900 children makes its map, whose keys all hash alike here, split for ever.
const maxMemorySize = 4 << 30

// setRuntimeSeed seeds scheduling, select, map iteration and package math/rand.
//
//go:linkname setRuntimeSeed
func setRuntimeSeed(seed uint64)

// enterProcess assigns the calling goroutine, and those that it starts, to a simulated process.
//
//go:linkname enterProcess
func enterProcess(id uint16)

// setProcessStopped stops or resumes the scheduling of a simulated process's goroutines.
//
//go:linkname setProcessStopped
func setProcessStopped(id uint16, isStopped bool)

// setPanicHandler makes a goroutine of a simulated process call handle when it panics without recovery.
// The panic ends the run if handle returns.
//
//go:linkname setPanicHandler
func setPanicHandler(handle func(processID uint16))

func main() {
	nodeCount := flag.Int("nodes", 0, "number of nodes; 0 draws a small cluster")
	faults := flag.String("faults", "mixed",
		"fault schedule: mixed, partial-partition, overload, slow-machine, busy-failover, archive, agents, "+
			"faulty-holders, personal-data or erasure")
	flag.Parse()
	injectFaults := map[string]func(*cluster){
		"mixed": (*cluster).injectFaults, "partial-partition": (*cluster).injectLongPartialPartition,
	}[*faults]
	runLoad := map[string]func(uint64, *slog.Logger){
		"overload": runOverload, "slow-machine": runSlowMachine, "busy-failover": runBusyFailover, "archive": runArchive,
		"agents": runAgents, "faulty-holders": runFaultyHolders, "personal-data": runPersonalData,
		"erasure": runErasureModel,
	}[*faults]
	seed, err := strconv.ParseUint(flag.Arg(0), 10, 64)
	if err != nil || injectFaults == nil && runLoad == nil ||
		os.Getenv("GOMAXPROCS") != "1" || os.Getenv("GOGC") != "off" {
		fmt.Fprintln(os.Stderr, "usage: GOMAXPROCS=1 GOGC=off simulator [-nodes N] [-faults SCHEDULE] SEED")
		os.Exit(2)
	}
	setRuntimeSeed(seed)
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key) // Raft draws its election timeouts from it.
	go func() {
		for range time.Tick(collectionInterval) {
			runtime.GC()
		}
	}()
	if *nodeCount > 0 {
		runScenario(newLargeScenario(*nodeCount), injectFaults, newHistoryLogger())
		return
	}
	// This fails only if a lower limit is already in force.
	_ = syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: maxMemorySize, Max: maxMemorySize})
	if runLoad != nil {
		runLoad(seed, newHistoryLogger())
		return
	}
	runScenario(drawScenario(), injectFaults, newHistoryLogger())
}

// failRun ends the run with a violation. The history ends with the stacks of all goroutines.
func failRun(format string, arguments ...any) {
	_ = pprof.Lookup("goroutine").WriteTo(os.Stdout, 1)
	fmt.Fprintf(os.Stderr, format+"\n", arguments...)
	os.Exit(1)
}

func newHistoryLogger() *slog.Logger {
	startTime := time.Now()
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Float64(slog.TimeKey, time.Since(startTime).Seconds())
			}
			return attribute
		},
	}))
}

// waitUntil polls check until it returns nil, and fails the run after timeout.
func waitUntil(timeout time.Duration, check func() error) {
	for startTime := time.Now(); ; time.Sleep(drawDuration(200*time.Millisecond, 400*time.Millisecond)) {
		err := check()
		if err == nil {
			return
		}
		if time.Since(startTime) > timeout {
			failRun("no progress within %s: %v", timeout, err)
		}
	}
}

func drawDuration(low, high time.Duration) time.Duration { return low + rand.N(high-low) }

func drawElement[Element any](elements ...Element) Element { return elements[rand.N(len(elements))] }
