//go:build simulation

package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

// runTimeout, in real time, ends a run in which a busy loop has stopped virtual time.
const runTimeout = 5 * time.Minute

var (
	firstSeed = flag.Int("first-seed", 1, "first seed of TestSeeds")
	seedCount = flag.Int("seed-count", 100, "number of seeds of TestSeeds")
	nodeCount = flag.Int("nodes", 0, "number of nodes; 0 draws 3 to 6")
	faults    = flag.String("faults", "mixed", "fault schedule of TestSeeds, as for the simulator")
)

// runResult is the outcome of one seed.
type runResult struct {
	seed int
	// history holds the faults, the clients' results and the nodes' debug logs, in virtual time.
	history []byte
	// failure is empty if every check passed.
	failure string
	cpuTime time.Duration
}

func (r runResult) getHistoryHash() string { return fmt.Sprintf("%.8x", sha256.Sum256(r.history)) }

// checkListingDuration fails if listing the flows of a bucket took longer than the simulator's apiTimeout.
func (r runResult) checkListingDuration() error {
	if line := regexp.MustCompile(`msg="a listing exceeded apiTimeout".*`).Find(r.history); line != nil {
		return fmt.Errorf("seed %d: %s", r.seed, line)
	}
	return nil
}

// cores has an element for each running simulator. The tests wait for it in turns.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

func runSeed(ctx context.Context, program simulator, seed int) runResult {
	cores <- struct{}{}
	defer func() { <-cores }()
	return runProcess(ctx, program, seed)
}

func runProcess(ctx context.Context, program simulator, seed int) runResult {
	ctx, cancel := context.WithTimeout(ctx, runTimeout*time.Duration(1+program.nodeCount/50))
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, program.binaries[seed%2])
	command.Args = []string{
		"simulator", "-nodes", strconv.Itoa(program.nodeCount), "-faults", program.faults, strconv.Itoa(seed),
	}
	command.Env = []string{"GOMAXPROCS=1", "GOGC=off", "PLANTED_BUG=" + program.plantedBug}
	command.Stderr = &stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	history, err := command.Output()
	result := runResult{seed: seed, history: history}
	if err != nil {
		result.failure = fmt.Sprintf("%s%v", &stderr, err)
	} else if err := result.checkListingDuration(); err != nil {
		result.failure = err.Error()
	}
	if state := command.ProcessState; state != nil {
		result.cpuTime = state.UserTime() + state.SystemTime()
	}
	return result
}

// runSeeds starts a seed whenever it gets a core, and passes the results to visit, concurrently. Once visit has
// returned false, it ends the remaining runs.
func runSeeds(t *testing.T, program simulator, first, count int, visit func(runResult) bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var runs sync.WaitGroup
	for seed := first; seed < first+count && ctx.Err() == nil; seed++ {
		cores <- struct{}{}
		runs.Go(func() {
			defer func() { <-cores }()
			result := runProcess(ctx, program, seed)
			if ctx.Err() == nil && !visit(result) {
				cancel()
			}
		})
	}
	runs.Wait()
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	program, directory := getSimulator(t, *faults), t.ArtifactDir()
	program.nodeCount = *nodeCount
	var cpuTime atomic.Int64
	runSeeds(t, program, *firstSeed, *seedCount, func(result runResult) bool {
		cpuTime.Add(int64(result.cpuTime))
		if result.failure != "" {
			t.Errorf("seed %d failed: %.2000s", result.seed, result.failure)
		}
		if result.failure != "" || *seedCount == 1 {
			t.Logf("seed %d has history hash %s", result.seed, result.getHistoryHash())
			path := filepath.Join(directory, fmt.Sprintf("seed-%d.log", result.seed))
			if err := os.WriteFile(path, append(result.history, result.failure...), 0o600); err != nil {
				t.Error(err)
			}
		}
		return true
	})
	t.Logf("ran %d seeds in %s of CPU time", *seedCount, time.Duration(cpuTime.Load()).Round(time.Millisecond))
}

// TestArchiveSeeds runs a quarter as many seeds as TestSeeds.
func TestArchiveSeeds(t *testing.T) {
	t.Parallel()
	program := getSimulator(t, "archive")
	runSeeds(t, program, *firstSeed, (*seedCount+3)/4, func(result runResult) bool {
		summary := regexp.MustCompile(`msg=archive .*|Archived\w+:\d+`).FindAll(result.history, -1)
		t.Logf("seed %d: %s", result.seed, summary)
		assert.Empty(t, fmt.Sprintf("%.2000s", result.failure), "seed %d", result.seed)
		return true
	})
}

// TestAgentSeeds runs a third as many seeds as TestSeeds.
func TestAgentSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, getSimulator(t, "agents"), *firstSeed, (*seedCount+2)/3, func(result runResult) bool {
		summary := regexp.MustCompile(`{HasSpools[^}]*}|(Recovered|Pinned)Traces:\d+`).FindAll(result.history, -1)
		t.Logf("seed %d: %s", result.seed, summary)
		assert.Empty(t, fmt.Sprintf("%.2000s", result.failure), "seed %d", result.seed)
		return true
	})
}

