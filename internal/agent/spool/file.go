package spool

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp"
)

// A file is a header, the service's name and the request in snappy's block format (docs/formats/spool.md).
const (
	fileMagic      = "FDSPOOL1"
	checksumOffset = 8
	timeOffset     = 12
	nameSizeOffset = 20
	headerSize     = 22

	maxServiceNameSize = 256
	// fileNameFormat has the request's sequence number and the hash of the service's name.
	fileNameFormat = "%016x-%016x.request"
	// remainderSuffix precedes host.TemporarySuffix in the name of a file that is being rewritten.
	remainderSuffix = ".remainder"
	// blockSize is the unit in which a file counts against the limit, so that the limit also bounds their number.
	blockSize = 4 << 10
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

	errDamaged = errors.New("the file is damaged, or has the format of a later release")
)

// entry is a file of the spool.
type entry struct {
	sequence, serviceHash uint64
	// size is a multiple of blockSize.
	size int64
	// receivedAt is zero until the file's header is known. requestSize is the size after decompression.
	receivedAt  time.Time
	requestSize int
	// queue selects the queue that has the entry, or from which it was taken.
	queue queueKey
	// pass is the next pass of a schedule.
	pass int
	// isDelivered is nil unless the file still has delivered spans, because it could not be rewritten.
	isDelivered []bool
}

// header is the start of a file.
type header struct {
	service     string
	receivedAt  time.Time
	requestSize int
}

func (e entry) getFileName() string { return fmt.Sprintf(fileNameFormat, e.sequence, e.serviceHash) }

// getServiceKey returns the name under which a fairshare.Budget knows the service.
func (e entry) getServiceKey() string {
	return string(binary.BigEndian.AppendUint64(nil, e.serviceHash))
}

func roundToBlocks(size int64) int64 { return max(size+blockSize-1, blockSize) / blockSize * blockSize }

func truncateName(service string) string {
	return cmp.Or(service[:min(len(service), maxServiceNameSize)], otlp.UnknownService)
}

func hashName(service string) uint64 { return xxh3.HashString(truncateName(service)) }

func encodeFile(service string, receivedAt time.Time, request []byte) []byte {
	service = truncateName(service)
	prefixSize := headerSize + len(service)
	data := make([]byte, prefixSize+s2.MaxEncodedLen(len(request)))
	copy(data, fileMagic)
	binary.LittleEndian.PutUint64(data[timeOffset:], uint64(receivedAt.UnixMilli()))
	binary.LittleEndian.PutUint16(data[nameSizeOffset:], uint16(len(service)))
	copy(data[headerSize:], service)
	data = data[:prefixSize+len(s2.EncodeSnappy(data[prefixSize:], request))]
	binary.LittleEndian.PutUint32(data[checksumOffset:], computeChecksum(data))
	return data
}

func computeChecksum(file []byte) uint32 { return crc32.Checksum(file[timeOffset:], castagnoliTable) }

// decodeHeader needs only the start of a file, and does not verify the checksum.
func decodeHeader(data []byte) (decoded header, payload []byte, err error) {
	if len(data) < headerSize || string(data[:len(fileMagic)]) != fileMagic {
		return header{}, nil, errDamaged
	}
	end := headerSize + int(binary.LittleEndian.Uint16(data[nameSizeOffset:]))
	if end > len(data) {
		return header{}, nil, errDamaged
	}
	decoded.service = string(data[headerSize:end])
	decoded.receivedAt = time.UnixMilli(int64(binary.LittleEndian.Uint64(data[timeOffset:])))
	decoded.requestSize, _ = s2.DecodedLen(data[end:]) // The checksum shows any damage.
	return decoded, data[end:], nil
}

// readFile returns the header and the uncompressed request of the file at path, which has up to size bytes.
func readFile(disk vfs.FS, path string, size int64) (decoded header, request []byte, err error) {
	data, err := readPrefix(disk, path, size)
	if err != nil {
		return header{}, nil, err
	}
	decoded, payload, err := decodeHeader(data)
	if err != nil || binary.LittleEndian.Uint32(data[checksumOffset:]) != computeChecksum(data) {
		return header{}, nil, errDamaged
	}
	request, err = s2.Decode(nil, payload)
	return decoded, request, err
}

func readHeader(disk vfs.FS, path string) (decoded header, err error) {
	data, err := readPrefix(disk, path, headerSize+maxServiceNameSize+binary.MaxVarintLen32)
	if err == nil {
		decoded, _, err = decodeHeader(data)
	}
	return decoded, err
}

func readPrefix(disk vfs.FS, path string, maxSize int64) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := bytes.NewBuffer(make([]byte, 0, maxSize+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(file, maxSize))
	return data.Bytes(), err
}

func parseFileName(name string) (parsed entry, isValid bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &parsed.sequence, &parsed.serviceHash)
	return parsed, err == nil && parsed.getFileName() == name
}

// listEntries returns the files of directory, oldest first. Another process may delete files meanwhile.
func listEntries(disk vfs.FS, directory string) (entries []entry, err error) {
	names, err := disk.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		listed, isValid := parseFileName(name)
		if !isValid {
			continue
		}
		switch info, err := disk.Stat(disk.PathJoin(directory, name)); {
		case err == nil:
			listed.size = roundToBlocks(info.Size())
			entries = append(entries, listed)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return entries, nil
}
