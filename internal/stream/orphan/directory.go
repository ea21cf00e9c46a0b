// Package orphan returns to a cluster the requests that a node has acknowledged outside the cluster's history. See
// bootstrap.Exclusion. The node moves their logs to a directory of their own, and resends them like a retrying client.
package orphan

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/stream/epochlog"
)

// Directory holds the logs that have yet to be resent, and their bootstrap.Exclusion.
type Directory struct {
	Disk vfs.FS
	Path string
}

func (d Directory) getExclusionPath() string { return d.Disk.PathJoin(d.Path, "exclusion.json") }

// loadExclusion returns fs.ErrNotExist if there is nothing to resend.
func (d Directory) loadExclusion() (exclusion bootstrap.Exclusion, err error) {
	data, err := host.ReadFile(d.Disk, d.getExclusionPath())
	if err == nil {
		err = json.Unmarshal(data, &exclusion)
	}
	if err != nil {
		return exclusion, fmt.Errorf("read %s: %w", d.getExclusionPath(), err)
	}
	return exclusion, nil
}

// AddLogs moves the logs of exclusion out of sources, which must not be in use. After a crash, it can be repeated.
func (d Directory) AddLogs(sources []*epochlog.Store, exclusion bootstrap.Exclusion) error {
	logs := map[epochlog.File]*epochlog.Store{}
	for _, source := range sources {
		files, err := source.ListFiles()
		if err != nil {
			return err
		}
		for _, file := range files {
			if file.Kind == epochlog.LogFile && file.Epoch >= exclusion.FirstEpoch &&
				slices.Contains(exclusion.Streams, file.Stream) {
				logs[file] = source
			}
		}
	}
	if len(logs) == 0 && exclusion.HasAllLogs {
		return nil
	}
	destination, err := epochlog.Open(d.Disk, d.Path, nil)
	if err != nil {
		return err
	}
	if pending, err := d.loadExclusion(); err == nil {
		exclusion.AddArrivals(pending.Arrivals)
	}
	data, err := json.Marshal(exclusion)
	if err != nil {
		return err
	}
	if err := host.WriteFile(d.Disk, d.getExclusionPath(), data); err != nil {
		return err
	}
	for file, source := range logs {
		if err := source.MoveFile(file, destination); err != nil {
			return err
		}
	}
	return host.SyncDirectory(d.Disk, d.Path)
}
