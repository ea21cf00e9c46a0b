// Package spool keeps an agent's requests on disk until the cluster acknowledges them.
//
// Each file has one service's part of one request, so that a limit refuses it whole and delays no other service. A
// file appears by a rename after its sync. The files of a request share a sequence number, and the last rename commits
// them. A span then disappears only after its acknowledgement or by DropService. So the directory is the whole state.
package spool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"flowdedup/internal/agent/fairshare"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/notify"
)

const (
	lockFileName = "LOCK"
	// serviceShareFactor lets a single service fill eight ninths of the spool.
	serviceShareFactor = 8
	stallTimeout       = 5 * time.Second
)

// ErrNotRemoved is in an error of AddRequest after which the request may still be delivered.
var ErrNotRemoved = errors.New("its files could not be removed")

var errStalled = fmt.Errorf("a write to the agent's spool has been pending for over %s", stallTimeout)

// Config configures a Spool.
type Config struct {
	Host      host.Host
	Directory string
	// MaxSize bounds the bytes of all files.
	MaxSize int64
	// GetReplayStep, unless nil, is upstream.Pool.GetReplayStep.
	GetReplayStep func(age time.Duration, pass int) (agentapi.ReplayStep, error)
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Spool is an open spool directory. It is safe for concurrent use.
type Spool struct {
	config       Config
	lock         io.Closer
	space        *fairshare.Budget
	window       *congestionWindow
	lastSequence atomic.Uint64
	stalledCount atomic.Int64
	// failedCount counts the entries whose queueKey has hasFailed.
	entryCount, failedCount atomic.Int64

	added, replayed, refused, unreadable prometheus.Counter
	readWarnings, failureWarnings        rate.Sometimes

	mutex sync.Mutex
	// queues has no empty element.
	queues map[queueKey]*queue
	// readyQueues has the queues from which a file may be replayed now, in their order of service.
	readyQueues []*queue
	hasReady    notify.Signal
}

// part is one file of a request that is being added.
type part struct {
	entry
	service string
	data    []byte
}

// Open locks config.Directory, which it creates if necessary. The caller must call Close.
func Open(config Config) (*Spool, error) {
	disk := config.Host.Disk
	if err := host.CreateDirectory(disk, config.Directory); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(disk.PathJoin(config.Directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s, which another agent may be using: %w", config.Directory, err)
	}
	s := &Spool{
		config: config, lock: lock, space: fairshare.New(config.MaxSize, serviceShareFactor),
		queues: map[queueKey]*queue{}, hasReady: notify.NewSignal(), window: newCongestionWindow(),
	}
	s.readWarnings.Interval, s.failureWarnings.Interval = time.Minute, time.Minute
	if err := s.loadEntries(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	s.registerMetrics()
	return s, nil
}

// Close releases the directory. No other method may be running.
func (s *Spool) Close() error { return s.lock.Close() }

func (s *Spool) loadEntries() error {
	if err := s.removeUncommittedRequests(); err != nil {
		return err
	}
	entries, err := listEntries(s.config.Host.Disk, s.config.Directory)
	for _, listed := range entries {
		s.space.Add(listed.getServiceKey(), listed.size)
		s.lastSequence.Store(listed.sequence)
		s.addEntry(listed)
	}
	return err
}

// removeUncommittedRequests removes all files of each request that has a temporary one.
func (s *Spool) removeUncommittedRequests() error {
	names, err := s.config.Host.Disk.List(s.config.Directory)
	if err != nil {
		return err
	}
	var entries []entry
	isUncommitted := map[uint64]bool{}
	for _, name := range names {
		finalName, isTemporary := strings.CutSuffix(name, host.TemporarySuffix)
		if listed, isValid := parseFileName(finalName); isValid {
			entries = append(entries, listed)
			isUncommitted[listed.sequence] = isUncommitted[listed.sequence] || isTemporary
		} else if isTemporary && strings.HasSuffix(finalName, remainderSuffix) {
			_ = s.config.Host.Disk.Remove(s.config.Host.Disk.PathJoin(s.config.Directory, name)) // Its original is intact.
		}
	}
	entries = slices.DeleteFunc(entries, func(listed entry) bool { return !isUncommitted[listed.sequence] })
	if err := s.removeFinalFiles(entries); err != nil {
		return err
	}
	return s.removeTemporaryFiles(entries)
}

func (s *Spool) registerMetrics() {
	factory := metric.NewFactory(s.config.Metrics, "flowdedup_agent_spool_")
	s.added = factory.NewCounter("added_total", "Files that were added.")
	s.replayed = factory.NewCounter("replayed_total", "Files that the cluster has acknowledged.")
	s.refused = factory.NewCounter("refused_total", "Requests that found the spool full or its disk failing.")
	s.unreadable = factory.NewCounter("read_errors_total", "Replays that found a file damaged or unreadable.")
	factory.AddGauge("files", "Files that wait for the cluster.", metric.AdaptInteger(s.entryCount.Load))
	factory.AddGauge("failed_files", "Those of them that are unreadable, or have a span that fails while others succeed.",
		metric.AdaptInteger(s.failedCount.Load))
	factory.AddGauge("bytes", "Size of all waiting files.", metric.AdaptInteger(s.space.GetUsedBytes))
	factory.NewGauge("limit_bytes", "Limit on that size.").Set(float64(s.config.MaxSize))
}

// AddRequest syncs request, an uncompressed one that has passed a scan and was received age ago. It returns when ctx
// ends at the latest. After ErrNotRemoved, all of request or nothing is delivered, and after any other error nothing.
func (s *Spool) AddRequest(ctx context.Context, request []byte, age time.Duration) (err error) {
	defer func() {
		if err != nil {
			s.refused.Inc()
		}
	}()
	if s.IsStalled() {
		return errStalled
	}
	parts := s.divideRequest(request, s.config.Host.Clock.GetWallTime().Add(-age))
	if err := s.acquireSpace(parts); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- s.addParts(parts) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("the disk of the agent's spool has not finished the write in time, and %w", ErrNotRemoved)
	}
}

// IsStalled reports whether a write has been pending for stallTimeout. AddRequest then fails at once.
func (s *Spool) IsStalled() bool { return s.stalledCount.Load() > 0 }

func (s *Spool) addParts(parts []part) error {
	timer := time.AfterFunc(stallTimeout, func() {
		if s.stalledCount.Add(1) == 1 {
			s.config.Logger.Error("sending without the spool", "directory", s.config.Directory, "error", errStalled)
		}
	})
	err := s.writeParts(parts)
	if !timer.Stop() {
		s.stalledCount.Add(-1)
	}
	for index := 0; index < len(parts) && err == nil; index++ {
		s.addEntry(parts[index].entry)
		s.added.Inc()
	}
	return err
}

// divideRequest returns an encoded file for each service of request.
func (s *Spool) divideRequest(request []byte, receivedAt time.Time) (parts []part) {
	indexes := map[uint64]int{}
	otlp.VisitResources(request, func(serviceName, field []byte) {
		serviceHash := hashName(string(serviceName))
		if index, isKnown := indexes[serviceHash]; isKnown {
			parts[index].data = append(parts[index].data, field...)
			return
		}
		indexes[serviceHash] = len(parts)
		parts = append(parts, part{service: string(serviceName), data: slices.Clip(field)})
	})
	sequence := s.lastSequence.Add(1)
	for index := range parts {
		p := &parts[index]
		p.entry = entry{sequence: sequence, serviceHash: hashName(p.service), receivedAt: receivedAt}
		p.requestSize, p.data = len(p.data), encodeFile(p.service, receivedAt, p.data)
		p.size = roundToBlocks(int64(len(p.data)))
	}
	return parts
}

func (s *Spool) acquireSpace(parts []part) error {
	for index, p := range parts {
		if !s.space.Acquire(p.getServiceKey(), p.size) {
			s.releaseSpace(parts[:index])
			return fmt.Errorf("the agent's spool of %d bytes is full for service %q", s.config.MaxSize, truncateName(p.service))
		}
	}
	return nil
}

func (s *Spool) releaseSpace(parts []part) {
	for _, p := range parts {
		s.space.Add(p.getServiceKey(), -p.size)
	}
}

// writeParts writes all of parts, or removes them and releases their space.
func (s *Spool) writeParts(parts []part) error {
	disk := s.config.Host.Disk
	var err error
	for index := 0; index < len(parts) && err == nil; index++ {
		err = host.WriteTemporaryFile(disk, s.getPath(parts[index].entry), parts[index].data)
	}
	// No rename may survive a power loss without the temporary names that show the request to be uncommitted.
	if err == nil && len(parts) > 1 {
		err = host.SyncDirectory(disk, s.config.Directory)
	}
	renameCount := 0
	for ; renameCount < len(parts) && err == nil; renameCount++ {
		path := s.getPath(parts[renameCount].entry)
		err = disk.Rename(path+host.TemporarySuffix, path)
	}
	if err == nil {
		err = host.SyncDirectory(disk, s.config.Directory)
	}
	if err == nil {
		return nil
	}
	s.releaseSpace(parts)
	entries := make([]entry, len(parts))
	for index, p := range parts {
		entries[index] = p.entry
	}
	if renameCount > 0 && (s.undoCommit(entries) != nil || s.removeFinalFiles(entries) != nil) {
		return fmt.Errorf("the agent cannot write to its spool: %w, and %w", err, ErrNotRemoved)
	}
	_ = s.removeTemporaryFiles(entries) // Open removes those that remain.
	return fmt.Errorf("the agent cannot write to its spool: %w", err)
}

// undoCommit gives the first of several files its temporary name again, so that a failed removal leaves no committed
// part of their request.
func (s *Spool) undoCommit(entries []entry) error {
	if len(entries) == 1 {
		return nil
	}
	disk, path := s.config.Host.Disk, s.getPath(entries[0])
	if err := disk.Rename(path, path+host.TemporarySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return host.SyncDirectory(disk, s.config.Directory)
}

// removeFinalFiles syncs the directory, so that removeTemporaryFiles cannot commit the rest of a request.
func (s *Spool) removeFinalFiles(entries []entry) (err error) {
	for _, removed := range entries {
		err = errors.Join(err, removeIfPresent(s.config.Host.Disk, s.getPath(removed)))
	}
	return errors.Join(err, host.SyncDirectory(s.config.Host.Disk, s.config.Directory))
}

func (s *Spool) removeTemporaryFiles(entries []entry) (err error) {
	for _, removed := range entries {
		err = errors.Join(err, removeIfPresent(s.config.Host.Disk, s.getPath(removed)+host.TemporarySuffix))
	}
	return err
}

func (s *Spool) getPath(e entry) string {
	return s.config.Host.Disk.PathJoin(s.config.Directory, e.getFileName())
}
