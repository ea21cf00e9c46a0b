package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// identityRetryDelay is the time between attempts to raise the version in node.json.
const identityRetryDelay = 5 * time.Second

// directoryIdentity is the content of node.json.
type directoryIdentity struct {
	// Version is the latest format version of which the directory may hold data.
	Version model.FormatVersion `json:"version"`
	Node    model.NodeID        `json:"node"`
	StoreID uint64              `json:"store_id,string"`
	// Checksum is empty in a file that a build of format version 3 has written.
	Checksum string `json:"checksum"`
}

func (i directoryIdentity) computeChecksum() string {
	return fmt.Sprintf("%016x", xxh3.HashStringSeed(string(i.Node), i.StoreID+uint64(i.Version)))
}

// openDataDirectory creates directory if necessary, locks it, and checks that it belongs to node.
func openDataDirectory(
	disk vfs.FS, directory string, node model.NodeID, logger *slog.Logger,
) (storeID uint64, lock io.Closer, err error) {
	if err := host.CreateDirectory(disk, directory); err != nil {
		return 0, nil, fmt.Errorf("create the data directory: %w", err)
	}
	path := getIdentityPath(disk, directory)
	// Locking creates a file, and a directory that this build cannot read must stay unchanged.
	getStoreID := loadStoreID
	if _, err := readIdentity(disk, path); errors.Is(err, host.ErrDamagedFile) {
		logger.Error("the node rejoins with a new store ID", "path", path, "error", err)
		getStoreID = createStoreID
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, nil, fmt.Errorf("%s: %w", path, err)
	}
	if lock, err = disk.Lock(disk.PathJoin(directory, "LOCK")); err != nil {
		return 0, nil, fmt.Errorf("cannot lock %s, which another node may be using: %w", directory, err)
	}
	if storeID, err = getStoreID(disk, path, node); err != nil {
		return 0, nil, errors.Join(fmt.Errorf("%s: %w", path, err), lock.Close())
	}
	return storeID, lock, nil
}

func getIdentityPath(disk vfs.FS, directory string) string {
	return disk.PathJoin(directory, "node.json")
}

// readIdentity returns the content of the identity file at path, unless it is damaged or of an unsupported version.
func readIdentity(disk vfs.FS, path string) (identity directoryIdentity, err error) {
	data, err := host.ReadFileOrDetectDamage(disk, path)
	if err != nil {
		return identity, err
	}
	if err = json.Unmarshal(data, &identity); err == nil && identity.Checksum == "" {
		// The key of the checksum may be damaged.
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(&identity)
	}
	switch {
	case err != nil:
		err = fmt.Errorf("%w: %w", host.ErrDamagedFile, err)
	case identity.Version == 0 || identity.Checksum != "" && identity.Checksum != identity.computeChecksum():
		err = fmt.Errorf("%w: it has no version, or its checksum does not match", host.ErrDamagedFile)
	case identity.Version < model.OldestFormatVersion || identity.Version > model.LatestFormatVersion:
		err = fmt.Errorf("the data directory has format version %d, but this build supports versions %d to %d",
			identity.Version, model.OldestFormatVersion, model.LatestFormatVersion)
	}
	return identity, err
}

// loadStoreID reads the identity file at path. If that is missing or damaged, it draws a new store ID, with which the
// cluster relies on none of the directory's earlier content.
func loadStoreID(disk vfs.FS, path string, node model.NodeID) (uint64, error) {
	identity, err := readIdentity(disk, path)
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, host.ErrDamagedFile):
		return createStoreID(disk, path, node)
	case err != nil:
		return 0, err
	case identity.Node != node:
		return 0, fmt.Errorf("the data directory belongs to node %q, not %q", identity.Node, node)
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
	identity := directoryIdentity{Version: model.OldestFormatVersion, Node: node, StoreID: rand.Uint64()}
	return identity.StoreID, writeIdentity(disk, path, identity)
}

func writeIdentity(disk vfs.FS, path string, identity directoryIdentity) error {
	identity.Checksum = identity.computeChecksum()
	data, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	return host.WriteFile(disk, path, append(data, '\n'))
}

// raiseDirectoryVersion writes version to the identity file in directory, unless the file has at least that version.
// It replaces a damaged file with the identity of process.
func raiseDirectoryVersion(disk vfs.FS, directory string, process model.Process, version model.FormatVersion) error {
	path := getIdentityPath(disk, directory)
	identity, err := readIdentity(disk, path)
	if errors.Is(err, host.ErrDamagedFile) {
		identity, err = directoryIdentity{Node: process.Node, StoreID: process.StoreID}, nil
	}
	if err != nil || identity.Version >= version {
		return err
	}
	identity.Version = version
	return writeIdentity(disk, path, identity)
}

// followFormatVersion keeps the directory's version at the cluster's until ctx ends. A failed write need not stop the
// node, because a build that the directory admits too long cannot read the cluster's metadata either.
func (n *Node) followFormatVersion(ctx context.Context) (err error) {
	for stored := model.OldestFormatVersion; err == nil; {
		state, replaced := n.metadata.WatchState()
		if state.FormatVersion <= stored {
			err = notify.Wait(ctx, replaced)
		} else if err = raiseDirectoryVersion(n.Host.Disk, n.Directory, n.process, state.FormatVersion); err == nil {
			stored = state.FormatVersion
			if state.AllowsFormat(model.FormatVersion6) {
				n.consensus.EnableFormatVersion6()
			}
		} else {
			n.Logger.Warn("cannot raise the format version of the data directory", "error", err)
			err = host.Sleep(ctx, identityRetryDelay)
		}
	}
	return err
}
