//go:build simulation

package simulation

import "regexp"

// maxReplayableNodeCount is the largest cluster whose run is fully determined by its seed.
const maxReplayableNodeCount = 100

// wholeMatch stands for the replaced text in a substitution's replacement.
const wholeMatch = "${0}"

// substitution replaces the only match of pattern in a source file, for one build. A relative path
// starts at the module's root.
type substitution struct {
	path        string
	pattern     *regexp.Regexp
	replacement string
}

func replaceText(path, original, replacement string) substitution {
	return substitution{path, regexp.MustCompile(regexp.QuoteMeta(original)), replacement}
}

func insertBefore(path, anchor, text string) substitution {
	return replaceText(path, anchor, text+"\n"+anchor)
}

// listRuntimeSubstitutions returns the changes that make the runtime in directory deterministic. They
// call the functions of testdata/runtime_simulation.go.
func listRuntimeSubstitutions(directory string) []substitution {
	proc, random, timers := directory+"/proc.go", directory+"/rand.go", directory+"/time.go"
	stackSize, pointerHash := "16 << 10", "return h"
	if *nodeCount > maxReplayableNodeCount {
		// Each pair of nodes has four goroutines, and a map holds fewer than 900 keys with one hash.
		stackSize, pointerHash = "2 << 10", ""
	}
	return []substitution{
		// Hash keys are constant. The seed determines map order, select and package math/rand.
		insertBefore(random, "globalRand.state.Init(*seed)", "clear(seed[:])"),
		replaceText(random, "func rand() uint64 {", "func rand() uint64 {\nif true { return nextSimulationRandom() }"),
		replaceText(directory+"/select.go", "j := cheaprandn(", "j := randn("),
		// A context cancels its children in map order, which must not depend on their addresses.
		replaceText(directory+"/alg.go", "func interhash(p unsafe.Pointer, h uintptr) uintptr {",
			"func interhash(p unsafe.Pointer, h uintptr) uintptr {\n"+
				"if tab := (*iface)(p).tab; tab != nil && tab.Type.IsDirectIface() {"+pointerHash+"}"),
		// Without a locked main goroutine there is never a second thread, whose start would race.
		replaceText(proc, "lockOSThread()\n\n\tif mp != &m0 {", "if mp != &m0 {"),
		replaceText(proc, "needUnlock = false\n\tunlockOSThread()", "needUnlock = false"),
		// A goroutine runs until it blocks, and the seed selects the next one.
		replaceText(proc, `const haveSysmon = GOARCH != "wasm"`, "const haveSysmon = false"),
		insertBefore(proc, "atomic.StoreRel(&pp.runqtail, t+1)", "shuffleRunQueue(pp, h, t)"),
		replaceText(directory+"/malloc.go", "func newobject(typ *_type) unsafe.Pointer {",
			"func newobject(typ *_type) unsafe.Pointer { preemptLongInstant()"),
		// When no goroutine is runnable, time jumps to the next timer without a thread switch.
		insertBefore(proc, "gp, otherReady := beforeIdle(now, pollUntil)",
			"if pollUntil != 0 { advanceSimulationTime(pp, pollUntil); goto top }"),
		// Goroutines and timers belong to simulated processes, which can be stopped.
		insertBefore(directory+"/runtime2.go", "gcAssistBytes int64", "simulatedProcess uint16"),
		insertBefore(timers, "isFake bool ", "simulatedProcess uint16"),
		insertBefore(timers, "t.timer.init(nil, nil)", "t.simulatedProcess = getSimulatedProcess()"),
		insertBefore(timers, "\tf(arg, seq, delay)\n", "simulation.timerProcess = t.simulatedProcess"),
		insertBefore(proc, "newg.gopc = callerpc", "newg.simulatedProcess = getSimulatedProcess()"),
		insertBefore(proc,
			"if sched.disable.user && !schedEnabled(gp) {\n\t\t// Scheduling of this goroutine is disabled. Put",
			"if deferIfStopped(gp) { goto top }"),
		insertBefore(directory+"/panic.go", "preprintpanics(&p)", "reportSimulatedPanic()"),
		replaceText(directory+"/panic.go", "func internal_sync_fatal(s string) {",
			"func internal_sync_fatal(s string) { reportSimulatedPanic()"),
		// Growing small stacks would take 15% of the CPU time.
		replaceText(directory+"/stack.go", "startingStackSize uint32 = fixedStack", "startingStackSize uint32 = "+stackSize),
		replaceText(directory+"/stack.go", "startingStackSize = uint32(round2(int32(avg)))", ""),
		// Huge pages avoid most page faults and TLB misses.
		insertBefore(directory+"/mem_linux.go", "// Disable huge pages if the GODEBUG", "sysHugePageOS(v, n)"),
		// Output has no playback headers.
		replaceText(directory+"/time_fake.go", "if !(fd == 1 || fd == 2) {", "if true {"),
	}
}

// listWorkHooks makes the nodes report their work to the processor model of the simulator.
func listWorkHooks() []substitution {
	reportWork := func(file, function, arguments string) substitution {
		return substitution{
			"internal/" + file, regexp.MustCompile(`(?m)^func \(\w+ \*\w+\) ` + function + `\([^{]*\{$`),
			wholeMatch + "model.ReportWork(" + arguments + ")",
		}
	}
	return []substitution{
		insertBefore("internal/platform/model/time.go", "// Time is cluster time", "var ReportWork func(string, int)"),
		reportWork("ingest/usage/offered.go", "RecordRequest", `"scan", batch.SpanCount`),
		reportWork("cluster/refusals/recorder.go", "RecordRefusal", `"refuse", 1`),
		reportWork("assembly/workspace.go", "addDecision", `"assemble", len(w.spans)`),
		reportWork("ingest/usage/stored.go", "RecordStoredTrace", `"store", 1`),
	}
}
