package raftstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"flowdedup/internal/cluster/raftstore/pebblefs"

	"google.golang.org/protobuf/encoding/protowire"
)

const searchWindowSize = 1 << 20

// SearchQuarantines returns the value of a row from a quarantined store's files, or nil. Such a store's database may be
// unreadable, so it searches the files for the key, which precedes each value.
func (s *Store) SearchQuarantines(ctx context.Context, group GroupID, row *RowDigest) ([]byte, error) {
	paths, err := s.listQuarantinedRowFiles(group)
	if err != nil {
		return nil, err
	}
	// Keys mostly ascend, so the row is probably in the last file that starts at or below it.
	firstKeys := map[string][]byte{}
	for _, path := range paths {
		if key := s.readFirstKey(path); bytes.Compare(key, row.Key) <= 0 {
			firstKeys[path] = key
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return bytes.Compare(firstKeys[b], firstKeys[a]) })
	var failure error
	for _, path := range paths {
		value, err := s.searchFile(ctx, path, row)
		if value != nil {
			return value, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

func (s *Store) listQuarantinedRowFiles(group GroupID) (paths []string, err error) {
	directories, err := s.disk.List(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, directory := range slices.Sorted(slices.Values(directories)) {
		if !strings.HasPrefix(directory, quarantinePrefix) {
			continue
		}
		names, listError := s.disk.List(s.getPath(directory))
		err = errors.Join(err, listError)
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasPrefix(name, fmt.Sprint(group, "-")) && strings.HasSuffix(name, rowFileExtension) {
				paths = append(paths, s.disk.PathJoin(s.directory, directory, name))
			}
		}
	}
	return paths, err
}

// readFirstKey returns nil if the start of the file is unreadable.
func (s *Store) readFirstKey(path string) (key []byte) {
	if file, err := s.disk.Open(path); err == nil {
		start := make([]byte, pebblefs.SectorSize)
		size, _ := file.ReadAt(start, 0)
		key, _ = protowire.ConsumeBytes(start[:size])
		_ = file.Close() // The file is read-only.
	}
	return slices.Clone(key)
}

func (s *Store) searchFile(ctx context.Context, path string, row *RowDigest) (value []byte, err error) {
	info, err := s.disk.Stat(path)
	if err != nil || int64(row.Size) > info.Size() || row.Size < 0 {
		return nil, err
	}
	file, err := s.disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	header := binary.AppendUvarint(protowire.AppendBytes(nil, row.Key), uint64(row.Size))
	window, value := make([]byte, searchWindowSize+len(header)), make([]byte, row.Size)
	for start := int64(0); start < info.Size() && ctx.Err() == nil; start += searchWindowSize {
		pebblefs.ReadSkippingBadSectors(file, window, start)
		for end := 0; bytes.Contains(window[end:], header); {
			end += bytes.Index(window[end:], header) + len(header)
			pebblefs.ReadSkippingBadSectors(file, value, start+int64(end))
			if row.IsValue(value) {
				return value, nil
			}
		}
	}
	return nil, ctx.Err()
}
