package host

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// LastingErrorTime is how long reads must keep failing before their data counts as damaged.
	LastingErrorTime = 20 * time.Second
	// A series of errors counts at most one per errorSampleInterval, also for the time that a read takes to fail. It needs
	// minLastingErrorCount, and ends if no failed read starts within maxErrorGap of its last error.
	errorSampleInterval  = time.Second
	minLastingErrorCount = 5
	maxErrorGap          = 15 * time.Second

	writeProbeName = "write-probe"
)

// ErrDamagedFile means that a file exists, but that its reads fail with a LastingError or its content is invalid.
var ErrDamagedFile = errors.New("the file is damaged")

// IsMediaError reports whether err is how the operating system reports a bad sector or a corrupt file system structure.
func IsMediaError(err error) bool {
	return err != nil && slices.ContainsFunc(mediaErrors, func(code syscall.Errno) bool { return errors.Is(err, code) })
}

// ReadErrorClass tells whether a repeated read may succeed.
type ReadErrorClass int

const (
	// TransientError has not lasted for LastingErrorTime yet.
	TransientError ReadErrorClass = iota
	// LastingError has lasted on a disk that accepts writes, so the data is damaged.
	LastingError
	// DiskError is that of a disk that fails writes too. Its data may be intact once the disk works again.
	DiskError
)

// ReadErrorTracker distinguishes bad sectors from an outage of the disk, after which data that was given up would have
// been readable. The zero value has seen no error. It is safe for concurrent use.
type ReadErrorTracker struct {
	mutex               sync.Mutex
	firstTime, lastTime time.Time
	// gapStart is the end of the last probe, which may have waited behind the drive's retries.
	gapStart  time.Time
	count     int
	isProbing bool
	class     ReadErrorClass
}

// RecordError classifies the media error with which a read that began at startTime has just ended. It may write a
// temporary file to directory.
func (t *ReadErrorTracker) RecordError(disk vfs.FS, directory string, startTime time.Time) ReadErrorClass {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if !t.isProbing && startTime.Sub(t.gapStart) > maxErrorGap {
		t.count, t.class = 0, TransientError
	}
	if t.isProbing || now.Sub(t.lastTime) < errorSampleInterval {
		return t.class
	}
	sampleCount := max(1, int(min(now.Sub(startTime), now.Sub(t.lastTime))/errorSampleInterval))
	t.isProbing, t.lastTime = true, now
	t.mutex.Unlock()
	err := probeWrites(disk, disk.PathJoin(directory, writeProbeName))
	t.mutex.Lock()
	t.gapStart = time.Now()
	if t.isProbing = false; t.count == 0 {
		t.firstTime = now
	}
	switch t.count += sampleCount; {
	case err != nil && !IsDiskFull(err):
		t.count, t.class = 0, DiskError
	case t.count >= minLastingErrorCount && now.Sub(t.firstTime) >= LastingErrorTime:
		t.class = LastingError
	default:
		t.class = TransientError
	}
	return t.class
}

// RepeatRead calls read until its error is no TransientError, and reports whether it is a LastingError.
func (t *ReadErrorTracker) RepeatRead(disk vfs.FS, directory string, read func() error) (isLasting bool, err error) {
	for ; ; time.Sleep(errorSampleInterval) {
		startTime := time.Now()
		if err = read(); !IsMediaError(err) {
			return false, err
		}
		if class := t.RecordError(disk, directory, startTime); class != TransientError {
			return class == LastingError, err
		}
	}
}

// ReadFileOrDetectDamage is ReadFile, but repeats a read that fails with a TransientError. It reports a LastingError as
// ErrDamagedFile, unless no other file of the directory can be read either, which is an outage of the disk.
func ReadFileOrDetectDamage(disk vfs.FS, path string) (data []byte, err error) {
	isLasting, err := new(ReadErrorTracker).RepeatRead(disk, disk.PathDir(path), func() (err error) {
		data, err = ReadFile(disk, path)
		return err
	})
	if isLasting && !areOtherFilesUnreadable(disk, path) {
		err = fmt.Errorf("%w: %w", ErrDamagedFile, err)
	}
	return data, err
}

// areOtherFilesUnreadable is false if the directory of path has no other file with content.
func areOtherFilesUnreadable(disk vfs.FS, path string) (hasFailed bool) {
	names, err := disk.List(disk.PathDir(path))
	for _, name := range names {
		other := disk.PathJoin(disk.PathDir(path), name)
		if info, err := disk.Stat(other); other == path || err == nil && (info.IsDir() || info.Size() == 0) {
			continue
		}
		if _, err := ReadFile(disk, other); err == nil {
			return false
		}
		hasFailed = true
	}
	return hasFailed || err != nil
}

func probeWrites(disk vfs.FS, path string) error {
	if err := WriteFile(disk, path, []byte{0}); err != nil {
		return err
	}
	return disk.Remove(path)
}
