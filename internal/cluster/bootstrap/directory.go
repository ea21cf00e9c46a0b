package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// The files of a Directory.
const (
	RecordFileName   = "cluster"
	LocationFileName = "location"
)

// ErrDamagedFile means that a file of a Directory exists, but cannot be read or decoded.
var ErrDamagedFile = host.ErrDamagedFile

// Directory has the files that bind a data directory to its cluster. Each names the incarnation, so one may be damaged.
type Directory struct {
	Disk vfs.FS
	Path string
}

// StoredRecord is the content of RecordFileName.
type StoredRecord struct {
	Record
	// IncarnationID is zero in a file that a release of format version 5 or earlier has written.
	IncarnationID uint64 `cbor:",omitempty"`
}

// GetDirectory returns the files in c.Directory.
func (c *Config) GetDirectory() Directory { return Directory{c.Host.Disk, c.Directory} }

func (d Directory) getPath(name string) string { return d.Disk.PathJoin(d.Path, name) }

// ReadStoredValue returns nil if the file name does not exist, and ErrDamagedFile if it cannot be read or decoded.
func ReadStoredValue[Value any](d Directory, name string) (*Value, error) {
	data, err := host.ReadFileOrDetectDamage(d.Disk, d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", d.getPath(name), err)
	}
	value := new(Value)
	if err := state.DecodeFile(data, value); err != nil {
		return nil, fmt.Errorf("read %s: %w: %w", d.getPath(name), ErrDamagedFile, err)
	}
	return value, nil
}

// WriteValue replaces the file name with value, encoded for version.
func (d Directory) WriteValue(name string, version model.FormatVersion, value any) error {
	if err := host.WriteFile(d.Disk, d.getPath(name), state.EncodeFile(version, value)); err != nil {
		return fmt.Errorf("write %s: %w", d.getPath(name), err)
	}
	return nil
}

// ReadRecord returns nil if the directory belongs to no cluster.
func (d Directory) ReadRecord() (*StoredRecord, error) {
	return ReadStoredValue[StoredRecord](d, RecordFileName)
}

// WriteRecord stores record together with the incarnation of the directory.
func (d Directory) WriteRecord(record *Record, incarnationID uint64) error {
	return d.WriteValue(RecordFileName, record.Configuration.FormatVersion, StoredRecord{*record, incarnationID})
}

// ReadLocation derives the location of node from record if its file is missing or damaged. record may be nil, and the
// result is then zero in that case.
func (d Directory) ReadLocation(record *StoredRecord, node model.NodeID) (stored Location, isInferred bool, err error) {
	found, err := ReadStoredValue[Location](d, LocationFileName)
	switch {
	case found != nil:
		return *found, false, nil
	case err != nil && !errors.Is(err, ErrDamagedFile):
		return Location{}, false, err
	case record == nil:
		return Location{}, false, nil
	}
	if fork := d.readForkLocation(record); fork != nil {
		return *fork, true, nil
	}
	// The first release has no such file.
	isFirstRelease := err == nil && record.Configuration.FormatVersion < model.FormatVersion4
	return Location{
		IncarnationID: cmp.Or(record.IncarnationID, record.Configuration.ClusterID),
		Address:       record.BuildState().GetAddress(node),
		Peers:         state.ListAddresses(record.Members),
		MayBeUnlisted: !isFirstRelease,
	}, true, nil
}

// WriteLocation replaces the stored location. Version 4 is the oldest that reads the file, and requires its checksum.
func (d Directory) WriteLocation(stored Location) error {
	return d.WriteValue(LocationFileName, model.FormatVersion4, stored)
}
