package pebblefs

import (
	"errors"
	"io"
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
	// repairedStripes has the content of the damaged stripes by offset, so that a bad sector is read only once.
	repairedStripes map[int64][]byte
}

// tableStripe is a part of a table or blob file. record is nil unless it is intact.
type tableStripe struct {
	offset, size int64
	record       []byte
}

func (d *Disk) openStripes(tablePath string) (*stripeReader, error) {
	info, err := d.Stat(tablePath)
	if err != nil {
		return nil, err
	}
	reader := &stripeReader{size: info.Size(), repairedStripes: map[int64][]byte{}}
	if reader.file, err = d.FS.Open(tablePath); err != nil {
		return nil, err
	}
	if file, err := d.FS.Open(tablePath + ParityExtension); err == nil {
		reader.parityFile = file
	}
	return reader, nil
}

// close ignores errors, because the files are read-only.
func (r *stripeReader) close() {
	_ = r.file.Close()
	if r.parityFile != nil {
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
	ReadSkippingBadSectors(r.parityFile, record, parity.GetCodeSize(lastStripeOffset))
	size := lastStripeOffset + int64(parity.FindStripeSize(record))
	isTruncated = size > lastStripeOffset && size > r.size
	if isTruncated {
		r.size = size
	}
	return isTruncated
}

func (r *stripeReader) listStripes(yield func(tableStripe) bool) {
	for offset := int64(0); offset < r.size; offset += parity.StripeSize {
		stripe := tableStripe{offset: offset, size: min(r.size-offset, parity.StripeSize)}
		if r.parityFile != nil {
			record := make([]byte, parity.GetCodeSize(stripe.size))
			ReadSkippingBadSectors(r.parityFile, record, parity.GetCodeSize(offset))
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
		switch repaired := r.repairedStripes[stripe.offset]; {
		case repaired != nil:
			data = repaired
		case stripe.record == nil:
			_, err = r.file.ReadAt(data, stripe.offset)
		default:
			ReadSkippingBadSectors(r.file, data, stripe.offset)
			if count, err = parity.RepairStripe(data, stripe.record); count > 0 {
				r.repairedStripes[stripe.offset] = slices.Clone(data)
			}
		}
		damagedSectorCount += count
		if err == nil {
			_, err = output.Write(data)
		}
		if err != nil {
			break
		}
	}
	return damagedSectorCount, err
}

// RepairTables replaces the damaged table and blob files of the closed database, and reports whether there were any. It
// leaves a file unchanged if its parity does not suffice. It calls beforeReplace just before it replaces a file.
func (d *Disk) RepairTables(beforeReplace func() error) (isRepaired bool, err error) {
	names, err := d.List(d.directory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if IsTableFile(name) && err == nil {
			var isReplaced bool
			isReplaced, err = d.repairTable(d.PathJoin(d.directory, name), beforeReplace)
			isRepaired = isRepaired || isReplaced
		}
	}
	return isRepaired, err
}

func (d *Disk) repairTable(tablePath string, beforeReplace func() error) (isReplaced bool, err error) {
	damagedSectorCount, isTruncated := 0, false
	table, err := d.openStripes(tablePath)
	if err == nil {
		defer table.close()
		isTruncated = table.restoreSize()
		damagedSectorCount, err = table.copyRepaired(io.Discard)
	}
	if err != nil {
		d.logger.Error("cannot repair a file of the Raft store", "path", tablePath, "error", err)
		return false, nil
	}
	if damagedSectorCount == 0 && !isTruncated {
		return false, nil
	}
	d.logger.Warn("restoring a damaged file of the Raft store from its parity; check the disk",
		"path", tablePath, "damaged_sectors", damagedSectorCount)
	temporaryPath := d.PathJoin(d.directory, repairedTableName)
	output, err := d.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	_, err = table.copyRepaired(output)
	if err := errors.Join(err, SyncAndClose(output, nil)); err != nil {
		return false, err
	}
	if err := beforeReplace(); err != nil {
		return false, err
	}
	return true, errors.Join(d.Rename(temporaryPath, tablePath), host.SyncDirectory(d.FS, d.directory))
}
