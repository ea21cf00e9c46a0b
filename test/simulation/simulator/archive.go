//go:build simulation

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/objectstore"
)

var errArchiveFault = errors.New("injected failure of the archive")

// sharedArchive is the directory that all machines share, with its current fault.
type sharedArchive struct {
	disk vfs.FS
	// Each operation takes up to maxLatency, and fails with failureRate before it takes effect, and again afterwards.
	maxLatency  time.Duration
	failureRate float64
	// target, unless nil, is the only server that the fault affects.
	target    *server
	hadFaults bool
}

// faultyStore is one process's access to a sharedArchive.
type faultyStore struct {
	host.ObjectStore
	server *server
}

// runArchive adds an archive to the mixed schedule and, for two thirds of the seeds, faults of that archive.
func runArchive(seed uint64, logger *slog.Logger) {
	parameters := drawScenario()
	parameters.Archive = &sharedArchive{disk: vfs.NewMem(), hadFaults: seed%3 != 0}
	runScenario(parameters, func(c *cluster) {
		var injectors sync.WaitGroup
		if c.Archive.hadFaults {
			injectors.Go(c.injectArchiveFaults)
		}
		c.injectFaults()
		injectors.Wait()
	}, logger)
}

func (c *cluster) injectArchiveFaults() {
	for endTime := time.Now().Add(loadDuration); time.Now().Before(endTime); time.Sleep(rand.N(8 * time.Second)) {
		archive := c.Archive
		archive.maxLatency = drawElement(0, 0, 2*time.Second, time.Hour)
		archive.failureRate, archive.target = drawElement(0, 0.2, 1), drawElement(nil, nil, drawElement(c.servers...))
		c.logger.Info("FAULT starts", "kind", "archive", "latency", archive.maxLatency, "rate", archive.failureRate,
			"is_partial", archive.target != nil)
		time.Sleep(rand.N(maxFaultDuration))
		archive.maxLatency, archive.failureRate = 0, 0
		c.logger.Info("FAULT ends", "kind", "archive")
	}
}

// startHost returns the host of a new process.
func (s *server) startHost() host.Host {
	started := s.Start()
	if archive := s.cluster.Archive; archive != nil {
		started.Archive = faultyStore{objectstore.NewDirectory(archive.disk, "/archive"), s}
	}
	return started
}

func (s faultyStore) runOperation(ctx context.Context, operation func() error) error {
	archive := s.server.cluster.Archive
	if archive.target != nil && archive.target != s.server {
		return operation()
	}
	if err := host.Sleep(ctx, rand.N(archive.maxLatency+10*time.Millisecond)); err != nil {
		return err
	}
	if rand.Float64() < archive.failureRate {
		return errArchiveFault
	}
	if err := operation(); err != nil || rand.Float64() >= archive.failureRate {
		return err
	}
	return errArchiveFault
}

func (s faultyStore) PutObject(ctx context.Context, name string, size int64, write func(io.Writer) error) error {
	return s.runOperation(ctx, func() error { return s.ObjectStore.PutObject(ctx, name, size, write) })
}

func (s faultyStore) ReadRange(ctx context.Context, name string, offset int64, size int) (data []byte, err error) {
	err = s.runOperation(ctx, func() error {
		data, err = s.ObjectStore.ReadRange(ctx, name, offset, size)
		return err
	})
	return data, err
}

func (s faultyStore) DeleteBefore(ctx context.Context, directory, base string, recordProgress func()) error {
	return s.runOperation(ctx, func() error { return s.ObjectStore.DeleteBefore(ctx, directory, base, recordProgress) })
}

// checkArchive fails if the archive has missed a period although it worked, and machines failed one at a time.
func (c *cluster) checkArchive() error {
	status, err := c.drawClient().GetStatus(context.Background())
	switch {
	case err != nil:
		return err
	case status.Archive == nil:
		return fmt.Errorf("the status has no archive: %s", status.Summary)
	case len(status.Archive.Missed) > 0 && !c.Archive.hadFaults && c.ConcurrentFaultCount == 1:
		failRun("archive: %v are missed, although only one machine failed at a time", status.Archive.Missed)
	}
	c.logger.Info("archive", "missed", status.Archive.Missed)
	return nil
}
