package pebblefs

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/parity"
)

// No other node has the blocks of Pebble's files, because each lays out its keys differently. So every table and blob
// file has a parity file, from which RepairTables restores it.

// ParityExtension follows the name of a table or blob file in that of its parity file.
const ParityExtension = ".parity"

// parityOutput writes a parity file. It drops the file after an error, and the scrub writes it again.
type parityOutput struct {
	disk   *Disk
	path   string
	file   vfs.File
	writer *parity.Writer
	err    error
}

func (d *Disk) createParity(tablePath string, category vfs.DiskWriteCategory) *parityOutput {
	output := &parityOutput{disk: d, path: tablePath + ParityExtension}
	if output.file, output.err = d.FS.Create(output.path, category); output.err == nil {
		output.writer = parity.NewWriter(output.file)
	}
	return output
}

func (o *parityOutput) addContent(data []byte) {
	if o.err == nil {
		_, o.err = o.writer.Write(data)
	}
}

func (o *parityOutput) close() {
	if o.err == nil {
		o.err = errors.Join(o.writer.Finish(), o.file.SyncData())
	}
	if o.writer != nil {
		o.err = errors.Join(o.err, o.file.Close())
	}
	if o.err != nil {
		o.disk.logger.Warn("cannot write a parity file; the next scrub tries again", "path", o.path, "error", o.err)
		_ = o.disk.FS.Remove(o.path) // A partial file is harmless.
	}
}

// protectedTable is a new table or blob file, which also writes its parity file.
type protectedTable struct {
	vfs.File
	// parity is nil after Close.
	parity *parityOutput
}

func (f *protectedTable) Write(data []byte) (int, error) {
	if f.parity != nil {
		f.parity.addContent(data) // The write may modify data.
	}
	return f.File.Write(data)
}

func (f *protectedTable) Close() error {
	if f.parity != nil {
		f.parity.close()
		f.parity = nil
	}
	return f.File.Close()
}

// ListLiveTables returns the paths of the database's table and blob files, all of which are complete.
func (d *Disk) ListLiveTables(database *pebble.DB) (paths []string) {
	version := database.DebugCurrentVersion()
	for _, level := range version.Levels {
		for table := range level.All() {
			paths = append(paths, d.PathJoin(d.directory, table.TableBacking.DiskFileNum.String()+".sst"))
		}
	}
	for file := range version.BlobFiles.All() {
		paths = append(paths, d.PathJoin(d.directory, file.Physical.FileNum.String()+".blob"))
	}
	return paths
}

// AreTablesIntact reports whether every table and blob file matches the checksums in its parity file. It is false too
// if either cannot be read, or once waitForRead has returned false.
func (d *Disk) AreTablesIntact(database *pebble.DB, waitForRead func(size int) bool) bool {
	buffer := make([]byte, parity.StripeSize)
	for _, tablePath := range d.ListLiveTables(database) {
		isIntact := false
		if table, err := d.openStripes(tablePath); err == nil {
			isIntact = d.isTableIntact(table, buffer, waitForRead)
			table.close()
		}
		// A compaction may have removed the file.
		if !isIntact && slices.Contains(d.ListLiveTables(database), tablePath) {
			return false
		}
	}
	return true
}

func (d *Disk) isTableIntact(r *stripeReader, buffer []byte, waitForRead func(size int) bool) bool {
	if r.parityFile == nil {
		return false
	}
	if info, err := r.parityFile.Stat(); err != nil || info.Size() != parity.GetCodeSize(r.size) {
		return false
	}
	for stripe := range r.listStripes {
		data, startTime := buffer[:stripe.size], time.Now()
		err := readUntilError(r.file, data, stripe.offset)
		if host.IsMediaError(err) { // The reads through Pebble continue this series.
			d.readErrors.RecordError(d.FS, d.getProbeDirectory(), startTime)
		}
		if err != nil || stripe.record == nil || !parity.IsStripeIntact(data, stripe.record) || !waitForRead(len(data)) {
			return false
		}
	}
	return r.size > 0
}

// VerifyParity writes the parity files that are damaged or missing, as they are after an upgrade. It writes only while
// hasSpace returns true. waitForRead returns false to end the work.
func (d *Disk) VerifyParity(database *pebble.DB, hasSpace func() bool, waitForRead func(size int) bool) {
	d.removeOrphanedFiles()
	for _, tablePath := range d.ListLiveTables(database) {
		table, err := d.openStripes(tablePath)
		if err != nil {
			continue // A compaction has removed the file, or a read of its keys reports the error.
		}
		for stripe := range table.listStripes {
			if stripe.record == nil && hasSpace() {
				d.rewriteParity(tablePath, table, waitForRead)
			}
			if stripe.record == nil || !waitForRead(len(stripe.record)) {
				break
			}
		}
		table.close()
	}
}

func (d *Disk) rewriteParity(tablePath string, table *stripeReader, waitForRead func(size int) bool) {
	if !waitForRead(0) {
		return
	}
	output, data := d.createParity(tablePath, vfs.WriteCategoryUnspecified), make([]byte, parity.StripeSize)
	for offset := int64(0); offset < table.size && output.err == nil; offset += parity.StripeSize {
		size, err := table.file.ReadAt(data, offset)
		output.addContent(data[:size])
		if !errors.Is(err, io.EOF) {
			output.err = errors.Join(output.err, err)
		}
		if !waitForRead(size) {
			break
		}
	}
	output.close()
	_ = host.SyncDirectory(d.FS, d.directory) // The next scrub replaces a lost file.
}

// removeOrphanedFiles removes the parity files and mirrors whose originals a crash or an earlier release has removed.
func (d *Disk) removeOrphanedFiles() {
	names, _ := d.List(d.directory) // The next scrub tries again after any error.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if extension := path.Ext(name); extension == ParityExtension || extension == mirrorExtension {
			name = d.PathJoin(d.directory, name)
			if _, err := d.Stat(strings.TrimSuffix(name, extension)); errors.Is(err, fs.ErrNotExist) {
				_ = d.FS.Remove(name)
			}
		}
	}
}
