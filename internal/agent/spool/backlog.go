package spool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// The functions of this file need no lock, and work whether or not an agent uses the directory.

// Backlog describes the files of one service.
type Backlog struct {
	// Service is "#" and the hash in the files' names if no header is readable.
	Service      string `json:"service"`
	RequestCount int    `json:"requests"`
	Size         int64  `json:"bytes"`
	// OldestTime is the host's wall clock when the oldest readable file was added.
	OldestTime time.Time `json:"oldest"`

	entries []entry
}

// ListBacklogs returns the services that have files in directory, largest first, and then by name.
func ListBacklogs(disk vfs.FS, directory string) ([]*Backlog, error) {
	entries, err := listEntries(disk, directory)
	backlogs, backlogsByHash := []*Backlog{}, map[uint64]*Backlog{}
	for _, listed := range entries {
		backlog := backlogsByHash[listed.serviceHash]
		if backlog == nil {
			backlog = &Backlog{Service: fmt.Sprintf("#%016x", listed.serviceHash)}
			backlogs, backlogsByHash[listed.serviceHash] = append(backlogs, backlog), backlog
		}
		backlog.RequestCount++
		backlog.Size, backlog.entries = backlog.Size+listed.size, append(backlog.entries, listed)
		if backlog.OldestTime.IsZero() {
			decoded, err := readHeader(disk, disk.PathJoin(directory, listed.getFileName()))
			if err == nil && hashName(decoded.service) == listed.serviceHash {
				backlog.Service, backlog.OldestTime = decoded.service, decoded.receivedAt.UTC()
			}
		}
	}
	slices.SortFunc(backlogs, func(first, second *Backlog) int {
		return cmp.Or(cmp.Compare(second.Size, first.Size), cmp.Compare(first.Service, second.Service))
	})
	return backlogs, err
}

// DropService deletes the files of the Backlog with the name service, and returns that. A running agent frees their
// space at the service's next replay.
func DropService(disk vfs.FS, directory, service string) (*Backlog, error) {
	backlogs, err := ListBacklogs(disk, directory)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(backlogs, func(backlog *Backlog) bool { return backlog.Service == service })
	if index < 0 {
		return nil, fmt.Errorf("the spool %s has no requests of service %q", directory, service)
	}
	for _, dropped := range backlogs[index].entries {
		if err := removeIfPresent(disk, disk.PathJoin(directory, dropped.getFileName())); err != nil {
			return nil, err
		}
	}
	return backlogs[index], host.SyncDirectory(disk, directory)
}
