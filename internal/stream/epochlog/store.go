// Package epochlog stores one node's copies of streams: for each epoch that has records, a log
// file of requests and an index file of their summaries.
//
// Every read verifies a checksum that is bound to the stream and the epoch. A caller that knows an
// epoch's log size can therefore use a disk of unknown age: it gets the right bytes or ErrMissing.
package epochlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
)

const (
	formatVersion = 1
	// cancellationVersion is the block version that added cancellations. Only they carry it.
	cancellationVersion = 2
	// sequencedVersion is that of a block with a sequence number.
	sequencedVersion = 3
)

// writeChunkSize bounds the bytes of an index that precede a commit in the disk's queue.
const writeChunkSize = 512 << 10

// ErrMissing means that the disk works but lacks the data or holds a damaged copy.
var ErrMissing = errors.New("data is missing or damaged")

// ErrUnreadable means that a read has failed as that of a bad sector does. Once such errors have lasted for
// host.LastingErrorTime on a disk that works otherwise, they are ErrMissing too.
var ErrUnreadable = errors.New("data is unreadable")

// Key identifies one epoch of one stream.
type Key struct {
	Stream model.StreamID
	Epoch  model.Epoch
}

func (k Key) String() string { return fmt.Sprintf("stream %d epoch %d", k.Stream, k.Epoch) }

func (k Key) getChecksumSeed(offset int64) uint32 {
	seed := binary.LittleEndian.AppendUint32(make([]byte, 0, 20), uint32(k.Stream))
	seed = binary.LittleEndian.AppendUint64(seed, uint64(k.Epoch))
	return updateChecksum(0, binary.LittleEndian.AppendUint64(seed, uint64(offset)))
}

// FileKind is a file name extension.
type FileKind string

// The kinds of file. Temporary files have another extension.
const (
	LogFile   FileKind = "log"
	IndexFile FileKind = "index"
)

// File names a file of the store: STREAM-EPOCH.KIND.
type File struct {
	Key
	Kind FileKind
}

// Store is a directory of log and index files. It is safe for concurrent use.
type Store struct {
	disk          vfs.FS
	directory     string
	gate          *priority.Gate
	health        healthTracker
	readErrors    host.ReadErrorTracker
	recentIndexes indexCache
	// extractionMemory has no reservation. Each Extractor gets a copy.
	extractionMemory extractionMemory
	recentEntries    entryCache
	idleScanners     sync.Pool // of *logScanner

	spares          sparePool
	abandonedFiles  sync.Map // set of File
	lastTemporaryID atomic.Uint64
	sizes           fileSizes
	writtenBytes    atomic.Int64
}

// Open creates directory if necessary and removes the temporary files of earlier processes.
func Open(disk vfs.FS, directory string, gate *priority.Gate) (*Store, error) {
	s := &Store{disk: disk, directory: directory, gate: gate}
	if err := disk.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := host.SyncDirectory(s.disk, disk.PathDir(directory)); err != nil {
		return nil, err
	}
	files, err := s.ListFiles()
	for _, file := range files {
		s.sizes.addBytes(file, s.GetFileSize(file))
		if file.Kind != LogFile && file.Kind != IndexFile {
			err = errors.Join(err, s.RemoveFile(file))
		}
	}
	return s, err
}

// GetStoredBytes returns the total size of the files.
func (s *Store) GetStoredBytes() int64 { return s.sizes.total.Load() }

// GetWrittenBytes returns the number of bytes written since Open.
func (s *Store) GetWrittenBytes() int64 { return s.writtenBytes.Load() }

// ListFiles returns the store's files in no particular order. It stops counting those that another program has deleted.
func (s *Store) ListFiles() ([]File, error) {
	unlisted := s.sizes.copySizes()
	names, err := s.disk.List(s.directory)
	files := make([]File, 0, len(names))
	for _, name := range names {
		if file, isValid := ParseFileName(name); isValid {
			files = append(files, file)
			delete(unlisted, file)
		}
	}
	for file := range unlisted {
		if _, err := s.disk.Stat(s.getPath(file)); errors.Is(err, fs.ErrNotExist) {
			s.sizes.removeFile(file)
		}
	}
	return files, err
}

// ParseFileName takes the name of a file in a store's directory.
func ParseFileName(name string) (_ File, isValid bool) {
	base, kind, _ := strings.Cut(name, ".")
	streamText, epochText, _ := strings.Cut(base, "-")
	stream, streamErr := strconv.ParseUint(streamText, 10, 32)
	epoch, epochErr := strconv.ParseInt(epochText, 10, 64)
	return File{Key{model.StreamID(stream), model.Epoch(epoch)}, FileKind(kind)}, streamErr == nil && epochErr == nil
}

// GetFileSize returns the size of file, or 0 if it cannot be determined.
func (s *Store) GetFileSize(file File) int64 {
	info, err := s.disk.Stat(s.getPath(file))
	if err != nil {
		return 0
	}
	return info.Size()
}

// RemoveFile deletes file.
func (s *Store) RemoveFile(file File) error {
	s.recentIndexes.removeFile(file)
	err := s.disk.Remove(s.getPath(file))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		s.sizes.removeFile(file)
	}
	return err
}

// renameFile makes source the file target of destination, which may be s.
func (s *Store) renameFile(source File, destination *Store, target File) error {
	size := s.GetFileSize(source)
	if err := s.disk.Rename(s.getPath(source), destination.getPath(target)); err != nil {
		return err
	}
	s.sizes.removeFile(source)
	destination.sizes.removeFile(target)
	destination.sizes.addBytes(target, size)
	return nil
}

