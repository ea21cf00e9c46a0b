package host

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// LastingErrorTime is how long reads must keep failing before their data counts as damaged.
	LastingErrorTime = 20 * time.Second
	// A series of errors counts at most one per errorSampleInterval, needs minLastingErrorCount, and ends after
	// maxErrorGap without one.
	errorSampleInterval  = time.Second
	minLastingErrorCount = 5
	maxErrorGap          = 15 * time.Second

	writeProbeName = "write-probe"
)

// IsMediaError reports whether err is how the operating system reports a bad sector or a failed file system checksum.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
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
	count               int
	isProbing           bool
	class               ReadErrorClass
}

// RecordError classifies a media error that a read has just returned. It may write a temporary file to directory.
func (t *ReadErrorTracker) RecordError(disk vfs.FS, directory string) ReadErrorClass {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.lastTime) > maxErrorGap {
		t.count, t.class = 0, TransientError
	}
	if t.isProbing || now.Sub(t.lastTime) < errorSampleInterval {
		return t.class
	}
	t.isProbing, t.lastTime = true, now
	t.mutex.Unlock()
	err := probeWrites(disk, disk.PathJoin(directory, writeProbeName))
	t.mutex.Lock()
	if t.isProbing = false; t.count == 0 {
		t.firstTime = now
	}
	switch t.count++; {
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
		if err = read(); !IsMediaError(err) {
			return false, err
		}
		if class := t.RecordError(disk, directory); class != TransientError {
			return class == LastingError, err
		}
	}
}

func probeWrites(disk vfs.FS, path string) error {
	if err := WriteFile(disk, path, []byte{0}); err != nil {
		return err
	}
	return disk.Remove(path)
}
