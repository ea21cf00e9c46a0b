package test

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/objectstore"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

const archivePeriod = 2 * time.Second

var errInjected = errors.New("injected error of the archive")

// archiveFault is the state of the archive as the nodes see it.
type archiveFault struct {
	isUnmounted                     [3]bool
	rejectsWrites, rejectsDeletions bool
	latency                         time.Duration
	// isCutOff makes a node's operations hang. byteTime is what a node needs to write each byte of its logs.
	isCutOff [3]bool
	byteTime [3]time.Duration
	// The reads of the objects whose names contain unreadable fail, or hang if isHung is true.
	unreadable []string
	isHung     bool
	// Each of listingPageCount pages delays a deletion by a second.
	listingPageCount int
}

// faultyArchive is one node's access to the archive of an archiveCluster.
type faultyArchive struct {
	host.ObjectStore
	mountPoint host.ObjectStore
	nodeIndex  int
	fault      *atomic.Pointer[archiveFault]
}

func (a faultyArchive) selectStore(ctx context.Context) host.ObjectStore {
	_ = host.Sleep(ctx, a.fault.Load().latency) // The operation then fails with the error of ctx.
	for a.fault.Load().isCutOff[a.nodeIndex] && host.Sleep(ctx, time.Second) == nil {
		continue
	}
	if a.fault.Load().isUnmounted[a.nodeIndex] {
		return a.mountPoint
	}
	return a.ObjectStore
}

func (a faultyArchive) PutObject(ctx context.Context, name string, size int64, write func(io.Writer) error) error {
	if a.fault.Load().rejectsWrites {
		return errInjected
	}
	store := a.selectStore(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return store.PutObject(ctx, name, size, func(output io.Writer) error {
		if strings.HasSuffix(name, ".logs") {
			output = slowWriter{ctx, output, a.fault.Load().byteTime[a.nodeIndex]}
		}
		return write(output)
	})
}

type slowWriter struct {
	ctx      context.Context
	output   io.Writer
	byteTime time.Duration
}

func (w slowWriter) Write(data []byte) (int, error) {
	if err := host.Sleep(w.ctx, w.byteTime*time.Duration(len(data))); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

func (a faultyArchive) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	store := a.selectStore(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	data, err := store.ReadRange(ctx, name, offset, size)
	fault := a.fault.Load()
	isInName := func(part string) bool { return strings.Contains(name, part) }
	if err == nil && slices.ContainsFunc(fault.unreadable, isInName) {
		if fault.isHung {
			<-ctx.Done()
		}
		return nil, errInjected
	}
	return data, err
}

func (a faultyArchive) DeleteBefore(ctx context.Context, directory, base string, recordProgress func()) error {
	if a.fault.Load().rejectsDeletions {
		return errInjected
	}
	for range a.fault.Load().listingPageCount {
		if err := host.Sleep(ctx, time.Second); err != nil {
			return err
		}
		recordProgress()
	}
	return a.selectStore(ctx).DeleteBefore(ctx, directory, base, recordProgress)
}

// repeat is a trace that is not stored unless a link leads to it.
type repeat struct {
	id      model.TraceID
	arrival time.Time
}

// getNamePrefix returns the start of the names of the objects with r.
func (r repeat) getNamePrefix() string {
	return r.arrival.UTC().Truncate(archivePeriod).Format("20060102T150405.000Z")
}

// archiveOptions has zero for a default.
type archiveOptions struct{ retention, lookback time.Duration }

type archiveCluster struct {
	*simcluster.Cluster
	t          *testing.T
	disk       vfs.FS
	stores     []host.ObjectStore
	fault      atomic.Pointer[archiveFault]
	traceCount int
}

func runWithArchive(t *testing.T, options archiveOptions, run func(*testing.T, *archiveCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settings := model.Settings{Window: time.Second, Bucket: archivePeriod, ShardCount: 3}
		settings.Lookback = cmp.Or(options.lookback, 3*time.Second)
		c := &archiveCluster{Cluster: simcluster.New(t, settings), t: t, disk: vfs.NewMem()}
		c.ArchiveRetention = options.retention
		c.setFault(archiveFault{})
		for index := range c.Hosts {
			c.stores = append(c.stores, faultyArchive{
				objectstore.NewDirectory(c.disk, "/archive"), objectstore.NewDirectory(vfs.NewMem(), "/archive"), index, &c.fault,
			})
			c.Hosts[index].Archive = c.stores[index]
		}
		c.StartNodes()
		c.WaitUntilReady()
		run(t, c)
	})
}

func (c *archiveCluster) setFault(fault archiveFault) { c.fault.Store(&fault) }

func (c *archiveCluster) newTraceID() model.TraceID {
	c.traceCount++
	return harness.NewTraceID(c.traceCount)
}

// sendRepeat sends a repeat in a period of its own.
func (c *archiveCluster) sendRepeat() repeat {
	time.Sleep(time.Until(time.Now().Truncate(archivePeriod).Add(archivePeriod + 100*time.Millisecond)))
	c.SendSpans(harness.Span{Trace: c.newTraceID(), Name: "payment"})
	time.Sleep(archivePeriod * 3 / 5) // The first trace is the representative once its window has closed.
	id := c.newTraceID()
	return repeat{id, c.SendSpans(harness.Span{Trace: id, Name: "payment"})}
}

// sendLinks sends a new flow for each of targets, which also links to a trace that never arrives.
func (c *archiveCluster) sendLinks(targets ...repeat) {
	for _, target := range targets {
		id := c.newTraceID()
		c.SendSpans(harness.Span{Trace: id, Name: "settle " + id.String(), Links: []model.TraceID{target.id, c.newTraceID()}})
	}
}

func (c *archiveCluster) isStored(r repeat) bool {
	_, err := c.Client.GetTrace(c.t.Context(), r.id, nil)
	return err == nil
}

func (c *archiveCluster) readTrace(r repeat) error {
	_, err := c.Client.GetTrace(c.t.Context(), r.id, url.Values{"recover": {"true"}, "time": {api.FormatTime(r.arrival)}})
	return err
}

func (c *archiveCluster) getStatus() *api.Status {
	status, err := c.Client.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *archiveCluster) describeProblems() string { return fmt.Sprint(c.getStatus().Problems) }

func (c *archiveCluster) isMissed(r repeat) bool {
	return slices.ContainsFunc(c.getStatus().Archive.Missed, func(period api.MissedPeriod) bool {
		return !r.arrival.Before(period.From) && r.arrival.Before(period.To)
	})
}

func (c *archiveCluster) hasObjects(r repeat) bool {
	directories, _ := c.disk.List("/archive")
	return slices.ContainsFunc(directories, func(directory string) bool {
		names, _ := c.disk.List("/archive/" + directory)
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, r.getNamePrefix()) })
	})
}

