package consensus

import (
	"errors"
	"fmt"
	"path"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/platform/codec"
)

// verifiedRowsSize is the size of each group's highest attached rows whose checksums are verified at start. The others
// are verified when they are read.
const verifiedRowsSize = 8 << 20

func (s *store) listRowFiles() (files []rowFile, err error) {
	reader := Reader{source: s.database, prefix: []byte{rowFileKeyTag}}
	err = reader.Scan(nil, nil, func(_, value []byte) (bool, error) {
		files = append(files, rowFile{})
		return true, codec.Decode(value, &files[len(files)-1])
	})
	return files, err
}

// checkRowFiles returns an error if a file of attached rows is missing or truncated, or has a damaged recent row.
func (s *store) checkRowFiles() error {
	files, err := s.listRowFiles()
	for index, file := range files {
		info, err := s.disk.Stat(s.getRowFiles(file.Group).getPath(file.Number))
		if err == nil && info.Size() < file.Size {
			err = fmt.Errorf("%s has %d bytes, expected %d: %w", info.Name(), info.Size(), file.Size, pebble.ErrCorruption)
		}
		if err == nil && (index == 0 || file.Group != files[index-1].Group) {
			err = s.verifyRecentRows(file.Group)
		}
		if err != nil {
			return err
		}
	}
	return err
}

func (s *store) verifyRecentRows(group GroupID) error {
	values, size := rowReader{files: s.getRowFiles(group)}, 0
	defer values.close()
	locations := Reader{source: s.database, prefix: makeGroupKey(rowKeyTag, group)}
	return locations.ScanReverse(nil, nil, func(_, location []byte) (bool, error) {
		value, err := values.readValue(location)
		size += len(value)
		return size < verifiedRowsSize, err
	})
}

// loadRowFiles lists each group's files, and removes those that a crash has left before their first commit or after
// their deletion. It opens none for appending, because a crash may have left bytes at its end.
func (s *store) loadRowFiles() error {
	files, err := s.listRowFiles()
	if err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, file := range files {
		group := s.getRowFiles(file.Group)
		group.files, group.lastNumber, isListed[file.getName()] = append(group.files, file), file.Number, true
	}
	s.rowFileBytes.Store(sumFileSizes(files))
	names, err := s.disk.List(s.getPath(databaseName))
	for _, name := range names {
		if path.Ext(name) == rowFileExtension && !isListed[name] {
			err = errors.Join(err, s.disk.Remove(s.disk.PathJoin(s.directory, databaseName, name)))
		}
	}
	return err
}
