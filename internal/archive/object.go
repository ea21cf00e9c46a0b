package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// object identifies an object of a period: the logs of Stream or, if that is zero, the index of a Group of partitions.
type object struct {
	Period model.TimeRange
	Stream model.StreamID `cbor:",omitempty"`
	Group  int            `cbor:",omitempty"`
}

func getDirectory(current *state.State) string { return fmt.Sprintf("%016x", current.ClusterID) }

// formatTime returns the start of the names of the period that starts at start. Names sort by time.
func formatTime(start model.Time) string { return start.UTC().Format("20060102T150405.000Z") }

func (o object) getName(current *state.State) string {
	if o.Stream != 0 {
		return fmt.Sprintf("%s/%s-%d.logs", getDirectory(current), formatTime(o.Period.From), o.Stream)
	}
	return fmt.Sprintf("%s/%s-%d.index", getDirectory(current), formatTime(o.Period.From), o.Group)
}

// An object is a table of entries, followed by the sections that they locate.
const (
	entrySize     = 16
	formatVersion = 1
	// maxSectionSize keeps a damaged entry from causing a large allocation.
	maxSectionSize = 256 << 20
)

// appendEntry appends the entry with index of the object with name, for section at offset.
func appendEntry(table []byte, name string, index int, offset int64, section []byte) []byte {
	table = binary.LittleEndian.AppendUint64(table, uint64(offset))
	table = binary.LittleEndian.AppendUint32(table, uint32(len(section)))
	seed := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %s %d %d", formatVersion, name, index, offset))
	return binary.LittleEndian.AppendUint32(table, crc32.Update(seed, crc32.IEEETable, section))
}

// readSection verifies and returns the section of the entry with index, and the offset of its end.
func (s *Service) readSection(ctx context.Context, name string, index int) (section []byte, end int64, err error) {
	entry, err := s.readRange(ctx, name, int64(index)*entrySize, entrySize)
	if err != nil {
		return nil, 0, err
	}
	offset, size := int64(binary.LittleEndian.Uint64(entry)), int(binary.LittleEndian.Uint32(entry[8:]))
	if size > 0 && size <= maxSectionSize {
		section, err = s.readRange(ctx, name, offset, size)
	}
	if err == nil && !bytes.Equal(entry, appendEntry(nil, name, index, offset, section)) {
		err = fmt.Errorf("section %d of object %s is damaged", index, name)
	}
	return section, offset + int64(size), err
}

func (s *Service) readRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.readSlots.Release(1)
	s.config.Gate.YieldToRequests()
	return s.config.Objects.ReadRange(ctx, name, offset, size)
}
