package harness

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

// needleSize is short enough that a part of a random value survives in any S2 block, as the literal of its first
// occurrence, and long enough that it occurs nowhere by chance.
const needleSize = 10

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// FindFiles returns the paths of the node's log file and data files that contain a part of one of values: as it is,
// as packed hexadecimal digits, in a decompressed block of stored traces or in a zstd frame. It reads whole files, with
// the parts that no longer belong to their content, and shares no code with the server.
func (n *Node) FindFiles(values ...string) (paths []string) {
	n.t.Helper()
	needles := map[string]bool{}
	for _, value := range values {
		for start := 0; start+needleSize <= len(value); start++ {
			needles[value[start:start+needleSize]] = true
		}
	}
	searchFile := func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // The node has just removed it.
			return nil
		}
		forms := [][]byte{content, decodeRows(content), decodeZstdFrames(content)}
		if slices.ContainsFunc(forms, func(form []byte) bool { return hasNeedle(form, needles) || hasPacked(form, values) }) {
			paths = append(paths, path)
		}
		return err
	}
	require.NoError(n.t, filepath.WalkDir(n.DataDirectory, searchFile))
	require.NoError(n.t, filepath.WalkDir(n.LogFile, searchFile))
	return paths
}

func hasNeedle(content []byte, needles map[string]bool) bool {
	var isPrefix [1 << 16]bool
	for needle := range needles {
		isPrefix[int(needle[0])<<8|int(needle[1])] = true
	}
	for ; len(content) >= needleSize; content = content[1:] {
		if isPrefix[int(content[0])<<8|int(content[1])] && needles[string(content[:needleSize])] {
			return true
		}
	}
	return false
}

func hasPacked(content []byte, values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool {
		packed, err := hex.DecodeString(value)
		return err == nil && bytes.Contains(content, packed)
	})
}

// decodeRows concatenates the S2 blocks of a .rows file. The result is meaningless for another file.
func decodeRows(content []byte) (decoded []byte) {
	const maxBlockSize = 1 << 20
	for isValue := false; ; isValue = !isValue {
		field, size := protowire.ConsumeBytes(content)
		if size <= 1 && !isValue || size < 0 {
			return decoded
		}
		if blockSize, _ := s2.DecodedLen(field); isValue && blockSize <= maxBlockSize {
			block, _ := s2.Decode(nil, field) // A damaged block is searched only as it is.
			decoded = append(decoded, block...)
		}
		content = content[size:]
	}
}

func decodeZstdFrames(content []byte) []byte {
	var decoded bytes.Buffer
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // The option is valid.
	defer decoder.Close()
	for start := bytes.Index(content, zstdMagic); start >= 0; start = bytes.Index(content, zstdMagic) {
		if decoder.Reset(bytes.NewReader(content[start:])) == nil {
			_, _ = io.Copy(&decoded, decoder) // It fails at the bytes after the frame.
		}
		content = content[start+1:]
	}
	return decoded.Bytes()
}
