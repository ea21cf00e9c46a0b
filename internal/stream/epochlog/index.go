package epochlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// An index file is a header followed by its sections: the locations, the service names and the runs of each partition.
// Integers are little-endian.
//
//	header:   checksum (4) | version (1) | log size (8) | rules version (8) |
//	          for each section: end offset (4) and checksum (4)
//	locations: record count (4) | location of each | location and listing of each Definitions record
//	location: offset (8) | size (4) | checksum (4)
//
// The header's checksum covers the Key and the rest of the header. Version 3 has only the records' locations.
const (
	indexVersion = 4
	// runlessVersion is indexVersion without the runs, which can be derived from the log.
	runlessVersion     = 5
	oldestIndexVersion = 3
	indexVersionOffset = 4
	sectionTableOffset = 21
	sectionEntrySize   = 8
	locationSize       = 16

	locationSection       = 0
	serviceSection        = 1
	firstPartitionSection = 2
)

var errNoStoredRuns = fmt.Errorf("%w: the index file has no runs", ErrMissing)

// Derivation identifies the inputs of an index. Indexes with equal derivations are identical.
type Derivation struct {
	Key
	LogSize        int64
	RulesVersion   uint64
	PartitionCount int
}

func (d Derivation) getHeaderSize() int {
	return sectionTableOffset + (firstPartitionSection+d.PartitionCount)*sectionEntrySize
}

// Index is an index file that is open for reading. It is safe for concurrent use.
type Index struct {
	inputFile
	header []byte
	// An index in memory has sections instead of a file and a section table. isRead tells the partitions that UseRuns
	// has read from it.
	sections [][]byte
	isRead   []atomic.Bool
	chunks   []indexChunk
	// userCount is set in an index from the cache, whose chunks are not recycled until close.
	userCount *atomic.Int32
	// isSelected, unless nil, tells the partitions whose runs the index has. isKept is IndexBuilder.IsKept.
	isSelected, isKept []bool
	// unstoredCause is nil if the runs are on disk.
	unstoredCause error
}

// WriteIndex durably stores the result of Index.ReadAll or CacheIndex.
func (s *Store) WriteIndex(key Key, encoded []byte) error {
	return s.replaceFile(File{key, IndexFile}, alignUp(int64(len(encoded))), func(output vfs.File) error {
		return s.writeInChunks(output, encoded)
	})
}

// UseIndex passes an index to use, until whose return it is open. It returns ErrMissing for a file
// with another derivation.
func (s *Store) UseIndex(expected Derivation, use func(Index) error) error {
	index, actual, err := s.openIndex(expected.Key, expected.PartitionCount)
	if err != nil {
		return err
	}
	defer index.close()
	if actual.LogSize != expected.LogSize || actual.RulesVersion != expected.RulesVersion {
		return fmt.Errorf("%w: index of %v is for log size %d and rules version %d, expected %d and %d", ErrMissing,
			expected.Key, actual.LogSize, actual.RulesVersion, expected.LogSize, expected.RulesVersion)
	}
	return use(index)
}

// GetIndexedLogSize returns the log size from which the index of key was derived.
func (s *Store) GetIndexedLogSize(key Key, partitionCount int) (int64, error) {
	index, derivation, err := s.openIndex(key, partitionCount)
	if err == nil {
		index.close()
	}
	return derivation.LogSize, err
}

func (s *Store) openIndex(key Key, partitionCount int) (index Index, derivation Derivation, err error) {
	derivation = Derivation{Key: key, PartitionCount: partitionCount}
	index, isCached := s.recentIndexes.openIndex(key)
	if !isCached {
		if index, err = s.openIndexFile(key, derivation.getHeaderSize()); err != nil {
			return Index{}, Derivation{}, err
		}
	}
	derivation.LogSize = int64(binary.LittleEndian.Uint64(index.header[5:]))
	derivation.RulesVersion = index.getRulesVersion()
	return index, derivation, nil
}

func (x Index) close() {
	if x.userCount != nil {
		x.userCount.Add(-1)
	}
	x.inputFile.close()
}

func (s *Store) openIndexFile(key Key, headerSize int) (Index, error) {
	input, err := s.openFile(File{key, IndexFile}, vfs.RandomReadsOption)
	if err != nil {
		return Index{}, err
	}
	header := make([]byte, headerSize)
	if err = input.readAt(header, 0); err == nil {
		err = verifyIndexHeader(key, header)
	}
	if err != nil {
		input.close()
		return Index{}, err
	}
	index := Index{inputFile: input, header: header}
	if header[indexVersionOffset] == runlessVersion {
		index.unstoredCause = errNoStoredRuns
	}
	return index, nil
}

func verifyIndexHeader(key Key, header []byte) error {
	if binary.LittleEndian.Uint32(header) != computeHeaderChecksum(key, header) {
		return fmt.Errorf("%w: invalid index header of %v", ErrMissing, key)
	}
	return checkVersion(header[indexVersionOffset], oldestIndexVersion, runlessVersion)
}

func computeHeaderChecksum(key Key, header []byte) uint32 {
	return updateChecksum(key.getChecksumSeed(0), header[checksumSize:])
}

