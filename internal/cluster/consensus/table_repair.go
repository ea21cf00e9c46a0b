package consensus

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/parity"
)

// repairedTableName is the new content of a damaged table or blob file, until it replaces that.
const repairedTableName = "repaired" + host.TemporarySuffix

// stripeReader reads a table or blob file of size bytes, and its parity file.
type stripeReader struct {
	// parityFile is nil if it cannot be opened.
	file, parityFile vfs.File
	size             int64
}

// tableStripe is a part of a table or blob file. record is nil unless it is intact.
type tableStripe struct {
	offset, size int64
	record       []byte
}

func (s *store) openStripes(tablePath string) (*stripeReader, error) {
	info, err := s.disk.Stat(tablePath)
	if err != nil {
		return nil, err
	}
	reader := &stripeReader{size: info.Size()}
	if reader.file, err = s.disk.Open(tablePath); err != nil {
		return nil, err
	}
	if file, err := s.disk.Open(tablePath + parityExtension); err == nil {
		reader.parityFile = file
	}
	return reader, nil
}

// close ignores errors, because the files are read-only.
func (r *stripeReader) close() {
	if _ = r.file.Close(); r.parityFile != nil {
		_ = r.parityFile.Close()
	}
}

// restoreSize raises r.size to the size that the parity file describes, and reports whether the file is shorter.
func (r *stripeReader) restoreSize() (isTruncated bool) {
	if r.parityFile == nil {
		return false
	}
	info, err := r.parityFile.Stat()
	if err != nil {
		return false
	}
	lastStripeOffset := (info.Size() - 1) / parity.GetCodeSize(parity.StripeSize) * parity.StripeSize
	record := make([]byte, info.Size()-parity.GetCodeSize(lastStripeOffset))
	readSkippingBadSectors(r.parityFile, record, parity.GetCodeSize(lastStripeOffset))
	size := lastStripeOffset + int64(parity.FindStripeSize(record))
	if isTruncated = size > lastStripeOffset && size > r.size; isTruncated {
		r.size = size
	}
	return isTruncated
}

func (r *stripeReader) listStripes(yield func(tableStripe) bool) {
	for offset := int64(0); offset < r.size; offset += parity.StripeSize {
		stripe := tableStripe{offset: offset, size: min(r.size-offset, parity.StripeSize)}
		if r.parityFile != nil {
			record := make([]byte, parity.GetCodeSize(stripe.size))
			readSkippingBadSectors(r.parityFile, record, parity.GetCodeSize(offset))
			if parity.IsRecordIntact(record, int(stripe.size)) {
				stripe.record = record
			}
		}
		if !yield(stripe) {
			return
		}
	}
}

// copyRepaired writes the file's content to output. It copies a stripe without a record unchanged.
func (r *stripeReader) copyRepaired(output io.Writer) (damagedSectorCount int, err error) {
	buffer := make([]byte, min(r.size, parity.StripeSize))
	for stripe := range r.listStripes {
		data, count := buffer[:stripe.size], 0
		if stripe.record == nil {
			_, err = r.file.ReadAt(data, stripe.offset)
		} else {
			readSkippingBadSectors(r.file, data, stripe.offset)
			count, err = parity.RepairStripe(data, stripe.record)
		}
		if damagedSectorCount += count; err == nil {
			_, err = output.Write(data)
		}
		if err != nil {
			break
		}
	}
	return damagedSectorCount, err
}

// repairTables replaces the damaged table and blob files of the closed database, and reports whether there were any. It
// leaves a file unchanged if its parity does not suffice.
func (s *store) repairTables() (isRepaired bool, err error) {
	names, err := s.disk.List(s.getDatabasePath())
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isTableFile(name) && err == nil {
			var isReplaced bool
			isReplaced, err = s.repairTable(s.disk.PathJoin(s.getDatabasePath(), name))
			isRepaired = isRepaired || isReplaced
		}
	}
	return isRepaired, err
}

func (s *store) repairTable(tablePath string) (isReplaced bool, err error) {
	damagedSectorCount, isTruncated := 0, false
	table, err := s.openStripes(tablePath)
	if err == nil {
		defer table.close()
		isTruncated = table.restoreSize()
		damagedSectorCount, err = table.copyRepaired(io.Discard)
	}
	if err != nil {
		s.logger.Error("cannot repair a file of the Raft store", "path", tablePath, "error", err)
		return false, nil
	}
	if damagedSectorCount == 0 && !isTruncated {
		return false, nil
	}
	s.logger.Warn("restoring a damaged file of the Raft store from its parity; check the disk",
		"path", tablePath, "damaged_sectors", damagedSectorCount)
	temporaryPath := s.disk.PathJoin(s.getDatabasePath(), repairedTableName)
	output, err := s.disk.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	_, err = table.copyRepaired(output)
	if err := errors.Join(err, syncAndClose(output, nil)); err != nil {
		return false, err
	}
	// After a crash, a marker without a repairable file would cause a quarantine. Other damage is detected again.
	if err := s.removeCorruptionMarker(); err != nil {
		return false, err
	}
	return true, errors.Join(s.disk.Rename(temporaryPath, tablePath), host.SyncDirectory(s.disk, s.getDatabasePath()))
}

func (s *store) removeCorruptionMarker() error {
	if err := s.disk.Remove(s.getMarkerPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return host.SyncDirectory(s.disk, s.getDatabasePath())
}
