package node

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/admin"
	"flowdedup/internal/stream/epochlog"
)

// getDiskReport lists the directories themselves, so it also finds files that no component knows.
func (n *Node) getDiskReport() (report *admin.DiskReport, err error) {
	running, err := n.getServingPipeline()
	if err != nil {
		return nil, err
	}
	listNames := func(directory string) []string {
		names, listError := listDurably(n.Host.Disk, directory)
		err = errors.Join(err, listError)
		return names
	}
	report = &admin.DiskReport{OldestLogs: map[string]model.Time{}}
	report.Shards, err = running.eraser.ListProgress()
	settings := n.metadata.GetState().Settings
	for _, directory := range []string{n.getPath("streams"), n.getPath("retained"), n.getPath("orphans")} {
		for _, name := range listNames(directory) {
			if file, isValid := epochlog.ParseFileName(name); isValid && file.MayHaveSpans() {
				start := settings.GetEpochStart(file.Epoch)
				report.OldestLogs[directory] = min(start, cmp.Or(report.OldestLogs[directory], start))
			}
		}
	}
	for _, name := range listNames(n.getPath("raft")) {
		directory := n.Host.Disk.PathJoin(n.getPath("raft"), name)
		isRowFile := func(name string) bool { return path.Ext(name) == ".rows" }
		if strings.HasPrefix(name, "quarantine-") && slices.ContainsFunc(listNames(directory), isRowFile) {
			report.Quarantines = append(report.Quarantines, directory)
		}
	}
	return report, err
}

// listDurably returns the names in directory, which may be absent. No power loss brings back a file that they lack.
func listDurably(disk vfs.FS, directory string) ([]string, error) {
	names, err := disk.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, host.SyncDirectory(disk, disk.PathDir(directory))
	}
	return names, errors.Join(err, host.SyncDirectory(disk, directory))
}
