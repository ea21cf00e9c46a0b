package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/platform/host"
)

// RestoreDirectory is bootstrap.RestoreDirectory for a directory that this build reads and no node is using.
func RestoreDirectory(disk vfs.FS, directory, incarnation string) error {
	path := getIdentityPath(disk, directory)
	identity, err := readIdentity(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not the data directory of a node: %w", directory, err)
	}
	if err != nil && !errors.Is(err, host.ErrDamagedFile) { // The node replaces a damaged file.
		return fmt.Errorf("%s: %w", path, err)
	}
	lock, err := disk.Lock(disk.PathJoin(directory, "LOCK"))
	if err != nil {
		return fmt.Errorf("cannot lock %s: stop the node that is running on it: %w", directory, err)
	}
	return errors.Join(bootstrap.RestoreDirectory(disk, directory, identity.Node, incarnation), lock.Close())
}
