package raftstore

import (
	"errors"
	"fmt"
	"syscall"

	"flowdedup/internal/platform/notify"
)

// pebbleLogger implements pebble.Logger. A fatal error fails the store instead of ending the process.
type pebbleLogger struct {
	store *Store
	// fatal is signalled after the store has failed.
	fatal notify.Signal
}

// fatalError matches its cause only as a failed or full disk, neither of which quarantines the store.
type fatalError struct {
	message string
	cause   error
}

func (e fatalError) Error() string { return e.message }

func (e fatalError) Is(target error) bool {
	return (target == syscall.EIO || target == syscall.ENOSPC) && errors.Is(e.cause, target)
}

// Infof logs at debug level, because Pebble's information describes routine steps.
func (l pebbleLogger) Infof(format string, values ...any) {
	l.store.logger.Debug(fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.store.logger.Error(fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Fatalf(format string, values ...any) {
	failure := fatalError{message: fmt.Sprintf(format, values...)}
	for _, value := range values {
		if cause, isError := value.(error); isError {
			failure.cause = cause
		}
	}
	_ = l.store.RecordFailure(failure)
	l.fatal.NotifyOne()
}
