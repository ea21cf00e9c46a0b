package metadata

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

const (
	recordFileName   = "cluster"
	locationFileName = "location"
)

var errDamagedFile = errors.New("the file is damaged")

// directory has the files that bind a data directory to its cluster. Each names the incarnation, so one may be damaged.
type directory struct {
	disk vfs.FS
	path string
}

// storedRecord is the content of recordFileName.
type storedRecord struct {
	clusterRecord
	// IncarnationID is zero in a file that a release of format version 5 or earlier has written.
	IncarnationID uint64 `cbor:",omitempty"`
}

func (s *Service) getDirectory() directory { return directory{s.config.Host.Disk, s.config.Directory} }

func (d directory) getPath(name string) string { return d.disk.PathJoin(d.path, name) }

// readStoredValue returns nil if the file name does not exist, and errDamagedFile if it cannot be decoded.
func readStoredValue[Value any](d directory, name string) (*Value, error) {
	data, err := host.ReadFile(d.disk, d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", d.getPath(name), err)
	}
	value := new(Value)
	if err := state.DecodeFile(data, value); err != nil {
		return nil, fmt.Errorf("read %s: %w: %w", d.getPath(name), errDamagedFile, err)
	}
	return value, nil
}

func (d directory) writeValue(name string, version model.FormatVersion, value any) error {
	if err := host.WriteFile(d.disk, d.getPath(name), state.EncodeFile(version, value)); err != nil {
		return fmt.Errorf("write %s: %w", d.getPath(name), err)
	}
	return nil
}

func (d directory) readRecord() (*storedRecord, error) {
	return readStoredValue[storedRecord](d, recordFileName)
}

func (d directory) writeRecord(record *clusterRecord, incarnationID uint64) error {
	return d.writeValue(recordFileName, record.Configuration.FormatVersion, storedRecord{*record, incarnationID})
}

// readLocation derives the location of node from record if its file is missing or damaged. record may be nil, and the
// result is then zero in that case.
func (d directory) readLocation(record *storedRecord, node model.NodeID) (stored location, isInferred bool, err error) {
	found, err := readStoredValue[location](d, locationFileName)
	switch {
	case found != nil:
		return *found, false, nil
	case err != nil && !errors.Is(err, errDamagedFile):
		return location{}, false, err
	case record == nil:
		return location{}, false, nil
	}
	if fork := d.readForkLocation(record); fork != nil {
		return *fork, true, nil
	}
	// The first release has no such file.
	isFirstRelease := err == nil && record.Configuration.FormatVersion < model.FormatVersion4
	return location{
		IncarnationID: cmp.Or(record.IncarnationID, record.Configuration.ClusterID),
		Address:       record.buildState().GetAddress(node),
		Peers:         state.ListAddresses(record.Members),
		MayBeUnlisted: !isFirstRelease,
	}, true, nil
}

func (d directory) writeLocation(stored location) error {
	return d.writeValue(locationFileName, model.OldestFormatVersion, stored)
}
