package spool

import (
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
	// hasFailed is true if the latest replay's outcome was Failed.
	hasFailed bool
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
func decodeHeader(data []byte) (service string, receivedAt time.Time, payload []byte, err error) {
	if len(data) < headerSize || string(data[:len(fileMagic)]) != fileMagic {
		return "", time.Time{}, nil, errDamaged
	}
	end := headerSize + int(binary.LittleEndian.Uint16(data[nameSizeOffset:]))
	if end > len(data) {
		return "", time.Time{}, nil, errDamaged
	}
	receivedAt = time.UnixMilli(int64(binary.LittleEndian.Uint64(data[timeOffset:])))
	return string(data[headerSize:end]), receivedAt, data[end:], nil
}

// verifyFile returns the compressed request of a whole file, and its size after decompression.
func verifyFile(data []byte) (payload []byte, requestSize int, err error) {
	_, _, payload, err = decodeHeader(data)
	if err != nil || binary.LittleEndian.Uint32(data[checksumOffset:]) != computeChecksum(data) {
		return nil, 0, errDamaged
	}
	requestSize, err = s2.DecodedLen(payload)
	return payload, requestSize, err
}

func readHeader(disk vfs.FS, path string) (service string, receivedAt time.Time, err error) {
	file, err := disk.Open(path)
	if err != nil {
		return "", time.Time{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, headerSize+maxServiceNameSize))
	if err != nil {
		return "", time.Time{}, err
	}
	service, receivedAt, _, err = decodeHeader(data)
	return service, receivedAt, err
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
