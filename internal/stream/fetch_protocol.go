package stream

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

const (
	fragmentKeySize    = 36
	fragmentHeaderSize = 8
)

var extractMethod = transport.Method[extractRequest, extractResponse]{Name: "stream.Extract", Lane: transport.BulkLane}

// extractRequest has fragment keys as its attachment, in the order of comparePosition.
type extractRequest struct {
	transport.Attachment
	// MaxSize is the size limit of the response's attachment, in bytes.
	MaxSize int
	// IsForClient omits the wait for other calls. It requires format version 6.
	IsForClient bool `cbor:",omitempty"`
	// IsCompact allows compact fragments. A holder of format version 5 ignores it.
	IsCompact bool `cbor:",omitempty"`
}

// extractResponse has the fragments that the holder can provide as its attachment, in any order and each after a
// header. The fragment of a request that was removed from its epoch, because every copy is lost, is empty.
type extractResponse struct {
	transport.Attachment
	// IsPartial is true if maxResponseSize or maxExtractionTime may have excluded fragments. At least one is
	// then included.
	IsPartial bool `cbor:",omitempty"`
	// IsTooLarge is true, and the response otherwise empty, if the fragments exceed MaxSize.
	IsTooLarge bool `cbor:",omitempty"`
	// TableSize is the size of the compact.Table that ends the attachment.
	TableSize int `cbor:",omitempty"`
}

// fragmentKey names the spans of one trace in one request.
type fragmentKey struct {
	model.Position
	ID model.TraceID
}

func comparePosition(a, b *fragmentKey) int {
	if a.Epoch != b.Epoch {
		return cmp.Compare(a.Epoch, b.Epoch)
	}
	return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Ordinal, b.Ordinal))
}

func appendFragmentKey(data []byte, key *fragmentKey) []byte {
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, uint64(key.Stream)), uint64(key.Epoch))
	return append(binary.LittleEndian.AppendUint32(data, key.Ordinal), key.ID[:]...)
}

func decodeFragmentKeys(data []byte) ([]fragmentKey, error) {
	if len(data)%fragmentKeySize != 0 {
		return nil, fmt.Errorf("fragment keys have %d bytes, expected a multiple of %d", len(data), fragmentKeySize)
	}
	keys := make([]fragmentKey, 0, len(data)/fragmentKeySize)
	for key := range slices.Chunk(data, fragmentKeySize) {
		keys = append(keys, fragmentKey{ID: model.TraceID(key[20:]), Position: model.Position{
			Stream: model.StreamID(binary.LittleEndian.Uint64(key)), Epoch: model.Epoch(binary.LittleEndian.Uint64(key[8:])),
			Ordinal: binary.LittleEndian.Uint32(key[16:]),
		}})
	}
	if !slices.IsSortedFunc(keys, func(a, b fragmentKey) int { return comparePosition(&a, &b) }) {
		return nil, errors.New("fragment keys are not in ascending order of position")
	}
	return keys, nil
}

func appendFragment(data []byte, keyIndex int, fragment []byte) []byte {
	return append(appendFragmentHeader(data, keyIndex, len(fragment)), fragment...)
}

func appendFragmentHeader(data []byte, keyIndex, size int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, uint32(keyIndex)), uint32(size))
}

// visitFragments decodes the results of appendFragment, whose key indexes must be below keyCount.
func visitFragments(data []byte, keyCount int, visit func(keyIndex int, fragment []byte)) error {
	for len(data) >= fragmentHeaderSize {
		keyIndex, size := int(binary.LittleEndian.Uint32(data)), int(binary.LittleEndian.Uint32(data[4:]))
		end := fragmentHeaderSize + size
		if keyIndex >= keyCount || end > len(data) {
			break
		}
		visit(keyIndex, data[fragmentHeaderSize:end:end])
		data = data[end:]
	}
	if len(data) > 0 {
		return fmt.Errorf("the last %d bytes of the response are not fragments of the %d keys", len(data), keyCount)
	}
	return nil
}