func (c *archiveCluster) waitUntil(description string, periodCount int, isTrue func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Duration(periodCount) * archivePeriod); !isTrue(); time.Sleep(time.Second) {
		require.True(c.t, time.Now().Before(deadline), "timeout until %s: %s", description, c.describeProblems())
	}
}

// waitForRelease waits until the nodes no longer have r.
func (c *archiveCluster) waitForRelease(r repeat) {
	c.t.Helper()
	c.waitUntil("the release", 30, func() bool {
		status, err := c.Client.GetStatus(c.t.Context())
		return err == nil && status.Archive != nil && status.Archive.To.After(r.arrival.Add(4*archivePeriod))
	})
}

func TestExpiredObjectsAreDeletedWhileUploadsFail(t *testing.T) {
	runWithArchive(t, archiveOptions{retention: 20 * time.Second}, func(t *testing.T, c *archiveCluster) {
		early := c.sendRepeat()
		c.waitUntil("the upload", 10, func() bool { return c.hasObjects(early) })
		c.setFault(archiveFault{rejectsWrites: true, rejectsDeletions: true})
		c.waitUntil("the expiry", 20, func() bool { return c.getStatus().Archive.From.After(early.arrival) })
		require.Contains(t, c.describeProblems(), "expired objects are not deleted")
		c.setFault(archiveFault{rejectsWrites: true})
		c.waitUntil("the deletion", 5, func() bool { return !c.hasObjects(early) })
	})
}

func TestDeletionThatMakesProgressHasNoDeadline(t *testing.T) {
	runWithArchive(t, archiveOptions{retention: 20 * time.Second}, func(t *testing.T, c *archiveCluster) {
		c.setFault(archiveFault{listingPageCount: 20})
		early := c.sendRepeat()
		c.waitUntil("the upload", 10, func() bool { return c.hasObjects(early) })
		c.waitUntil("the deletion", 40, func() bool { return !c.hasObjects(early) })
		require.Equal(t, api.HealthOK, c.getStatus().Health, c.describeProblems())
	})
}

// restartWithStores restarts all nodes at once.
func (c *archiveCluster) restartWithStores(stores []host.ObjectStore) {
	c.StopNodes()
	for index, store := range stores {
		c.Hosts[index].Archive = store
	}
	c.StartNodes()
	c.WaitUntilReady()
}

