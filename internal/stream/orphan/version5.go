package orphan

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/stream/epochlog"
)

// A release of format version 5 moved released logs to RecorderConfig.RetainDirectory while the cluster might have
// continued elsewhere. After an upgrade they are still resent, until that release would have deleted them.

const (
	maxRetainedAge = 24 * time.Hour
	// retainedCheckInterval is the time between two listings of the directory.
	retainedCheckInterval = 10 * time.Second
)

// openRetainedLogs returns nil if the directory does not exist.
func (r *Recorder) openRetainedLogs() (*epochlog.Store, error) {
	if _, err := r.Orphans.Disk.Stat(r.RetainDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return epochlog.Open(r.Orphans.Disk, r.RetainDirectory, nil)
}

// deleteRetainedLogs deletes the logs that state no longer needs, and the directory with the last of them.
func (r *Recorder) deleteRetainedLogs(state *state.State) (isDone bool, err error) {
	store, err := r.openRetainedLogs()
	if store == nil {
		return err == nil, err
	}
	files, err := store.ListFiles()
	if err != nil {
		return false, err
	}
	mayHaveDiverged := state.HasDownMember() ||
		state.ColdStartTime != 0 && state.Time < state.ColdStartTime.Add(maxRetainedAge)
	firstEpoch := state.Settings.GetEpoch(state.Time.Add(-min(maxRetainedAge, state.Limits.Retention)))
	isDone = true
	for _, file := range files {
		if mayHaveDiverged && file.Epoch >= firstEpoch {
			isDone = false
		} else if err := store.RemoveFile(file); err != nil {
			return false, err
		}
	}
	if !isDone {
		return false, nil
	}
	return true, r.Orphans.Disk.RemoveAll(r.RetainDirectory)
}

// ExpireRetainedLogs calls deleteRetainedLogs until it is done, and then waits until ctx ends.
func (r *Recorder) ExpireRetainedLogs(ctx context.Context, view state.View) error {
	for host.Sleep(ctx, retainedCheckInterval) == nil {
		isDone, err := r.deleteRetainedLogs(view.GetState())
		if err != nil {
			r.Logger.Warn("cannot delete a retained log", "error", err)
		} else if isDone {
			<-ctx.Done()
		}
	}
	return nil
}
