//go:build simulation

package simulation

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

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

// simulator is a build of the simulator with its arguments.
type simulator struct {
	// binaries holds the paths for even seeds, with small limits, and for odd seeds.
	binaries  [2]string
	nodeCount int
	faults    string
}

func buildSimulator(t *testing.T, bugs ...substitution) simulator {
	t.Helper()
	if *faults == "overload" {
		return buildOverloadSimulator(t)
	}
	return simulator{nodeCount: *nodeCount, faults: *faults, binaries: [2]string{
		buildBinary(t, "simulator-even", append(listSmallLimits(), bugs...)),
		buildBinary(t, "simulator-odd", bugs),
	}}
}

// buildOverloadSimulator has no small limits, which would change the cost of storing.
func buildOverloadSimulator(t *testing.T) simulator {
	t.Helper()
	binary := buildBinary(t, "simulator-overload", []substitution{
		// A context cannot have 900 children here.
		replaceText("internal/testkit/loadgen/generator.go",
			"context.WithTimeout(ctx, ", "context.WithTimeout(context.WithoutCancel(ctx), "),
		// The simulated cores are that much slower than real ones.
		setConstant("cluster/control/pacing.go", "minSpanRate", 50),
	})
	return simulator{faults: "overload", binaries: [2]string{binary, binary}}
}

func buildBinary(t *testing.T, name string, substitutions []substitution) string {
	t.Helper()
	runtimeDirectory := runGo(t, "list", "-f", "{{.Dir}}", "runtime")
	moduleDirectory := runGo(t, "list", "-m", "-f", "{{.Dir}}")
	directory := t.TempDir()
	replacements := map[string]string{
		runtimeDirectory + "/simulation.go": moduleDirectory + "/test/simulation/testdata/runtime_simulation.go",
	}
	for index, change := range slices.Concat(listRuntimeSubstitutions(runtimeDirectory), listWorkHooks(), substitutions) {
		if !filepath.IsAbs(change.path) {
			change.path = filepath.Join(moduleDirectory, change.path)
		}
		source, err := os.ReadFile(cmp.Or(replacements[change.path], change.path))
		require.NoError(t, err)
		require.Len(t, change.pattern.FindAllIndex(source, -1), 1,
			"matches of %q in %s; adapt the substitution to the changed source", change.pattern, change.path)
		replacements[change.path] = filepath.Join(directory, strconv.Itoa(index)+".overlay")
		replacement := strings.Replace(change.replacement, wholeMatch, string(change.pattern.Find(source)), 1)
		modified := change.pattern.ReplaceAllLiteral(source, []byte(replacement))
		require.NoError(t, os.WriteFile(replacements[change.path], modified, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(t.ArtifactDir(), name)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	runGo(t, "build", "-tags=simulation,faketime", "-buildvcs=false", "-ldflags=-w",
		"-overlay", overlayPath, "-o", binary, "./simulator")
	return binary
}

func runGo(t *testing.T, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), &stderr
	output, err := command.Output()
	require.NoError(t, err, "go %v\n%s", arguments, &stderr)
	return strings.TrimSpace(string(output))
}
