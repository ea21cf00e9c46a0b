package bootstrap

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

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
	stored.IncarnationID, stored.IsRestored, stored.DivergedFrom = id, true, nil
	// The location takes precedence, so this write is the one that commits.
	if err := files.WriteLocation(stored); err != nil {
		return err
	}
	return files.WriteRecord(&record.Record, id)
}