func TestOnlyAURLThatWorksReplacesTheArchive(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		before := c.sendRepeat()
		c.waitForRelease(before)
		other := faultyArchive{ObjectStore: objectstore.NewDirectory(c.disk, "/other"), fault: &c.fault}
		c.setFault(archiveFault{rejectsWrites: true})
		c.restartWithStores([]host.ObjectStore{other, other, other})
		c.waitUntil("the status names the error", 15, func() bool {
			return strings.Contains(fmt.Sprint(c.getStatus().Notices), errInjected.Error())
		})
		c.restartWithStores(c.stores)
		c.setFault(archiveFault{})
		c.waitForRelease(c.sendRepeat())
		require.NoError(t, c.readTrace(before))

		c.restartWithStores([]host.ObjectStore{other, other, other})
		c.waitUntil("the replacement", 5, func() bool { return c.getStatus().Archive.URL == other.GetURL() })
	})
}

func TestOnlyNodeWithAccessUploadsEveryPeriod(t *testing.T) {
	for name, fault := range map[string]archiveFault{
		"route": {isCutOff: [3]bool{1: true}}, "mount": {isUnmounted: [3]bool{1: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithArchive(t, archiveOptions{lookback: 15 * time.Second}, func(t *testing.T, c *archiveCluster) {
				c.waitForRelease(c.sendRepeat())
				c.setFault(fault)
				c.waitUntil("the status names the node", 15, func() bool {
					return strings.Contains(c.describeProblems(), "cannot")
				})
				c.StopNode(2)
				time.Sleep(15 * archivePeriod)
				during := c.sendRepeat()
				c.waitForRelease(during)
				require.False(t, c.isMissed(during))
				require.True(t, c.hasObjects(during))
			})
		})
	}
}

func TestLinksAndUploadsSurviveAMissingMount(t *testing.T) {
	for name, isUnmounted := range map[string][3]bool{"first": {true}, "last": {2: true}, "all": {true, true, true}} {
		t.Run(name, func(t *testing.T) {
			runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
				target := c.sendRepeat()
				c.waitForRelease(target)
				c.setFault(archiveFault{isUnmounted: isUnmounted})
				c.sendLinks(slices.Repeat([]repeat{target}, 20)...)
				linkTime, during := time.Now(), c.sendRepeat()
				c.waitForRelease(during)
				require.Regexp(t, "cannot read the archive|do not share", c.describeProblems())
				c.setFault(archiveFault{})
				c.waitUntil("every link is resolved", 15, func() bool {
					unresolvedCount := 0
					for _, bucket := range c.WaitUntilSealed(linkTime) {
						for _, record := range c.ReadRecords(bucket) {
							unresolvedCount += len(record.UnresolvedLinks)
						}
					}
					return unresolvedCount == 20
				})
				require.True(t, c.readTrace(during) == nil || name == "all" && c.isMissed(during))
				c.waitUntil("the health is ok", 15, func() bool { return c.getStatus().Health == api.HealthOK })
			})
		})
	}
}

func TestUnreadableObjectDelaysOnlyItsOwnLinks(t *testing.T) {
	for _, suffix := range []string{".index", ".logs", ".hung"} {
		t.Run(suffix, func(t *testing.T) {
			runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
				older, affected, newer := c.sendRepeat(), c.sendRepeat(), c.sendRepeat()
				c.waitForRelease(newer)
				fault, periodCount := archiveFault{isHung: suffix == ".hung"}, 15
				for number := range 20 {
					fault.unreadable = append(fault.unreadable, fmt.Sprint(affected.getNamePrefix(), "-", number, suffix))
				}
				if fault.isHung {
					fault.unreadable, periodCount = []string{affected.getNamePrefix()}, 100
				}
				c.setFault(fault)
				c.sendLinks(older, affected, newer)
				c.waitUntil("the intact targets join", periodCount, func() bool { return c.isStored(older) && c.isStored(newer) })
				require.False(t, c.isStored(affected))
				require.Contains(t, c.describeProblems(),
					"unreadable objects with the spans that arrived from "+api.FormatTime(affected.arrival.Truncate(archivePeriod)))
				c.setFault(archiveFault{})
				c.waitUntil("the last target joins", periodCount, func() bool { return c.isStored(affected) })
				c.waitUntil("the health is ok", periodCount, func() bool { return c.getStatus().Health == api.HealthOK })
			})
		})
	}
}

