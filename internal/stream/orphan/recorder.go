package orphan

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const recordInterval = time.Second

// RecorderConfig holds the dependencies of a Recorder.
type RecorderConfig struct {
	Orphans                                       Directory
	HistoryPath, StreamDirectory, RetainDirectory string
	Process                                       model.Process
	Logger                                        *slog.Logger
}

// Recorder keeps what a node needs if its history turns out not to be the cluster's: the metadata.WriterHistory and,
// while shouldRetainLogs is true, the logs that the node has written and released.
type Recorder struct {
	RecorderConfig
	retainedBytes atomic.Int64
	// lock protects the remaining fields, and is held during disk operations.
	lock     *semaphore.Weighted
	history  metadata.WriterHistory
	isDirty  bool
	retained *retainedLogs
}

// OpenRecorder reads what earlier processes have recorded.
func OpenRecorder(config RecorderConfig) *Recorder {
	r := &Recorder{RecorderConfig: config, lock: semaphore.NewWeighted(1)}
	data, err := host.ReadFile(r.Orphans.Disk, r.HistoryPath)
	if err == nil {
		r.history, err = metadata.DecodeWriterHistory(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.Logger.Error("cannot read the streams of earlier processes", "path", r.HistoryPath, "error", err)
	}
	r.retained = &retainedLogs{disk: r.Orphans.Disk, path: r.RetainDirectory}
	if err := r.retained.loadFiles(); err != nil {
		r.Logger.Error("cannot list the retained logs", "path", r.RetainDirectory, "error", err)
	}
	r.updateRetainedBytes()
	return r
}

// updateHistory calls change, and stores the history if that returns true or an earlier write has failed. A failed
// write stops nothing, because a full disk recovers only by releasing logs.
func (r *Recorder) updateHistory(ctx context.Context, change func() bool) error {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	if change() || r.isDirty {
		err := r.saveHistory()
		if err != nil && !r.isDirty {
			r.Logger.Warn("cannot store the list of this node's streams", "error", err)
		}
		r.isDirty = err != nil
	}
	r.updateRetainedBytes()
	return nil
}

func (r *Recorder) updateRetainedBytes() {
	if r.retained.store != nil {
		r.retainedBytes.Store(r.retained.store.GetStoredBytes())
	}
}

// GetRetainedBytes returns the size of the retained logs without blocking on the disk.
func (r *Recorder) GetRetainedBytes() int64 { return r.retainedBytes.Load() }

func (r *Recorder) saveHistory() error {
	return host.WriteFile(r.Orphans.Disk, r.HistoryPath, r.history.EncodeFile())
}

// Run records new terms and deletes retained logs until ctx ends. getFreeBytes receives the size of those logs, and
// returns the disk space that would be spare without them.
func (r *Recorder) Run(ctx context.Context, service *metadata.Service, getFreeBytes func(int64) int64) (err error) {
	for err == nil && host.Sleep(ctx, recordInterval) == nil {
		err = r.updateHistory(ctx, func() bool {
			cluster := service.GetInstance()
			if cluster.State.IsRegistered(r.Process) {
				freeInodeCount := host.GetFreeInodeCount(r.Orphans.Disk, r.RetainDirectory)
				if err := r.retained.deleteExcess(cluster.State, getFreeBytes, freeInodeCount); err != nil {
					r.Logger.Warn("cannot delete a retained log", "error", err)
				}
			}
			return r.history.RecordState(cluster, r.Process)
		})
	}
	return err
}

// Catalog is a metadata.StreamCatalog that records each stream before its first request.
type Catalog struct {
	*metadata.Service
	Recorder *Recorder
}

// OpenStream implements metadata.StreamCatalog.
func (c Catalog) OpenStream(ctx context.Context, follower model.Process) (*metadata.Stream, error) {
	stream, err := c.Service.OpenStream(ctx, follower)
	if err != nil {
		return nil, err
	}
	r := c.Recorder
	return stream, r.updateHistory(ctx, func() bool { return r.history.RecordState(c.GetInstance(), r.Process) })
}

// ReleaseLog implements stream.Config.ReleaseLog.
func (c Catalog) ReleaseLog(store *epochlog.Store, file epochlog.File) error {
	r, state, isRetained := c.Recorder, c.GetState(), false
	err := r.updateHistory(context.Background(), func() bool {
		stream := r.history.FindStream(file.Stream)
		if stream == nil || store.GetFileSize(file) == 0 {
			return false
		}
		isRetained = shouldRetainLogs(state) && r.retained.addFile(store, file) == nil
		if file.Epoch < stream.ReleasedBefore {
			return false
		}
		// One write covers all logs that exist now.
		stream.ReleasedBefore = file.Epoch + 1
		if ends, err := findLogEnds(store); err == nil {
			stream.ReleasedBefore = max(stream.ReleasedBefore, ends[file.Stream])
		}
		return true
	})
	if err != nil || isRetained {
		return err
	}
	return store.RemoveFile(file)
}

// findLogEnds returns the epoch after the last log of each stream in stores.
func findLogEnds(stores ...*epochlog.Store) (map[model.StreamID]model.Epoch, error) {
	ends := map[model.StreamID]model.Epoch{}
	for _, store := range stores {
		files, err := store.ListFiles()
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			if file.Kind == epochlog.LogFile && file.Epoch >= ends[file.Stream] && store.GetFileSize(file) > 0 {
				ends[file.Stream] = file.Epoch + 1
			}
		}
	}
	return ends, nil
}

// CollectLogs moves the logs that cluster lacks to r.Orphans, with those of processExclusion unless that is nil. It
// reports whether cluster lacks any stream. Neither r nor the stream directory may be in use.
func (r *Recorder) CollectLogs(cluster metadata.Instance, processExclusion *metadata.Exclusion) (bool, error) {
	if len(r.history.Streams) == 0 && processExclusion == nil {
		return false, nil
	}
	streams, err := epochlog.Open(r.Orphans.Disk, r.StreamDirectory, nil)
	if err != nil {
		return false, err
	}
	sources := []*epochlog.Store{streams}
	if r.retained.store != nil {
		sources = append(sources, r.retained.store)
	}
	logEnds, err := findLogEnds(sources...)
	if err == nil && processExclusion != nil {
		err = r.Orphans.AddLogs(sources, *processExclusion)
	}
	exclusion := r.history.FindExclusion(cluster, logEnds)
	if err != nil || exclusion == nil {
		return processExclusion != nil, err
	}
	if err := errors.Join(r.Orphans.AddLogs(sources, *exclusion), r.retained.loadFiles()); err != nil {
		return true, err
	}
	// The cluster can use the same IDs for other streams.
	r.history.Streams = slices.DeleteFunc(r.history.Streams, func(stream *metadata.WrittenStream) bool {
		return slices.Contains(exclusion.Streams, stream.ID)
	})
	return true, r.saveHistory()
}
