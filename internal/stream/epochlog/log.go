package epochlog

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
)

// readAheadSize is the size of the reads of a scan. With its alignment, it fills a buffer of bufferpool.
const readAheadSize = 4<<20 - blockAlignment

// ReadBlocks returns the consecutive intact blocks that start in [offset, end), with their padding,
// in memory from bufferpool. It fails only if it cannot read the first one.
func (s *Store) ReadBlocks(key Key, offset, end int64) ([]byte, error) {
	var blocks []byte
	err := s.visitBlocks(key, offset, end, func(_ int64, block Block) error {
		start := len(blocks)
		blocks = bufferpool.Resize(blocks, start+int(block.GetPaddedSize()))
		clear(blocks[start+copy(blocks[start:], block):])
		return nil
	})
	if len(blocks) == 0 {
		return nil, err
	}
	return blocks, nil
}

// visitBlocks verifies and visits the blocks that start in [offset, end), until the first error.
func (s *Store) visitBlocks(key Key, offset, end int64, visit func(offset int64, block Block) error) error {
	log, err := s.openFile(File{key, LogFile})
	if err != nil {
		return err
	}
	defer log.close()
	host.EnableDirectIO(log.file)
	var block Block
	var pages pageRange
	defer func() { bufferpool.Put(pages.buffer) }()
	readAheadEnd := min(end, alignDown(s.GetFileSize(File{key, LogFile})))
	readBlock := func(size int) (err error) {
		if required := (RecordLocation{Offset: offset, Size: uint32(size)}); !pages.hasRecord(required) {
			bufferpool.Put(pages.buffer)
			pages, err = log.readPages(offset, max(required.getEnd(), min(offset+readAheadSize, readAheadEnd)))
			if err != nil { // A bad sector must not hide the intact blocks before it.
				pages, err = log.readPages(offset, required.getEnd())
			}
		}
		if err == nil {
			block = pages.data[offset-pages.offset:][:size]
		}
		return err
	}
	var salt *uint32
	for ; offset < end; offset += block.GetPaddedSize() {
		if err := readBlock(sequencedHeaderSize); err != nil {
			return err
		}
		if salt == nil && block.IsSequenced() {
			salt = new(block.getSalt())
		}
		size := getBlockSize(block)
		if size > maxBlockSize || salt != nil && *salt != block.getSalt() {
			size = 0 // Verify rejects an empty block.
		}
		if err := readBlock(size); err != nil {
			return err
		}
		if err := block.Verify(key, offset); err != nil {
			return err
		}
		if err := visit(offset, block); err != nil {
			return err
		}
	}
	return nil
}

// VerifyLog returns an error unless the first size bytes of the log of key are intact.
func (s *Store) VerifyLog(key Key, size int64) error {
	return s.visitBlocks(key, 0, size, func(int64, Block) error {
		s.gate.YieldToRequests()
		return nil
	})
}

// MeasureLog returns the size of the intact blocks at the start of the log of key, which is zero if
// there is no such file. It syncs them, because a killed process may not have.
func (s *Store) MeasureLog(key Key) (int64, error) {
	var size int64
	err := s.visitBlocks(key, 0, math.MaxInt64, func(offset int64, block Block) error {
		size = offset + block.GetPaddedSize()
		return nil
	})
	if !errors.Is(err, ErrMissing) {
		return 0, err
	}
	if size == 0 {
		return 0, nil
	}
	return size, s.syncLog(key)
}

func (s *Store) syncLog(key Key) error {
	log, err := s.openFile(File{key, LogFile})
	if err != nil {
		return err
	}
	defer log.close()
	return s.health.trackWrite(log.file.Sync)
}

// RestoreLog replaces the log of key with size bytes that it gets from successive calls of
// readBlocks, which returns what ReadBlocks returns for any copy.
func (s *Store) RestoreLog(key Key, size int64, readBlocks func(offset int64) ([]byte, error)) error {
	return s.replaceFile(File{key, LogFile}, 0, func(output vfs.File) error {
		for offset := int64(0); offset < size; {
			blocks, err := readBlocks(offset)
			if err != nil {
				return err
			}
			if !areBlocksIntact(key, offset, blocks) {
				return fmt.Errorf("blocks at offset %d of %v were damaged in transit", offset, key)
			}
			if err := s.writeDurably(output, blocks); err != nil {
				return err
			}
			offset += int64(len(blocks))
			bufferpool.Put(blocks)
		}
		return nil
	})
}

func areBlocksIntact(key Key, offset int64, blocks []byte) bool {
	for len(blocks) >= blockAlignment {
		block := Block(blocks[:min(getBlockSize(blocks), len(blocks))])
		paddedSize := block.GetPaddedSize()
		if block.Verify(key, offset) != nil || paddedSize > int64(len(blocks)) {
			return false
		}
		if blocks, offset = blocks[paddedSize:], offset+paddedSize; len(blocks) == 0 {
			return true
		}
	}
	return false
}
