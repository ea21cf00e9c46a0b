package consensus

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/parity"
)

// No other node has the blocks of Pebble's files, because each lays out its keys differently. So every table and blob
// file has a parity file, from which repairTables restores it.

const parityExtension = ".parity"

// parityOutput writes a parity file. It drops the file after an error, and the scrub writes it again.
type parityOutput struct {
	store  *store
	path   string
	file   vfs.File
	writer *parity.Writer
	err    error
}

func (s *store) createParity(tablePath string, category vfs.DiskWriteCategory) *parityOutput {
	output := &parityOutput{store: s, path: tablePath + parityExtension}
	if output.file, output.err = s.disk.Create(output.path, category); output.err == nil {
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
		o.store.logger.Warn("cannot write a parity file; the next scrub tries again", "path", o.path, "error", o.err)
		_ = o.store.disk.Remove(o.path) // A partial file is harmless.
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

// listLiveTables returns the paths of the database's table and blob files, all of which are complete.
func (s *store) listLiveTables() (paths []string) {
	version := s.database.DebugCurrentVersion()
	for _, level := range version.Levels {
		for table := range level.All() {
			paths = append(paths, s.disk.PathJoin(s.getDatabasePath(), table.TableBacking.DiskFileNum.String()+".sst"))
		}
	}
	for file := range version.BlobFiles.All() {
		paths = append(paths, s.disk.PathJoin(s.getDatabasePath(), file.Physical.FileNum.String()+".blob"))
	}
	return paths
}

// verifyParity writes the parity files that are damaged or missing, as they are after an upgrade. waitForRead returns
// false to end the work.
func (s *store) verifyParity(waitForRead func(size int) bool) {
	s.removeOrphanedFiles()
	for _, tablePath := range s.listLiveTables() {
		table, err := s.openStripes(tablePath)
		if err != nil {
			continue // A compaction has removed the file, or verifyKeys reports the error.
		}
		for stripe := range table.listStripes {
			if stripe.record == nil {
				s.rewriteParity(tablePath, table, waitForRead)
			}
			if stripe.record == nil || !waitForRead(len(stripe.record)) {
				break
			}
		}
		table.close()
	}
}

func (s *store) rewriteParity(tablePath string, table *stripeReader, waitForRead func(size int) bool) {
	if s.space.getOwnSpace().IsExhausted || !waitForRead(0) {
		return
	}
	output, data := s.createParity(tablePath, vfs.WriteCategoryUnspecified), make([]byte, parity.StripeSize)
	for offset := int64(0); offset < table.size && output.err == nil; offset += parity.StripeSize {
		size, err := table.file.ReadAt(data, offset)
		if output.addContent(data[:size]); !errors.Is(err, io.EOF) {
			output.err = errors.Join(output.err, err)
		}
		if !waitForRead(size) {
			break
		}
	}
	output.close()
	_ = host.SyncDirectory(s.disk, s.getDatabasePath()) // The next scrub replaces a lost file.
}

// removeOrphanedFiles removes the parity files and mirrors whose originals a crash or an earlier release has removed.
func (s *store) removeOrphanedFiles() {
	names, _ := s.disk.List(s.getDatabasePath()) // The next scrub tries again after any error.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if extension := path.Ext(name); extension == parityExtension || extension == mirrorExtension {
			name = s.disk.PathJoin(s.getDatabasePath(), name)
			if _, err := s.disk.Stat(strings.TrimSuffix(name, extension)); errors.Is(err, fs.ErrNotExist) {
				_ = s.disk.Remove(name)
			}
		}
	}
}
