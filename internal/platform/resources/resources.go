// Package resources derives a process's budgets from its machine or container, and fits the Go
// runtime to them. The environment variables GOMAXPROCS, GOMEMLIMIT and GOGC take precedence.
package resources

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"flowdedup/internal/platform/host"
)

const (
	// memoryPercentage leaves room for the page cache, through which streams are read back.
	memoryPercentage = 75
	diskPercentage   = 90

	gcTuningInterval = time.Second
	minGCPercentage  = 8
	// maxSmallHeapGrowth bounds the growth between collections that any heap is allowed.
	maxSmallHeapGrowth = 64 << 20

	// A process that allocates less than maxIdleBytesPerSecond returns its unused memory, which would take the runtime
	// minutes. It does so after each maxIdleGarbageBytes.
	maxIdleBytesPerSecond = 1 << 20
	maxIdleGarbageBytes   = 2 << 20

	// maxUnmanagedMemory is for the resident part of the executable, which the runtime's memory limit does not count.
	maxUnmanagedMemory = 64 << 20
	// minNodeMemoryBudget holds what does not shrink with a budget: that part, the buffers of a takeover, and the copies
	// of one request of the largest size.
	minNodeMemoryBudget = 256 << 20
)

// GetMemoryBudget returns the memory budget of one of nodeCount equal nodes: configured, or the default if that is
// zero. It fails if a node cannot work within it.
func GetMemoryBudget(configured int64, nodeCount int) (budget int64, err error) {
	if budget = configured; budget == 0 {
		budget, err = getDefaultMemoryBudget(nodeCount)
	}
	if err == nil && budget < minNodeMemoryBudget {
		err = fmt.Errorf("a node's memory budget of %s is below the minimum of %s: raise --memory-budget, "+
			"or the memory of which it is %d%% by default", humanize.IBytes(uint64(budget)),
			humanize.IBytes(minNodeMemoryBudget), memoryPercentage)
	}
	return budget, err
}

func getDefaultMemoryBudget(processCount int) (int64, error) {
	limit, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("determine the memory size: %w", err)
	}
	if containerLimit, err := memlimit.FromCgroup(); err == nil {
		limit = min(limit, containerLimit)
	}
	return int64(limit) / 100 * memoryPercentage / int64(processCount), nil
}

// GetDiskBudget returns the default disk budget of one of processCount processes that share the file
// system of directory.
func GetDiskBudget(directory string, processCount int) (int64, error) {
	usage, err := vfs.Default.GetDiskUsage(directory)
	if parent := filepath.Dir(directory); errors.Is(err, fs.ErrNotExist) && parent != directory {
		return GetDiskBudget(parent, processCount)
	}
	if err != nil {
		return 0, fmt.Errorf("determine the size of the file system of %s: %w", directory, err)
	}
	return int64(usage.TotalBytes) / 100 * diskPercentage / int64(processCount), nil
}

// ShareCores limits one of processCount processes to twice its share of the cores, rounded up.
// Idle threads of many processes would otherwise spend CPU time looking for work.
func ShareCores(processCount int) {
	coreCount := runtime.GOMAXPROCS(0)
	limit := (2*coreCount + processCount - 1) / processCount
	if limit < coreCount && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(limit)
	}
}

// TuneGarbageCollector sets the runtime's memory limit within memoryBudget, and adapts the heap growth
// between collections until ctx ends.
func TuneGarbageCollector(ctx context.Context, memoryBudget int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryBudget - min(maxUnmanagedMemory, memoryBudget/4))
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/heap:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
	}
	var cycleCount, allocatedBytes uint64
	collectedAt := time.Now()
	for host.Sleep(ctx, gcTuningInterval) == nil {
		metrics.Read(samples)
		// The scannable size includes all garbage since the last collection, so only the first sample counts.
		if samples[3].Value.Uint64() == cycleCount {
			if isIdleCollectionDue(time.Since(collectedAt), samples[4].Value.Uint64()-allocatedBytes) {
				debug.FreeOSMemory()
			}
			continue
		}
		cycleCount, allocatedBytes, collectedAt = samples[3].Value.Uint64(), samples[4].Value.Uint64(), time.Now()
		scannableBytes := int64(samples[1].Value.Uint64())
		// The runtime applies the percentage to stacks and globals too.
		rootBytes := scannableBytes - int64(samples[2].Value.Uint64())
		debug.SetGCPercent(getGCPercentage(int64(samples[0].Value.Uint64())+rootBytes, scannableBytes, memoryBudget))
	}
}

// isIdleCollectionDue takes the time and the allocations since the last collection.
func isIdleCollectionDue(elapsed time.Duration, allocatedBytes uint64) bool {
	return allocatedBytes > maxIdleGarbageBytes && float64(allocatedBytes) < maxIdleBytesPerSecond*elapsed.Seconds()
}

// getGCPercentage returns at most the runtime's default. A collection costs time in proportion to
// scannableBytes, not liveBytes, so a large pointer-free heap needs little growth between collections.
func getGCPercentage(liveBytes, scannableBytes, memoryBudget int64) int {
	growth := max(2*scannableBytes, min(memoryBudget/64, maxSmallHeapGrowth))
	return int(min(minGCPercentage+100*growth/max(liveBytes, 1), 100))
}
