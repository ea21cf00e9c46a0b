package epochlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/bufferpool"
)

// A log file is a sequence of blocks, one per group commit. Each starts at a multiple of
// blockAlignment, so a torn write cannot damage an earlier block. Integers are little-endian.
//
//	block:  checksum (4) | size with header (4) | version (1) | sequence number (4) | salt (4) | records
//	record: checksum (4) | payload size (4) | arrival offset (2) | compression (1) | payload
//
// A record's checksum covers the rest of the record. A block's checksum covers its Key, its file
// offset, the rest of its header and its records' checksums. Only sequencedVersion has a sequence number and a salt.
const (
	blockAlignment = 4096
	versionOffset  = 8
	// blockHeaderSize excludes the sequence number and the salt.
	blockHeaderSize     = 9
	saltOffset          = 13
	sequencedHeaderSize = 17
	recordHeaderSize    = 11
	checksumSize        = 4
	maxBlockSize        = 256 << 20
)

// updateChecksum uses the IEEE polynomial, for which Go has wider vector code than for Castagnoli's.
func updateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.IEEETable, data)
}

// Record is one logged request.
type Record struct {
	// ArrivalOffset is the arrival time in milliseconds after the epoch's start.
	ArrivalOffset int
	Compression   otlp.Compression
	Payload       []byte
}

// useRequest passes the decompressed payload to use. It is valid until use returns.
func (r Record) useRequest(use func(request []byte) error) error {
	request, release, err := otlp.Decompress(r.Compression, r.Payload)
	if err != nil {
		return err
	}
	defer release()
	return use(request)
}

// RecordLocation is the position and checksum of an encoded record in a block or a log file.
type RecordLocation struct {
	Offset   int64
	Size     uint32
	Checksum uint32
}

// Block is an encoded block without its padding.
type Block []byte

// NewBlock returns a block without records in the memory of buffer, which comes from bufferpool. sequenceNumber is the
// number of requests that its writer has received earlier in the epoch, and becomes the ordinal of its first record.
func NewBlock(buffer []byte, sequenceNumber uint32) Block {
	block := bufferpool.Resize(buffer, sequencedHeaderSize)
	block[versionOffset] = sequencedVersion
	binary.LittleEndian.PutUint32(block[blockHeaderSize:], sequenceNumber)
	return block
}

// NewCancellation returns the block that follows b to exclude its records from the log's index.
func (b Block) NewCancellation() Block {
	if !b.IsSequenced() {
		return newVersion5Cancellation()
	}
	return append(NewBlock(nil, 0), 0)
}

// IsSequenced is false for a block of format version 5.
func (b Block) IsSequenced() bool { return b[versionOffset] == sequencedVersion }

func (b Block) getHeaderSize() int {
	if b.IsSequenced() {
		return sequencedHeaderSize
	}
	return blockHeaderSize
}

func (b Block) isCancellation() bool { return len(b) == b.getHeaderSize()+1 }

// getSalt requires sequencedHeaderSize bytes.
func (b Block) getSalt() uint32 { return binary.LittleEndian.Uint32(b[saltOffset:]) }

// AppendRecord copies record into the block, whose memory comes from bufferpool.
func (b *Block) AppendRecord(record Record) RecordLocation {
	start := len(*b)
	size := recordHeaderSize + len(record.Payload)
	*b = bufferpool.Resize(*b, start+size)
	return RecordLocation{Offset: int64(start), Size: uint32(size), Checksum: encodeRecord((*b)[start:], record)}
}

// encodeRecord fills encoded, and returns the record's checksum.
func encodeRecord(encoded []byte, record Record) uint32 {
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(record.Payload)))
	binary.LittleEndian.PutUint16(encoded[8:], uint16(record.ArrivalOffset))
	encoded[10] = byte(record.Compression)
	copy(encoded[recordHeaderSize:], record.Payload)
	checksum := updateChecksum(0, encoded[checksumSize:])
	binary.LittleEndian.PutUint32(encoded, checksum)
	return checksum
}

// SetHeader makes a cancellation, or a block with at least one record, valid at offset in the log of key. salt is
// random, and equal in all blocks of the log. It keeps a client's bytes that remain in a reused file from passing as a
// block, because a client can guess the other inputs of the checksum.
func (b Block) SetHeader(key Key, offset int64, salt uint32) {
	if b.IsSequenced() {
		binary.LittleEndian.PutUint32(b[saltOffset:], salt)
	}
	binary.LittleEndian.PutUint32(b[4:], uint32(len(b)))
	binary.LittleEndian.PutUint32(b, b.computeChecksum(key, offset))
}

// GetPaddedSize returns the distance from this block to the next one in a log file.
func (b Block) GetPaddedSize() int64 { return alignUp(int64(len(b))) }

// Verify returns ErrMissing unless b is an intact block for offset in the log of key.
func (b Block) Verify(key Key, offset int64) error {
	if len(b) <= blockHeaderSize || len(b) <= b.getHeaderSize() || getBlockSize(b) != len(b) ||
		binary.LittleEndian.Uint32(b) != b.computeChecksum(key, offset) {
		return fmt.Errorf("%w: invalid block at offset %d of %v", ErrMissing, offset, key)
	}
	if err := checkVersion(b[versionOffset], formatVersion, sequencedVersion); err != nil {
		return err
	}
	for location := range b.iterateRecords {
		if !isRecordIntact(b.getEncodedRecord(location), location) {
			return fmt.Errorf("%w: invalid record at offset %d of %v", ErrMissing, offset+location.Offset, key)
		}
	}
	return nil
}

func (b Block) computeChecksum(key Key, offset int64) uint32 {
	checksum := updateChecksum(key.getChecksumSeed(offset), b[checksumSize:b.getHeaderSize()])
	for location := range b.iterateRecords {
		checksum = updateChecksum(checksum, b[location.Offset:][:checksumSize])
	}
	return checksum
}

// iterateRecords stops before a record that extends past the end of the block.
func (b Block) iterateRecords(yield func(RecordLocation) bool) {
	for start := b.getHeaderSize(); start+recordHeaderSize <= len(b); {
		size := recordHeaderSize + int(binary.LittleEndian.Uint32(b[start+4:]))
		location := RecordLocation{Offset: int64(start), Size: uint32(size), Checksum: binary.LittleEndian.Uint32(b[start:])}
		if start+size > len(b) || !yield(location) {
			return
		}
		start += size
	}
}

func (b Block) getEncodedRecord(location RecordLocation) []byte {
	return b[location.Offset:][:location.Size]
}

func isRecordIntact(encoded []byte, location RecordLocation) bool {
	return updateChecksum(0, encoded[checksumSize:]) == location.Checksum
}

func decodeRecord(encoded []byte) Record {
	return Record{
		ArrivalOffset: int(binary.LittleEndian.Uint16(encoded[8:])),
		Compression:   otlp.Compression(encoded[10]),
		Payload:       encoded[recordHeaderSize:],
	}
}

func getBlockSize(header []byte) int { return int(binary.LittleEndian.Uint32(header[4:])) }
