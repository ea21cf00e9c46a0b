package orphan

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/stream/epochlog"
)

const (
	// retainedSpaceDivisor is the share of the free disk space, and of the free inodes, that retained logs may take.
	retainedSpaceDivisor = 4
	// maxRetainedAge bounds the number of files.
	maxRetainedAge = 24 * time.Hour
	// maxDeletionCount bounds the time for which one call of deleteExcess delays the opening of a stream.
	maxDeletionCount = 128
	// listingInterval is the time for which a log that another program has deleted can still count.
	listingInterval = time.Minute
)

// shouldRetainLogs reports whether the cluster may have continued elsewhere: on a member that is down or, if the last
// cold start was from old disks, on nodes that state does not list.
func shouldRetainLogs(state *metadata.State) bool {
	return state.HasDownMember() || state.ColdStartTime != 0 && state.Time < state.ColdStartTime.Add(maxRetainedAge)
}

// retainedLogs holds released logs while shouldRetainLogs is true.
type retainedLogs struct {
	disk vfs.FS
	path string
	// store is nil until the directory exists.
	store *epochlog.Store
	// files is in ascending order of epoch.
	files    []epochlog.File
	listedAt time.Time
}

func compareFiles(a, b epochlog.File) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Stream, b.Stream))
}

func (l *retainedLogs) loadFiles() error {
	if _, err := l.disk.Stat(l.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return l.openStore()
}

func (l *retainedLogs) openStore() (err error) {
	if l.store, err = epochlog.Open(l.disk, l.path, nil); err == nil {
		l.files, err = l.store.ListFiles()
		slices.SortFunc(l.files, compareFiles)
	}
	return err
}

func (l *retainedLogs) addFile(source *epochlog.Store, file epochlog.File) error {
	if l.store == nil {
		if err := l.openStore(); err != nil {
			return err
		}
	}
	if err := source.MoveFile(file, l.store); err != nil {
		return err
	}
	if index, isFound := slices.BinarySearchFunc(l.files, file, compareFiles); !isFound {
		l.files = slices.Insert(l.files, index, file)
	}
	return nil
}

// deleteExcess deletes the oldest logs until the rest are within the limits, and all of them unless shouldRetainLogs.
func (l *retainedLogs) deleteExcess(
	state *metadata.State, getFreeBytes func(retainedBytes int64) int64, freeInodeCount int64,
) error {
	if len(l.files) > 0 && time.Since(l.listedAt) >= listingInterval {
		l.listedAt = time.Now()
		_, _ = l.store.ListFiles() // This updates GetStoredBytes. RemoveFile reports a failed disk.
	}
	maxFileCount := int((freeInodeCount + int64(len(l.files))) / retainedSpaceDivisor)
	firstEpoch := state.Settings.GetEpoch(state.Time.Add(-min(maxRetainedAge, state.Limits.Retention)))
	isNeeded := len(l.files) > 0 && shouldRetainLogs(state)
	for range min(len(l.files), maxDeletionCount) {
		size := l.store.GetStoredBytes()
		if isNeeded && l.files[0].Epoch >= firstEpoch && len(l.files) <= maxFileCount &&
			size <= getFreeBytes(size)/retainedSpaceDivisor {
			break
		}
		if err := l.store.RemoveFile(l.files[0]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		l.files = l.files[1:]
	}
	return nil
}
