package orphan

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/state"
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

// Recorder stores the bootstrap.WriterHistory, which a node needs if its history turns out not to be the cluster's.
type Recorder struct {
	RecorderConfig
	// lock protects the remaining fields, and is held during disk operations.
	lock    *semaphore.Weighted
	history bootstrap.WriterHistory
	isDirty bool
}

// OpenRecorder reads what earlier processes have recorded.
func OpenRecorder(config RecorderConfig) *Recorder {
	r := &Recorder{RecorderConfig: config, lock: semaphore.NewWeighted(1)}
	for _, path := range r.listHistoryPaths() {
		data, err := host.ReadFile(r.Orphans.Disk, path)
		if err == nil {
			r.history, err = bootstrap.DecodeWriterHistory(data)
		}
		if err == nil {
			break
		}
		if !errors.Is(err, fs.ErrNotExist) {
			r.Logger.Error("cannot read the streams of earlier processes", "path", path, "error", err)
			r.isDirty = true
		}
	}
	return r
}

// listHistoryPaths returns two paths, because no other node has this information.
func (r *Recorder) listHistoryPaths() []string {
	return []string{r.HistoryPath, r.HistoryPath + "-copy"}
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
	return nil
}

func (r *Recorder) saveHistory() error {
	data := r.history.EncodeFile()
	for _, path := range r.listHistoryPaths() {
		if err := host.WriteFile(r.Orphans.Disk, path, data); err != nil {
			return err
		}
	}
	return nil
}

// Run records new terms until ctx ends.
func (r *Recorder) Run(ctx context.Context, service *metadata.Service) (err error) {
	for err == nil && host.Sleep(ctx, recordInterval) == nil {
		err = r.updateHistory(ctx, func() bool {
			return r.history.RecordState(service.Bootstrap.GetIncarnation(), r.Process)
		})
	}
	return err
}

// Catalog is a state.StreamCatalog that records each stream before its first request.
type Catalog struct {
	*metadata.Service
	Recorder *Recorder
}

// OpenStream implements state.StreamCatalog.
func (c Catalog) OpenStream(ctx context.Context, follower model.Process) (*state.Stream, error) {
	stream, err := c.Service.OpenStream(ctx, follower)
	if err != nil {
		return nil, err
	}
	r := c.Recorder
	return stream, r.updateHistory(ctx, func() bool {
		return r.history.RecordState(c.Bootstrap.GetIncarnation(), r.Process)
	})
}

// RecordRelease implements stream.Config.RecordRelease.
func (c Catalog) RecordRelease(store *epochlog.Store, file epochlog.File) error {
	r := c.Recorder
	return r.updateHistory(context.Background(), func() bool {
		stream := r.history.FindStream(file.Stream)
		if stream == nil || store.GetFileSize(file) == 0 || file.Epoch < stream.ReleasedBefore {
			return false
		}
		// One write covers all logs that exist now.
		stream.ReleasedBefore = file.Epoch + 1
		if ends, err := findLogEnds(store); err == nil {
			stream.ReleasedBefore = max(stream.ReleasedBefore, ends[file.Stream])
		}
		return true
	})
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
func (r *Recorder) CollectLogs(cluster bootstrap.Incarnation, processExclusion *bootstrap.Exclusion) (bool, error) {
	if len(r.history.Streams) == 0 && processExclusion == nil {
		return false, nil
	}
	streams, err := epochlog.Open(r.Orphans.Disk, r.StreamDirectory, nil)
	if err != nil {
		return false, err
	}
	sources := []*epochlog.Store{streams}
	retained, err := r.openRetainedLogs()
	if err != nil {
		r.Logger.Error("cannot list the retained logs", "path", r.RetainDirectory, "error", err)
	} else if retained != nil {
		sources = append(sources, retained)
	}
	logEnds, err := findLogEnds(sources...)
	if err == nil && processExclusion != nil {
		err = r.Orphans.AddLogs(sources, *processExclusion)
	}
	exclusion := r.history.FindExclusion(cluster, logEnds)
	if err != nil || exclusion == nil {
		return processExclusion != nil, err
	}
	if err := r.Orphans.AddLogs(sources, *exclusion); err != nil {
		return true, err
	}
	// The cluster can use the same IDs for other streams.
	r.history.Streams = slices.DeleteFunc(r.history.Streams, func(stream *bootstrap.WrittenStream) bool {
		return slices.Contains(exclusion.Streams, stream.ID)
	})
	return true, r.saveHistory()
}
