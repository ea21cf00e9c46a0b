package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// directoryVersion is the version of the layout in docs/formats/data-directory.md.
const directoryVersion = 3

// directoryIdentity is the content of node.json.
type directoryIdentity struct {
	Version int          `json:"version"`
	Node    model.NodeID `json:"node"`
	StoreID uint64       `json:"store_id,string"`
}

// openDataDirectory creates directory if necessary, locks it, and checks that it belongs to node.
func openDataDirectory(disk vfs.FS, directory string, node model.NodeID) (storeID uint64, lock io.Closer, err error) {
	if err := createDirectory(disk, directory); err != nil {
		return 0, nil, fmt.Errorf("create the data directory: %w", err)
	}
	if lock, err = disk.Lock(disk.PathJoin(directory, "LOCK")); err != nil {
		return 0, nil, fmt.Errorf("cannot lock %s, which another node may be using: %w", directory, err)
	}
	path := disk.PathJoin(directory, "node.json")
	if storeID, err = loadStoreID(disk, path, node); err != nil {
		return 0, nil, errors.Join(fmt.Errorf("%s: %w", path, err), lock.Close())
	}
	return storeID, lock, nil
}

// createDirectory creates path and its missing parents, and syncs their directory entries.
func createDirectory(disk vfs.FS, path string) error {
	parent := disk.PathDir(path)
	if _, err := disk.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return host.SyncDirectory(disk, parent)
}

// loadStoreID reads the identity file at path, or creates it with a new store ID.
func loadStoreID(disk vfs.FS, path string, node model.NodeID) (uint64, error) {
	data, err := host.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return createStoreID(disk, path, node)
	}
	var identity directoryIdentity
	if err == nil {
		err = json.Unmarshal(data, &identity)
	}
	switch {
	case err != nil:
		return 0, err
	case identity.Version < 1 || identity.Version > directoryVersion:
		return 0, fmt.Errorf("the data directory has format version %d, but this build supports version %d",
			identity.Version, directoryVersion)
	case identity.Node != node:
		return 0, fmt.Errorf("the data directory belongs to node %q, not %q", identity.Node, node)
	case identity.Version < directoryVersion:
		// An earlier build must refuse the directory before this one writes newer formats to it.
		return identity.StoreID, writeIdentity(disk, path, identity)
	default:
		// The previous process may have ended between a rename and the sync of the directory.
		return identity.StoreID, host.SyncDirectory(disk, disk.PathDir(path))
	}
}

func createStoreID(disk vfs.FS, path string, node model.NodeID) (uint64, error) {
	// The data directory's own entry is unsynced if another program has just created it.
	err := host.SyncDirectory(disk, disk.PathDir(disk.PathDir(path)))
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return 0, err
	}
	identity := directoryIdentity{Node: node, StoreID: rand.Uint64()}
	return identity.StoreID, writeIdentity(disk, path, identity)
}

// writeIdentity replaces the file at path with identity, at the current version.
func writeIdentity(disk vfs.FS, path string, identity directoryIdentity) error {
	identity.Version = directoryVersion
	data, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	return host.WriteFile(disk, path, append(data, '\n'))
}
