// Package parity computes a Reed-Solomon code for an immutable file, and restores damaged sectors from it.
//
// The file is divided into stripes. The code has one record for each: the XXH3-64 of each sector, the parity sectors,
// and an XXH3-64 of those, whose seed is the stripe's size. The last sector is padded with zeros.
package parity

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
	"github.com/zeebo/xxh3"
)

const (
	// StripeSize is the size of every stripe but the last.
	StripeSize = dataSectorCount * sectorSize

	sectorSize      = 4 << 10
	dataSectorCount = 248
	// paritySectorCount is the number of damaged sectors that a stripe tolerates.
	paritySectorCount = 8
	checksumSize      = 8
)

// ErrTooMuchDamage means that a stripe has more damaged sectors than its record has parity sectors.
var ErrTooMuchDamage = errors.New("the stripe has more damaged sectors than parity sectors")

var getEncoder = sync.OnceValue(func() reedsolomon.Encoder {
	encoder, err := reedsolomon.New(dataSectorCount, paritySectorCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(err) // The arguments are constants.
	}
	return encoder
})

func countSectors(size int) int { return (size + sectorSize - 1) / sectorSize }

// GetCodeSize returns the size of the records for dataSize bytes.
func GetCodeSize(dataSize int64) int64 {
	if dataSize > StripeSize {
		return dataSize/StripeSize*GetCodeSize(StripeSize) + GetCodeSize(dataSize%StripeSize)
	}
	count := countSectors(int(dataSize))
	return int64((count+min(count, 1))*checksumSize + min(count, paritySectorCount)*sectorSize)
}

// Writer receives a file's content, and writes its code.
type Writer struct {
	output io.Writer
	// The remaining fields describe the current stripe. sector has its bytes after the last whole sector.
	size                      int
	sector, checksums, parity []byte
	paritySectors             [][]byte
}

// NewWriter returns a Writer, whose Finish must follow the content.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{output: output, sector: make([]byte, sectorSize), parity: make([]byte, paritySectorCount*sectorSize)}
	w.paritySectors = slices.Collect(slices.Chunk(w.parity, sectorSize))
	return w
}

func (w *Writer) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		size := copy(w.sector[w.size%sectorSize:], data[writtenSize:])
		if w.size, writtenSize = w.size+size, writtenSize+size; w.size%sectorSize == 0 {
			err = w.finishSector()
		}
		if w.size == StripeSize {
			err = errors.Join(err, w.Finish())
		}
	}
	return writtenSize, err
}

func (w *Writer) finishSector() error {
	w.checksums = binary.BigEndian.AppendUint64(w.checksums, xxh3.Hash(w.sector))
	return getEncoder().EncodeIdx(w.sector, countSectors(w.size)-1, w.paritySectors)
}

// Finish writes the record of the current stripe.
func (w *Writer) Finish() (err error) {
	if w.size == 0 {
		return nil
	}
	if w.size%sectorSize != 0 {
		clear(w.sector[w.size%sectorSize:])
		err = w.finishSector()
	}
	record := w.checksums
	record = append(record, w.parity[:min(countSectors(w.size), paritySectorCount)*sectorSize]...)
	record = binary.BigEndian.AppendUint64(record, xxh3.HashSeed(record, uint64(w.size)))
	_, writeError := w.output.Write(record)
	w.size, w.checksums = 0, record[:0]
	clear(w.parity)
	return errors.Join(err, writeError)
}

// IsRecordIntact reports whether record, of GetCodeSize(stripeSize) bytes, matches its own checksum.
func IsRecordIntact(record []byte, stripeSize int) bool {
	end := len(record) - checksumSize
	return xxh3.HashSeed(record[:end], uint64(stripeSize)) == binary.BigEndian.Uint64(record[end:])
}

// FindStripeSize returns the size of the stripe that record belongs to, or 0 if record is damaged.
func FindStripeSize(record []byte) int {
	for end := sectorSize; end <= StripeSize; end += sectorSize {
		for size := end; size > end-sectorSize && GetCodeSize(int64(end)) == int64(len(record)); size-- {
			if IsRecordIntact(record, size) {
				return size
			}
		}
	}
	return 0
}

// IsStripeIntact reports whether every sector of stripe matches its checksum in record, which is intact.
func IsStripeIntact(stripe, record []byte) bool {
	for sector := range slices.Chunk(stripe, sectorSize) {
		if len(sector) < sectorSize {
			sector = append(sector, make([]byte, sectorSize-len(sector))...)
		}
		if xxh3.Hash(sector) != binary.BigEndian.Uint64(record) {
			return false
		}
		record = record[checksumSize:]
	}
	return true
}

// RepairStripe restores the damaged sectors of stripe from its intact record, and returns their number.
func RepairStripe(stripe, record []byte) (damagedCount int, err error) {
	padded, count := make([]byte, StripeSize), countSectors(len(stripe))
	copy(padded, stripe)
	sectors := make([][]byte, dataSectorCount+paritySectorCount)
	copy(sectors, slices.Collect(slices.Chunk(padded, sectorSize)))
	parity := record[count*checksumSize : len(record)-checksumSize]
	copy(sectors[dataSectorCount:], slices.Collect(slices.Chunk(parity, sectorSize)))
	for index := range count {
		if xxh3.Hash(sectors[index]) != binary.BigEndian.Uint64(record[index*checksumSize:]) {
			sectors[index] = nil
			damagedCount++
		}
	}
	if damagedCount > paritySectorCount {
		return damagedCount, ErrTooMuchDamage
	}
	if err := getEncoder().ReconstructData(sectors); err != nil {
		return damagedCount, err
	}
	for index := range count {
		copy(stripe[index*sectorSize:], sectors[index])
	}
	return damagedCount, nil
}
