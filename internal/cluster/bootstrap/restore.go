package bootstrap

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// RestoreDirectory makes the data directory of node, which must not be running, part of the incarnation name. It can be
// repeated until the node has joined.
func RestoreDirectory(disk vfs.FS, path string, node model.NodeID, name string) error {
	files := Directory{disk, path}
	record, err := files.ReadRecord()
	if err != nil {
		return fmt.Errorf("%w: if the other directories of the backup are intact, empty this one instead", err)
	}
	if record == nil {
		return fmt.Errorf("%s belongs to no cluster, so its node joins its seeds' incarnation by itself", path)
	}
	stored, _, err := files.ReadLocation(record, node)
	if err != nil {
		return err
	}
	id := xxh3.HashStringSeed(name, record.Configuration.ClusterID) | 1
	if stored.IncarnationID == id && !stored.IsRestored {
		return fmt.Errorf("the node of %s has run in the incarnation %q, so a restore needs another name", path, name)
	}
	if err := files.syncTree(); err != nil {
		return err
	}
	stored.IncarnationID, stored.IsRestored, stored.DivergedFrom = id, true, nil
	// The location takes precedence, so this write is the one that commits.
	if err := files.WriteLocation(stored); err != nil {
		return err
	}
	return files.WriteRecord(&record.Record, id)
}

// syncTree makes a copied directory durable. Programs such as tar and cp sync nothing, and a node's new writes depend
// on the files that it finds.
func (d Directory) syncTree() error {
	// Without permission for the parent, the directory is a mount point or was created long before.
	if err := host.SyncDirectory(d.Disk, d.getPath("..")); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return syncPath(d.Disk, d.Path)
}

// syncPath syncs path and everything below it. It skips what a compaction deletes meanwhile, and the lost+found of a
// mount point. Closing LOCK would release this process's lock.
func syncPath(disk vfs.FS, path string) (err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			err = nil
		}
	}()
	info, err := disk.Stat(path)
	if err != nil || disk.PathBase(path) == "LOCK" {
		return err
	}
	if !info.IsDir() {
		file, err := disk.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	names, err := disk.List(path)
	for _, name := range names {
		err = errors.Join(err, syncPath(disk, disk.PathJoin(path, name)))
	}
	return errors.Join(err, host.SyncDirectory(disk, path))
}
