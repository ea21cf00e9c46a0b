package raftstore

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"

	"flowdedup/internal/cluster/raftstore/pebblefs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

const (
	// A failed lookup can take a tenth of a second. After maxExactFailureCount of them in one request, each also skips
	// skippedKeyCount keys, which are probably in the same block.
	maxExactFailureCount, skippedKeyCount = 16, 31
	// maxRowKeySize detects a damaged length in a file of attached rows.
	maxRowKeySize = 64 << 10
)

// LookUpRowLocations returns the readable locations of keys, in the format of AttachedRows. The location of a row that
// does not exist is empty.
func LookUpRowLocations(source pebble.Reader, group GroupID, keys [][]byte) []byte {
	var locations AttachedRows
	reader := Reader{source: source, prefix: MakeGroupKey(RowKeyTag, group)}
	for index, failureCount := 0, 0; index < len(keys); index++ {
		if location, err := lookUpKey(&reader, keys[index]); err == nil {
			locations.AddRow(keys[index], location)
		} else if failureCount++; failureCount > maxExactFailureCount {
			index += skippedKeyCount
		}
	}
	return locations.data
}

// DigestQuarantinedRows is LookUpRowLocations without the database. It computes each size and checksum from the
// quarantined files, which can be damaged too. It returns what it has found when ctx ends.
func (s *Store) DigestQuarantinedRows(ctx context.Context, group GroupID, keys [][]byte) ([]byte, error) {
	paths, err := s.listQuarantinedRowFiles(group)
	firstKeys, isMissing := map[string][]byte{}, map[string]bool{}
	for _, path := range paths {
		firstKeys[path] = s.readFirstKey(path)
	}
	for _, key := range keys {
		isMissing[string(key)] = true
	}
	// Keys mostly ascend, and the rows are recent.
	slices.SortStableFunc(paths, func(a, b string) int { return bytes.Compare(firstKeys[b], firstKeys[a]) })
	var locations AttachedRows
	for _, path := range paths {
		if len(isMissing) == 0 || ctx.Err() != nil {
			break
		}
		s.visitRowDigests(path, func(row RowDigest) {
			// A row of size 0 is a placeholder.
			if isMissing[string(row.Key)] && row.Size > 0 {
				delete(isMissing, string(row.Key))
				location := RowLocation{Size: row.Size, checksum: row.Checksum}
				locations.AddRow(row.Key, location.encode())
			}
		})
	}
	return locations.data, err
}

// visitRowDigests calls visit for each row of the file at path that precedes the first read error.
func (s *Store) visitRowDigests(path string, visit func(RowDigest)) {
	file, err := s.disk.Open(path)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	reader, hasher, buffer := bufio.NewReaderSize(file, searchWindowSize), xxh3.New(), make([]byte, pebblefs.SectorSize)
	for {
		keySize, err := binary.ReadUvarint(reader)
		if err != nil || keySize == 0 || keySize > maxRowKeySize {
			return
		}
		key := make([]byte, keySize)
		if _, err := io.ReadFull(reader, key); err != nil {
			return
		}
		valueSize, err := binary.ReadUvarint(reader)
		if err != nil {
			return
		}
		hasher.Reset()
		size, err := io.CopyBuffer(hasher, io.LimitReader(reader, int64(valueSize)), buffer)
		if err != nil || uint64(size) != valueSize {
			return
		}
		visit(RowDigest{Key: key, Size: int(size), Checksum: hasher.Sum64()})
	}
}
