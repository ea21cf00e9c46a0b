package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// object identifies an object of a period: the logs of Stream or, if that is zero, the index of a Group of partitions.
type object struct {
	Period model.TimeRange
	Stream model.StreamID `cbor:",omitempty"`
	Group  int            `cbor:",omitempty"`
	// WriterID keeps the objects of a cluster's incarnations apart. See state.Archive.
	WriterID uint64 `cbor:",omitempty"`
}

// newObject returns the index of group 0 of period, which every uploaded period has.
func newObject(current *state.State, period model.TimeRange) object {
	return object{Period: period, WriterID: current.Archive.GetWriterID(period)}
}

func (o object) selectGroup(group int) object {
	o.Group = group
	return o
}

func (o object) selectStream(id model.StreamID) object {
	o.Stream = id
	return o
}

func getDirectory(current *state.State) string { return fmt.Sprintf("%016x", current.ClusterID) }

// formatTime returns the start of the names of the period that starts at start. Names sort by time.
func formatTime(start model.Time) string { return start.UTC().Format("20060102T150405.000Z") }

func (o object) getName(current *state.State) string {
	prefix := getDirectory(current) + "/" + formatTime(o.Period.From)
	if o.WriterID != 0 {
		prefix += fmt.Sprintf("-%016x", o.WriterID)
	}
	if o.Stream != 0 {
		return fmt.Sprintf("%s-%d.logs", prefix, o.Stream)
	}
	return fmt.Sprintf("%s-%d.index", prefix, o.Group)
}

// An object is a table of entries, followed by the sections that they locate.
const (
	entrySize     = 16
	formatVersion = 1
	// maxSectionSize keeps a damaged entry from causing a large allocation.
	maxSectionSize = 256 << 20
	// maxJoinedSize limits a read of several sections. S3 transfers that much in about the latency of a request.
	maxJoinedSize = 512 << 10
)

// appendEntry appends the entry with index of the object with name, for section at offset.
func appendEntry(table []byte, name string, index int, offset int64, section []byte) []byte {
	table = binary.LittleEndian.AppendUint64(table, uint64(offset))
	table = binary.LittleEndian.AppendUint32(table, uint32(len(section)))
	seed := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %s %d %d", formatVersion, name, index, offset))
	return binary.LittleEndian.AppendUint32(table, crc32.Update(seed, crc32.IEEETable, section))
}

// errDamaged is the error for a section that fails its checksum.
var errDamaged = errors.New("is damaged")

// isDamage reports whether err is of an object that was read and has wrong content, so that a retry cannot succeed.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, epochlog.ErrMissing) || errors.Is(err, io.EOF)
}

// readError is a read that the store has failed. That includes a missing object, which returns with its mount.
type readError struct {
	error
	offset int64
	size   int
	// isTimeout is true if the store has not answered within readTimeout.
	isTimeout bool
}

func (e *readError) Unwrap() error { return e.error }

// entry is an encoded element of a table.
type entry []byte

func (e entry) getOffset() int64 { return int64(binary.LittleEndian.Uint64(e)) }

func (e entry) getEnd() int64 { return e.getOffset() + int64(binary.LittleEndian.Uint32(e[8:])) }

// visitSections verifies the sections of the entries with indexes, which ascend, and passes each to visit with the
// offset of its end. It reads nearby sections together.
func (s *Service) visitSections(
	ctx context.Context, name string, indexes []int, visit func(index int, section []byte, end int64),
) error {
	first := indexes[0]
	table, err := s.readRange(ctx, name, int64(first)*entrySize, (indexes[len(indexes)-1]-first+1)*entrySize)
	if err != nil {
		return err
	}
	getEntry := func(index int) entry { return table[(index-first)*entrySize:][:entrySize] }
	for len(indexes) > 0 {
		start, end, count := getEntry(indexes[0]).getOffset(), getEntry(indexes[0]).getEnd(), 1
		for ; count < len(indexes); count++ {
			next := getEntry(indexes[count])
			if next.getOffset() < end || next.getEnd() < next.getOffset() || next.getEnd()-start > maxJoinedSize {
				break
			}
			end = next.getEnd()
		}
		var data []byte
		if start < 0 || end < start || end-start > maxSectionSize {
			return fmt.Errorf("entry %d of object %s %w", indexes[0], name, errDamaged)
		} else if start < end {
			if data, err = s.readRange(ctx, name, start, int(end-start)); err != nil {
				return err
			}
		}
		for _, index := range indexes[:count] {
			current := getEntry(index)
			section := data[current.getOffset()-start : current.getEnd()-start]
			if !bytes.Equal(current, appendEntry(nil, name, index, current.getOffset(), section)) {
				return fmt.Errorf("section %d of object %s %w", index, name, errDamaged)
			}
			visit(index, section, current.getEnd())
		}
		indexes = indexes[count:]
	}
	return nil
}

func (s *Service) readRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.readSlots.Release(1)
	s.config.Gate.YieldToRequests()
	limitedContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	startTime := time.Now()
	data, err := s.config.Objects.ReadRange(limitedContext, name, offset, size)
	if err == nil || isDamage(err) || ctx.Err() != nil && time.Since(startTime) < slowReadDuration {
		return data, err
	}
	return nil, &readError{err, offset, size, ctx.Err() == nil && limitedContext.Err() != nil}
}