func TestLinkTakesNoEarlierWindowWhileAnIndexIsBrieflyUnreadable(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		earlier := c.sendRepeat()
		c.waitForRelease(earlier)
		c.traceCount = 0
		later := c.sendRepeat()
		require.Equal(t, earlier.id, later.id)
		c.waitForRelease(later)
		c.setFault(archiveFault{unreadable: []string{later.getNamePrefix()}})
		linkTime := time.Now()
		c.sendLinks(later)
		c.waitUntil("the read fails", 15, func() bool { return strings.Contains(c.describeProblems(), "unreadable") })
		c.setFault(archiveFault{})
		time.Sleep(10 * archivePeriod)
		buckets := c.WaitUntilSealed(linkTime)
		record := c.ReadRecords(buckets[len(buckets)-1])["settle "+harness.NewTraceID(3).String()]
		require.Equal(t, 2, record.MemberCount)
	})
}

func TestAfterRandomFaultsEachTraceIsArchivedAndLinkedOrMissed(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
				random, repeats := rand.New(rand.NewPCG(seed, 0)), []repeat{c.sendRepeat()}
				c.waitForRelease(repeats[0])
				var targets []repeat
				for range 6 {
					fault := archiveFault{rejectsWrites: random.IntN(4) == 0, latency: time.Duration(random.IntN(4)/3) * time.Second}
					for index := range fault.isUnmounted {
						fault.isUnmounted[index] = random.IntN(4) == 0
					}
					fault.unreadable = []string{repeats[random.IntN(len(repeats))].getNamePrefix()}
					c.setFault(fault)
					for range 1 + random.IntN(6) {
						targets = append(targets, repeats[random.IntN(len(repeats))])
						c.sendLinks(targets[len(targets)-1])
						repeats = append(repeats, c.sendRepeat())
					}
				}
				c.setFault(archiveFault{})
				c.waitForRelease(repeats[len(repeats)-1])
				for _, r := range repeats {
					if err := c.readTrace(r); err != nil {
						require.True(t, c.isMissed(r), "the trace of %s: %v", r.arrival, err)
					}
				}
				c.waitUntil("every target joins", 15, func() bool {
					return !slices.ContainsFunc(targets, func(r repeat) bool { return !c.isStored(r) && !c.isMissed(r) })
				})
			})
		})
	}
}

func TestNodeWithoutARouteToTheArchiveCostsNoPeriod(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint("node", index), func(t *testing.T) {
			runWithArchive(t, archiveOptions{lookback: 15 * time.Second}, func(t *testing.T, c *archiveCluster) {
				c.waitForRelease(c.sendRepeat())
				var fault archiveFault
				fault.isCutOff[index] = true
				c.setFault(fault)
				for range 15 {
					c.sendRepeat()
				}
				c.waitForRelease(c.sendRepeat())
				require.Empty(t, c.getStatus().Archive.Missed)
				require.Contains(t, c.describeProblems(), fmt.Sprintf(`["%s"] cannot read the archive`, c.Machines[index]))
			})
		})
	}
}

func TestUploadThatMakesProgressHasNoDeadline(t *testing.T) {
	const slow, verySlow = 10 * time.Microsecond, 35 * time.Microsecond
	for name, byteTime := range map[string][3]time.Duration{"all": {slow, slow, slow}, "writer": {verySlow}} {
		t.Run(name, func(t *testing.T) {
			runWithArchive(t, archiveOptions{lookback: 40 * time.Second}, func(t *testing.T, c *archiveCluster) {
				c.setFault(archiveFault{byteTime: byteTime})
				payload := make([]byte, 1<<20)
				_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
				first := c.sendRepeat()
				for range 2 {
					attributes := map[string]any{"key": hex.EncodeToString(payload[:512<<10])}
					c.SendSpans(harness.Span{Trace: c.newTraceID(), Attributes: attributes})
					payload = payload[512<<10:]
				}
				c.waitForRelease(first)
				require.Empty(t, c.getStatus().Archive.Missed)
			})
		})
	}
}

// limitedDisk reports availableSize, unless that is zero.
type limitedDisk struct {
	vfs.FS
	availableSize atomic.Uint64
}

func (d *limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableSize.Load(), TotalBytes: d.availableSize.Load()}, nil
}

