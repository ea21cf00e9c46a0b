package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/objectstore"
)

// An archive that does not answer delays a restart by restartProbeTimeout.
const (
	firstProbeTimeout   = 10 * time.Second
	restartProbeTimeout = 2 * time.Second
)

// openArchive returns nil without --archive-url. An unavailable archive is an error only while dataDirectory is empty,
// because it must not keep a member from restarting.
func (f *nodeFlags) openArchive(ctx context.Context, dataDirectory string) (host.ObjectStore, error) {
	if f.ArchiveURL == "" && f.ArchiveRetention != 0 {
		return nil, errors.New("--archive-retention requires --archive-url")
	} else if f.ArchiveURL == "" {
		return nil, nil
	}
	store, err := objectstore.Open(f.ArchiveURL, os.Getenv)
	if err != nil {
		return nil, fmt.Errorf("--archive-url: %w", err)
	}
	entries, _ := os.ReadDir(dataDirectory) // The node reports an unreadable directory.
	timeout, isRestart := firstProbeTimeout, len(entries) > 0
	if isRestart {
		timeout = restartProbeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = objectstore.CheckAccess(ctx, store)
	if err == nil || isRestart && errors.Is(err, objectstore.ErrUnavailable) {
		return store, nil
	}
	return nil, fmt.Errorf("--archive-url: %w", err)
}
