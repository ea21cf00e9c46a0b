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

// An archive that does not answer delays a node with an empty directory by nodeProbeTimeout.
const (
	newClusterProbeTimeout = 10 * time.Second
	nodeProbeTimeout       = 2 * time.Second
)

// openArchive returns nil without --archive-url. The archive must not keep a member from starting or rejoining. So it
// is probed only while dataDirectory is empty. Only a wrong setting is then an error, unless createsCluster is true.
func (f *nodeFlags) openArchive(
	ctx context.Context, dataDirectory string, createsCluster bool,
) (host.ObjectStore, error) {
	if f.ArchiveURL == "" && f.ArchiveRetention != 0 {
		return nil, errors.New("--archive-retention requires --archive-url")
	} else if f.ArchiveURL == "" {
		return nil, nil
	}
	store, err := objectstore.Open(f.ArchiveURL, os.Getenv)
	if err != nil {
		return nil, fmt.Errorf("--archive-url: %w", err)
	}
	if entries, _ := os.ReadDir(dataDirectory); len(entries) > 0 { // The node reports an unreadable directory.
		return store, nil
	}
	timeout := nodeProbeTimeout
	if createsCluster {
		timeout = newClusterProbeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err = objectstore.CheckAccess(ctx, store); err != nil && (createsCluster || objectstore.IsSettingError(err)) {
		return nil, fmt.Errorf("--archive-url: %w", err)
	}
	return store, nil
}
