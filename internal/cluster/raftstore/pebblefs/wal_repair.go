package pebblefs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"flowdedup/internal/platform/host"
)

// A file of Pebble's write-ahead log consists of blocks, and a block of chunks and zero padding. A chunk has a checksum
// (4 bytes), the payload's size (2), a type (1), the file's number (4), a synced offset (8) and the payload.
// Types below walFirstSyncType, which a database's first file uses, omit the synced offset. A closed file ends with a
// trailer, which has the first four fields and the next file number.
const (
	walExtension       = ".log"
	walBlockSize       = 32 << 10
	walSizeOffset      = 4
	walTypeOffset      = 6
	walNumberOffset    = 7
	walShortHeaderSize = 11
	walSyncHeaderSize  = 19
	walFirstSyncType   = 9
	walTrailerPrefix   = "\x00\x00\x00\x00\x00\x00\x05"
	walChecksumAddend  = 0xa282ead8
)

// repairWAL restores each file of the write-ahead log from its mirror. It precedes every open, because Pebble can take
// a damaged chunk for the end of the file.
func (d *Disk) repairWAL() error {
	names, err := d.List(d.GetWALDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		stem, isMirror := strings.CutSuffix(name, walExtension+mirrorExtension)
		if fileNumber, parseError := strconv.ParseUint(stem, 10, 64); isMirror && parseError == nil && err == nil {
			err = d.repairWALFile(d.PathJoin(d.GetWALDirectory(), stem+walExtension), fileNumber)
		}
	}
	return err
}

func (d *Disk) repairWALFile(path string, fileNumber uint64) error {
	// Earlier releases delete a flushed log without its mirror.
	if _, err := d.Stat(path); errors.Is(err, fs.ErrNotExist) && fileNumber < d.readMinUnflushedLogNumber() {
		d.removeWALMirror(path)
		return nil
	}
	mirror, _ := d.readIntactSectors(path + mirrorExtension) // An intact original needs no mirror.
	if len(mirror) == 0 {
		if _, err := d.Stat(path); errors.Is(err, fs.ErrNotExist) && mirror != nil {
			d.removeWALMirror(path)
		}
		return nil
	}
	var content []byte
	isLasting, err := d.readErrors.RepeatRead(d.FS, d.getProbeDirectory(), func() (err error) {
		content, err = host.ReadFile(d.FS, path)
		return err
	})
	if isLasting {
		content, err = d.readIntactSectors(path)
	}
	if err != nil && (!isLasting || !host.IsMediaError(err)) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	merged := mergeIntactChunks(content, mirror, uint32(fileNumber))
	if !isLasting && bytes.HasPrefix(content, merged) {
		return nil
	}
	d.logger.Warn("restoring a damaged or incomplete write-ahead log of the Raft store from its mirror", "path", path)
	// Pebble needs the remaining chunks to distinguish damage in both copies from an unfinished write.
	return host.WriteFile(d.FS, path, append(merged, content[min(len(merged), len(content)):]...))
}

// readIntactSectors returns the content of the file at path, with zeros in place of unreadable sectors.
func (d *Disk) readIntactSectors(path string) ([]byte, error) {
	info, err := d.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := d.FS.Open(path)
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	ReadSkippingBadSectors(file, content, 0)
	return content, file.Close()
}

// mergeIntactChunks returns a file's content up to the first chunk that is intact in neither original nor mirror.
func mergeIntactChunks(original, mirror []byte, fileNumber uint32) (merged []byte) {
	for headerSize := 0; ; {
		paddingSize := walBlockSize - len(merged)%walBlockSize
		if paddingSize >= headerSize {
			paddingSize = 0
		}
		chunk := getIntactChunk(original, len(merged)+paddingSize, fileNumber)
		if chunk == nil {
			chunk = getIntactChunk(mirror, len(merged)+paddingSize, fileNumber)
		}
		if chunk == nil {
			return merged
		}
		merged = append(append(merged, make([]byte, paddingSize)...), chunk...)
		if isTrailer(chunk, fileNumber) {
			return merged
		}
		headerSize = getChunkHeaderSize(chunk)
	}
}

func isTrailer(chunk []byte, fileNumber uint32) bool {
	return string(chunk[:walNumberOffset]) == walTrailerPrefix &&
		binary.LittleEndian.Uint32(chunk[walNumberOffset:]) == fileNumber+1
}

func getChunkHeaderSize(chunk []byte) int {
	if chunk[walTypeOffset] < walFirstSyncType {
		return walShortHeaderSize
	}
	return walSyncHeaderSize
}

// getIntactChunk returns the chunk or trailer at offset, or nil if it is damaged or predates the reuse of the file.
func getIntactChunk(content []byte, offset int, fileNumber uint32) []byte {
	blockEnd := min(len(content), offset-offset%walBlockSize+walBlockSize)
	if blockEnd-offset < walShortHeaderSize {
		return nil
	}
	chunk := content[offset:blockEnd]
	if isTrailer(chunk, fileNumber) {
		return chunk[:walShortHeaderSize]
	}
	size := getChunkHeaderSize(chunk) + int(binary.LittleEndian.Uint16(chunk[walSizeOffset:]))
	if binary.LittleEndian.Uint32(chunk[walNumberOffset:]) != fileNumber || size > len(chunk) {
		return nil
	}
	checksum := crc32.Checksum(chunk[walTypeOffset:size], crc32.MakeTable(crc32.Castagnoli))
	if bits.RotateLeft32(checksum, 17)+walChecksumAddend != binary.LittleEndian.Uint32(chunk) {
		return nil
	}
	return chunk[:size]
}