func TestOneFillingDiskCostsTheArchiveNoPeriod(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		c.StopNodes()
		disk := &limitedDisk{FS: c.Hosts[0].Disk}
		c.Hosts[0].Disk = disk
		c.StartNodes()
		c.WaitUntilReady()
		const storedSize = 48 << 20
		source, payload := rand.NewChaCha8([32]byte{}), make([]byte, storedSize/16)
		for index := range 16 {
			_, _ = source.Read(payload)
			c.SendSpans(harness.Span{Trace: c.newTraceID(), Name: fmt.Sprint(index), Attributes: map[string]any{"key": payload}})
		}
		c.waitForRelease(c.sendRepeat())
		time.Sleep(time.Minute)
		disk.availableSize.Store(uint64(c.getStatus().Nodes[0].StoreBytes) * 2 / 3)
		c.setFault(archiveFault{rejectsWrites: true})
		waiting := c.sendRepeat()
		c.waitUntil("the first node releases its logs", 7, func() bool {
			return !slices.ContainsFunc(c.Machines[0].ListFiles(), func(file simhost.File) bool {
				return strings.HasSuffix(file.Path, ".log") && strings.Contains(file.Path, "streams")
			})
		})
		require.NoError(t, c.readTrace(waiting))
		c.setFault(archiveFault{})
		c.waitForRelease(waiting)
		require.NoError(t, c.readTrace(waiting))
		require.Empty(t, c.getStatus().Archive.Missed)
		require.Equal(t, api.HealthOK, c.getStatus().Health, c.describeProblems())
	})
}

func TestStopOfTheClusterAddsNoObjectsAndMissesNothing(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		before := c.sendRepeat()
		c.StopNodes()
		time.Sleep(5 * time.Minute)
		during := repeat{arrival: time.Now().Add(-time.Minute)}
		c.setFault(archiveFault{latency: 100 * time.Millisecond})
		c.StartNodes()
		c.WaitUntilReady()
		after := c.sendRepeat()
		c.waitForRelease(after)
		require.Empty(t, c.getStatus().Archive.Missed)
		require.False(t, c.hasObjects(during))
		require.NoError(t, errors.Join(c.readTrace(before), c.readTrace(after)))
	})
}

// takeBackup stops the nodes.
func (c *archiveCluster) takeBackup() (backup []simhost.Snapshot) {
	c.StopNodes()
	for _, machine := range c.Machines {
		backup = append(backup, machine.TakeSnapshot())
	}
	return backup
}

func (c *archiveCluster) restoreBackup(backup []simhost.Snapshot, incarnation string) {
	c.StopNodes()
	for index, snapshot := range backup {
		c.Machines[index].Crash()
		c.Machines[index].RestoreSnapshot(snapshot)
		c.Hosts[index] = c.Machines[index].Start()
		c.Hosts[index].Archive = c.stores[index]
		c.RestoreDirectory(index, incarnation)
	}
	c.StartNodes()
	c.WaitUntilReady()
}

func TestRestoredClusterTakesNoOtherUploadsForItsOwn(t *testing.T) {
	runWithArchive(t, archiveOptions{retention: 2 * time.Minute}, func(t *testing.T, c *archiveCluster) {
		first := c.sendRepeat()
		older := c.takeBackup()
		c.StartNodes()
		c.WaitUntilReady()
		second := c.sendRepeat()
		c.waitForRelease(second)
		c.setFault(archiveFault{rejectsWrites: true})
		third := c.sendRepeat()
		newer := c.takeBackup()
		c.setFault(archiveFault{})
		time.Sleep(2 * archivePeriod)

		c.restoreBackup(older, "restored")
		c.waitForRelease(c.sendRepeat())
		require.NoError(t, c.readTrace(first))
		require.NoError(t, c.readTrace(second), "the backup's incarnation has uploaded it after the backup")

		c.restoreBackup(newer, "restored")
		fourth := c.sendRepeat()
		c.waitForRelease(fourth)
		for _, r := range []repeat{first, second, third, fourth} {
			require.NoError(t, c.readTrace(r), "the trace of %s", r.arrival)
		}
		require.Empty(t, c.getStatus().Archive.Missed)
		c.waitUntil("the objects of all incarnations expire", 60, func() bool { return !c.hasObjects(third) })
	})
}

func TestSpansWhoseCopiesAreLostBeforeTheUploadAreNamedAsMissed(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		c.setFault(archiveFault{rejectsWrites: true})
		lost := c.sendRepeat()
		time.Sleep(2 * archivePeriod)
		c.StopNodes()
		for _, machine := range c.Machines {
			disk := c.Hosts[slices.Index(c.Machines, machine)].Disk
			for _, file := range machine.ListFiles() {
				if strings.HasSuffix(file.Path, ".log") && strings.Contains(file.Path, "streams") {
					require.NoError(t, disk.Remove(file.Path))
				}
			}
		}
		c.setFault(archiveFault{})
		c.StartNodes()
		c.WaitUntilReady()
		c.waitForRelease(lost)
		err := c.readTrace(lost)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "no such object")
		require.True(t, c.isMissed(lost))
		require.Contains(t, fmt.Sprint(c.getStatus().Notices), "every copy was lost")
	})
}