func (s *Store) getPath(file File) string {
	return s.disk.PathJoin(s.directory, fmt.Sprintf("%d-%d.%s", file.Stream, file.Epoch, file.Kind))
}

// createFile opens file for writing from its start. It reuses a spare file of kind that fits expectedSize, if there is
// one, whose earlier content remains after the written bytes.
func (s *Store) createFile(file File, kind FileKind, expectedSize int64) (output vfs.File, err error) {
	err = s.health.trackWrite(func() error {
		staleSize := s.renameSpareFile(file, kind, expectedSize)
		if staleSize > 0 {
			output, err = s.disk.OpenReadWrite(s.getPath(file), vfs.WriteCategoryUnspecified)
		} else {
			output, err = s.disk.Create(s.getPath(file), vfs.WriteCategoryUnspecified)
		}
		if err == nil {
			host.EnableDirectIO(output)
			output = &countedFile{File: output, name: file, sizes: &s.sizes, staleSize: staleSize}
		}
		return err
	})
	return output, err
}

// writeDurably appends data to output, padded with zeros to blockAlignment, and syncs it. It may
// overwrite the spare capacity of data.
func (s *Store) writeDurably(output vfs.File, data []byte) error {
	padded, paddedSize := data, int(alignUp(int64(len(data))))
	if cap(data) < paddedSize || getMisalignment(data) != 0 {
		var buffer []byte
		padded, buffer = getAlignedBuffer(paddedSize)
		defer bufferpool.Put(buffer)
		copy(padded, data)
	}
	clear(padded[len(data):paddedSize])
	return s.health.trackWrite(func() error {
		if err := s.writeBytes(output, padded[:paddedSize]); err != nil {
			return err
		}
		return output.SyncData()
	})
}

// writeInChunks is writeDurably, but lets commits use the disk and the processor after every writeChunkSize bytes.
func (s *Store) writeInChunks(output vfs.File, data []byte) error {
	for ; len(data) > writeChunkSize && getMisalignment(data) == 0; data = data[writeChunkSize:] {
		// Health.WriteLatency covers synced writes only.
		if err := s.health.trackOperation(func() error { return s.writeBytes(output, data[:writeChunkSize]) }); err != nil {
			return err
		}
		s.gate.YieldToCommits()
	}
	return s.writeDurably(output, data)
}

func (s *Store) writeBytes(output vfs.File, data []byte) error {
	count, err := output.Write(data)
	s.writtenBytes.Add(int64(count))
	return err
}

// replaceFile atomically and durably sets the content of file to what fill writes with writeDurably. expectedSize is
// that of createFile.
func (s *Store) replaceFile(file File, expectedSize int64, fill func(output vfs.File) error) error {
	temporary := File{file.Key, FileKind(fmt.Sprint("tmp", s.lastTemporaryID.Add(1)))}
	output, err := s.createFile(temporary, file.Kind, expectedSize)
	if err != nil {
		return err
	}
	if err = errors.Join(fill(output), output.Close()); err == nil {
		err = s.health.trackWrite(func() error {
			s.recentIndexes.removeFile(file)
			if err := s.renameFile(temporary, s, file); err != nil {
				return err
			}
			return host.SyncDirectory(s.disk, s.directory)
		})
	}
	if err != nil {
		s.abandonedFiles.Store(temporary, nil)
		s.removeAbandonedFiles()
	}
	return err
}

// removeAbandonedFiles tries to remove the temporary files of failed writes, and the spare files that left the pool.
func (s *Store) removeAbandonedFiles() {
	for key := range s.abandonedFiles.Range {
		file, _ := key.(File)
		if err := s.RemoveFile(file); err == nil || errors.Is(err, fs.ErrNotExist) {
			s.abandonedFiles.Delete(file)
		}
	}
}

// inputFile reports an absent or short file as ErrMissing.
type inputFile struct {
	store *Store
	key   Key
	// file is nil for an Index in memory.
	file vfs.File
}

func (s *Store) openFile(file File, options ...vfs.OpenOption) (inputFile, error) {
	defer s.health.endOperation(s.health.beginOperation())
	startTime := time.Now()
	opened, err := s.disk.Open(s.getPath(file), options...)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: no %s file for %v", ErrMissing, file.Kind, file.Key)
	}
	return inputFile{store: s, key: file.Key, file: opened}, s.classifyReadError(err, startTime)
}

func (s *Store) classifyReadError(err error, startTime time.Time) error {
	if !host.IsMediaError(err) {
		return err
	}
	switch s.readErrors.RecordError(s.disk, s.directory, startTime) {
	case host.TransientError:
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	case host.LastingError:
		return fmt.Errorf("%w: %w: %w", ErrMissing, ErrUnreadable, err)
	default:
		return err
	}
}

func (f inputFile) readAt(destination []byte, offset int64) error {
	if len(destination) == 0 {
		return nil
	}
	defer f.store.health.endOperation(f.store.health.beginOperation())
	startTime := time.Now()
	count, err := f.file.ReadAt(destination, offset)
	f.store.health.reads.AddOperation(startTime, len(destination))
	switch {
	case count == len(destination):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: file of %v ends before offset %d", ErrMissing, f.key, offset+int64(len(destination)))
	default:
		return f.store.classifyReadError(err, startTime)
	}
}

func (f inputFile) close() {
	if f.file != nil {
		_ = f.file.Close()
	}
}

func checkVersion(version, minVersion, maxVersion byte) error {
	if version < minVersion || version > maxVersion {
		return fmt.Errorf("stream format version %d is not supported: this build reads version %d", version, maxVersion)
	}
	return nil
}