// newMemoryIndex returns an index that consists of sections.
func (s *Store) newMemoryIndex(derivation Derivation, version byte, sections [][]byte) Index {
	header := append(make([]byte, indexVersionOffset, sectionTableOffset), version)
	header = binary.LittleEndian.AppendUint64(header, uint64(derivation.LogSize))
	return Index{
		inputFile: inputFile{store: s, key: derivation.Key},
		header:    binary.LittleEndian.AppendUint64(header, derivation.RulesVersion),
		sections:  sections, isRead: make([]atomic.Bool, derivation.PartitionCount),
	}
}

// CheckStoredRuns returns ErrMissing, or the error of their write, unless the runs are on disk and so outlive the log.
func (x Index) CheckStoredRuns() error { return x.unstoredCause }

// UseRuns passes the runs of each of partitions to use, which must neither change nor keep them.
func (x Index) UseRuns(partitions []model.Partition, use func(sections [][]byte)) (err error) {
	if x.sections == nil && x.unstoredCause != nil {
		return x.unstoredCause
	}
	sections := make([][]byte, len(partitions))
	for position, partition := range partitions {
		if x.isSelected != nil && !x.isSelected[partition] {
			return errNoStoredRuns
		} else if x.sections != nil {
			x.isRead[partition].Store(true)
			sections[position] = x.sections[firstPartitionSection+int(partition)]
			continue
		}
		sections[position], err = x.appendSection(nil, firstPartitionSection+int(partition))
		defer bufferpool.Put(sections[position])
		if err != nil {
			return err
		}
	}
	use(sections)
	return nil
}

// GetLayout returns that of the runs. It is the lowest bit of model.EpochRules.GetVersion.
func (x Index) GetLayout() summary.Layout {
	if x.getRulesVersion()&1 != 0 {
		return summary.DualLabel
	}
	return summary.SingleLabel
}

// IsVersion3 reports whether the runs have format version 3.
func (x Index) IsVersion3() bool { return x.header[indexVersionOffset] == oldestIndexVersion }

func (x Index) getRulesVersion() uint64 { return binary.LittleEndian.Uint64(x.header[13:]) }

// ListServices returns the services that the runs refer to.
func (x Index) ListServices() ([]summary.Service, error) {
	section, err := x.appendSection(nil, serviceSection)
	defer bufferpool.Put(section)
	var services []summary.Service
	if err == nil {
		err = codec.Decode(section, &services)
	}
	return services, err
}

// ReadAll verifies and returns the whole file, in memory from bufferpool.
func (x Index) ReadAll() ([]byte, error) {
	if errors.Is(x.unstoredCause, errNoStoredRuns) {
		return x.encodeFile(runlessVersion)
	}
	return x.encodeFile(x.header[indexVersionOffset])
}

func (x Index) encodeFile(version byte) (encoded []byte, err error) {
	headerSize := len(x.header) + len(x.sections)*sectionEntrySize
	encoded = bufferpool.Get(headerSize)
	copy(encoded, x.header)
	encoded[indexVersionOffset] = version
	for section := range (headerSize - sectionTableOffset) / sectionEntrySize {
		start := len(encoded)
		if section < firstPartitionSection || version != runlessVersion {
			if encoded, err = x.appendSection(encoded, section); err != nil {
				return encoded, err
			}
		}
		entry := encoded[sectionTableOffset+section*sectionEntrySize:]
		binary.LittleEndian.PutUint32(entry, uint32(len(encoded)))
		binary.LittleEndian.PutUint32(entry[4:], updateChecksum(0, encoded[start:]))
	}
	binary.LittleEndian.PutUint32(encoded, computeHeaderChecksum(x.key, encoded[:headerSize]))
	return encoded, nil
}

// GetMemorySize returns the bytes of the sections that are in memory.
func (x Index) GetMemorySize() (size int) {
	for _, section := range x.sections {
		size += len(section)
	}
	return size
}

func (x Index) getSection(section int) (start, end int, checksum uint32) {
	entryOffset := sectionTableOffset + section*sectionEntrySize
	start = len(x.header)
	if section > 0 {
		start = int(binary.LittleEndian.Uint32(x.header[entryOffset-sectionEntrySize:]))
	}
	entry := x.header[entryOffset:]
	return start, int(binary.LittleEndian.Uint32(entry)), binary.LittleEndian.Uint32(entry[4:])
}

// appendSection leaves the content of destination unchanged if it fails.
func (x Index) appendSection(destination []byte, section int) ([]byte, error) {
	if x.sections != nil {
		return bufferpool.Append(destination, x.sections[section]), nil
	}
	start, end, checksum := x.getSection(section)
	oldLength := len(destination)
	destination = bufferpool.Resize(destination, oldLength+end-start)
	if err := x.readAt(destination[oldLength:], int64(start)); err != nil {
		return destination[:oldLength], err
	}
	if updateChecksum(0, destination[oldLength:]) != checksum {
		return destination[:oldLength], fmt.Errorf("%w: invalid index section %d of %v", ErrMissing, section, x.key)
	}
	return destination, nil
}