// TestPersonalDataSeeds runs a tenth as many seeds as TestSeeds.
func TestPersonalDataSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, getSimulator(t, "personal-data"), *firstSeed, (*seedCount+9)/10, func(result runResult) bool {
		assert.Empty(t, fmt.Sprintf("%.2000s", result.failure), "seed %d", result.seed)
		return true
	})
}

// TestErasureSeeds runs a tenth as many seeds as TestSeeds.
func TestErasureSeeds(t *testing.T) {
	t.Parallel()
	omissions := make([]error, (*seedCount+9)/10)
	runSeeds(t, getSimulator(t, "erasure"), *firstSeed, len(omissions), func(result runResult) bool {
		assert.Empty(t, fmt.Sprintf("%.2000s", result.failure), "seed %d", result.seed)
		if line := regexp.MustCompile(`msg="a late span is omitted.*`).Find(result.history); line != nil {
			omissions[result.seed-*firstSeed] = fmt.Errorf("seed %d: %s", result.seed, line)
		}
		return true
	})
	knownissues.ExpectFailure(t, errors.Join(omissions...))
}

func TestDecisionsContinueDuringPartialPartition(t *testing.T) {
	t.Parallel()
	program := getSimulator(t, "partial-partition")
	for _, size := range []struct{ nodeCount, seedCount int }{{0, 12}, {20, 2}} {
		program.nodeCount = size.nodeCount
		runSeeds(t, program, 1, size.seedCount, func(result runResult) bool {
			return assert.Empty(t, result.failure, "seed %d with -nodes %d", result.seed, size.nodeCount)
		})
	}
}

// Each seed has another kind of client. A run fails by itself below the figures that the system is known to reach.
func TestOverloadIsSurvived(t *testing.T) {
	t.Parallel()
	var misses [5]error
	runSeeds(t, getSimulator(t, "overload"), 1, len(misses), func(result runResult) bool {
		summary := regexp.MustCompile(`msg=overload .*`).Find(result.history)
		t.Logf("seed %d: %s", result.seed, summary)
		if !bytes.Contains(result.history, []byte("msg=targets met=true")) {
			misses[result.seed-1] = fmt.Errorf("seed %d misses a target: %s", result.seed, summary)
		}
		return assert.Empty(t, fmt.Sprintf("%.2000s", result.failure), "seed %d", result.seed)
	})
	knownissues.ExpectFailure(t, errors.Join(misses[:]...))
}

func TestClusterCatchesUpDespiteASlowMachine(t *testing.T) {
	t.Parallel()
	program := getSimulator(t, "slow-machine")
	runSeeds(t, program, 1, 2, func(result runResult) bool {
		return assert.Empty(t, fmt.Sprintf("%.2000s", result.failure), "seed %d", result.seed)
	})
}

func TestPartitionUnderHighLoadDelaysNoHealthyNode(t *testing.T) {
	t.Parallel()
	program := getSimulator(t, "busy-failover")
	result := runSeed(t.Context(), program, 1)
	require.Empty(t, fmt.Sprintf("%.2000s", result.failure))
	summary := regexp.MustCompile(`msg=failover .*`).Find(result.history)
	require.NotNil(t, summary)
	var failure error
	if !bytes.HasSuffix(summary, []byte("met=true")) {
		failure = fmt.Errorf("the healthy nodes miss a target: %s", summary)
	}
	knownissues.ExpectFailure(t, failure)
}

func TestSeedReplaysItsRun(t *testing.T) {
	t.Parallel()
	var hashes [2][8]string
	for index := range hashes {
		runSeeds(t, getSimulator(t, "mixed"), 1, len(hashes[index]), func(result runResult) bool {
			hashes[index][result.seed-1] = result.getHistoryHash()
			return true
		})
	}
	require.Equal(t, hashes[0], hashes[1])
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(hashes[0][:]))), len(hashes[0]), "distinct histories")
}

// These seeds list about 9,000 members of one bucket under small limits.
func TestBucketOfAHubIsListedAndExpires(t *testing.T) {
	t.Parallel()
	program := getSimulator(t, "mixed")
	for _, seed := range []int{41001236, 41007200} {
		assert.Empty(t, runSeed(t.Context(), program, seed).failure, "seed %d", seed)
	}
}

// In the seed, two replicas of one node have deleted expired rows ahead of their logs.
func TestNodeThatWasFullDoesNotExit(t *testing.T) {
	t.Parallel()
	assert.Empty(t, runSeed(t.Context(), getSimulator(t, "mixed"), 52000505).failure)
}

// The seed has groups of 129 traces, many second windows, a slow network and small limits.
func TestGroupsWithSecondWindowsAreSealedOnASlowNetwork(t *testing.T) {
	t.Parallel()
	require.Empty(t, runSeed(t.Context(), getSimulator(t, "mixed"), 370).failure)
}

func TestDecisionsContinueWhenBothHoldersOfACheckpointAreEvicted(t *testing.T) {
	t.Parallel()
	var hasEvictedBoth atomic.Bool
	runSeeds(t, getSimulator(t, "faulty-holders"), 1, 9, func(result runResult) bool {
		if bytes.Contains(result.history, []byte(`msg="decisions continued" evicted=2`)) {
			hasEvictedBoth.Store(true)
		}
		return assert.Empty(t, fmt.Sprintf("%.2000s", result.failure), "seed %d", result.seed)
	})
	assert.True(t, hasEvictedBoth.Load(), "no seed has evicted both holders")
}
