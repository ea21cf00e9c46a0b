package inflate

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const plainHeader = gzipMagic + "\x00\x00\x00\x00\x00\x00\x00"

// generateData mixes literals of very unequal frequency, which get long codes, with matches of all lengths and
// distances.
func generateData(random *rand.Rand, size int) []byte {
	var data []byte
	for spread := 1 + 40*random.Float64(); len(data) < size; {
		for range 1 + random.IntN(12) {
			data = append(data, byte(int(random.ExpFloat64()*spread)))
		}
		distance := 1 + random.IntN(min(len(data), 1<<random.IntN(16)))
		for range random.IntN(1 << random.IntN(10)) {
			data = append(data, data[len(data)-distance])
		}
	}
	return data[:size]
}

func compressData(t testing.TB, data []byte, level int, header gzip.Header) []byte {
	var output bytes.Buffer
	writer, err := gzip.NewWriterLevel(&output, level)
	require.NoError(t, err)
	writer.Header = header
	for part := range slices.Chunk(data, 1+len(data)/2) {
		_, err = writer.Write(part)
		require.NoError(t, err)
		require.NoError(t, writer.Flush())
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func TestDecodeGzipRestoresDataAtEveryLevel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var decoder Decoder
	for iteration := range 600 {
		decoder.lanes.isDisabled = iteration%5 == 0
		data := generateData(random, random.IntN(1<<random.IntN(20)))
		input := compressData(t, data, gzip.HuffmanOnly+iteration%12, gzip.Header{})
		output := make([]byte, len(data)+random.IntN(2)*random.IntN(600))
		size, err := decoder.DecodeGzip(output, input)
		require.NoError(t, err, iteration)
		require.True(t, bytes.Equal(data, output[:size]), iteration)
		if size > 0 {
			_, err = decoder.DecodeGzip(output[:random.IntN(size)], input)
			require.ErrorIs(t, err, io.ErrShortBuffer, iteration)
		}
	}
}

// checkAgainstStandardLibrary requires that both paths of decoder and compress/gzip all fail on input or give the same
// output.
func checkAgainstStandardLibrary(t *testing.T, decoder *Decoder, input []byte) {
	const guardSize = 512
	var expected []byte
	reader, expectedError := gzip.NewReader(bytes.NewReader(input))
	if expectedError == nil {
		expected, expectedError = io.ReadAll(reader)
	}
	// The lanes read the capacity of input if it is large enough, and otherwise a copy.
	input = slices.Concat(input, bytes.Repeat([]byte{0xa5}, int(crc32.ChecksumIEEE(input)%2)*8192))[:len(input)]
	for _, decoder.lanes.isDisabled = range []bool{true, false} {
		memory := make([]byte, len(expected)+len(input)%2*1000+guardSize)
		output, guard := memory[:len(memory)-guardSize], memory[len(memory)-guardSize:]
		size, err := decoder.DecodeGzip(output, input)
		require.Equal(t, make([]byte, guardSize), guard, "the decoder wrote past the end of output")
		if expectedError != nil {
			require.Error(t, err, "compress/gzip: %v", expectedError)
			continue
		}
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, output[:size]))
	}
}

// checkBlocks takes a DEFLATE stream and adds the matching trailer, so that mutations are not all checksum errors.
func checkBlocks(t *testing.T, decoder *Decoder, blocks []byte) {
	source := bytes.NewReader(blocks)
	data, _ := io.ReadAll(flate.NewReader(source))
	input := append([]byte(plainHeader), blocks[:len(blocks)-source.Len()]...)
	input = binary.LittleEndian.AppendUint32(input, crc32.ChecksumIEEE(data))
	checkAgainstStandardLibrary(t, decoder, binary.LittleEndian.AppendUint32(input, uint32(len(data))))
	checkAgainstStandardLibrary(t, decoder, append([]byte(plainHeader), blocks...))
}

func TestMutationsOfLongBlocksMatchStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var decoder Decoder
	for iteration := range 12 {
		blocks := compressData(t, generateData(random, 40_000), gzip.HuffmanOnly+iteration, gzip.Header{})[headerSize:]
		for range 25 {
			mutated := slices.Clone(blocks)
			mutated[random.IntN(len(mutated))] ^= 1 << random.IntN(8)
			checkBlocks(t, &decoder, mutated)
		}
		checkBlocks(t, &decoder, blocks[:random.IntN(len(blocks))])
	}
}

// Codes of almost equal lengths synchronize slowly, and the longest matches of one byte never do.
func TestCodesThatDoNotSynchronizeAreDecoded(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	var decoder Decoder
	checkAgainstStandardLibrary(t, &decoder, compressData(t, make([]byte, 4<<20), gzip.BestCompression, gzip.Header{}))
	for _, symbolCount := range []int{1, 7, 31, 127} {
		data := make([]byte, 20_000)
		for index := range data {
			data[index] = byte(random.IntN(symbolCount))
		}
		checkAgainstStandardLibrary(t, &decoder, compressData(t, data, gzip.HuffmanOnly, gzip.Header{}))
	}
}

// The dictionary makes the encoder refer to bytes before the start of the output.
func TestDistanceBeforeOutputIsCorrupt(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	dictionary := []byte("bytes that only the dictionary has")
	for _, prefixSize := range []int{0, 2000, 20_000} {
		input := bytes.NewBufferString(plainHeader)
		writer, err := flate.NewWriterDict(input, flate.BestCompression, dictionary)
		require.NoError(t, err)
		_, err = writer.Write(slices.Concat(generateData(random, prefixSize), dictionary, generateData(random, 20_000)))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		_, err = new(Decoder).DecodeGzip(make([]byte, 1<<20), input.Bytes())
		require.ErrorIs(t, err, errCorrupt)
	}
}

func TestEveryTruncationAndBitFlipMatchesStandardLibrary(t *testing.T) {
	data := generateData(rand.New(rand.NewPCG(3, 4)), 2000)
	checkedHeader := []byte(plainHeader)
	checkedHeader[len(gzipMagic)] = headerChecksumFlag
	input := slices.Concat(
		compressData(t, data, gzip.BestCompression, gzip.Header{Name: "name", Comment: "comment", Extra: []byte{0, 1}}),
		binary.LittleEndian.AppendUint16(checkedHeader, uint16(crc32.ChecksumIEEE(checkedHeader))),
		compressData(t, data[:20], gzip.NoCompression, gzip.Header{})[headerSize:])
	var decoder Decoder
	for index := range input {
		checkAgainstStandardLibrary(t, &decoder, input[:index+1])
		for bit := range 8 {
			input[index] ^= 1 << bit
			checkAgainstStandardLibrary(t, &decoder, input)
			input[index] ^= 1 << bit
		}
	}
}

func FuzzDecodeGzip(f *testing.F) {
	random := rand.New(rand.NewPCG(5, 6))
	for level := gzip.HuffmanOnly; level <= gzip.BestCompression; level++ {
		f.Add(compressData(f, generateData(random, 1500<<(level&3)), level, gzip.Header{})[headerSize:])
	}
	f.Add([]byte("\xcb\x48\xcd\xc9\xc9\x57\xc8\x40\x27\x01")) // fixed codes, with a match
	var decoder Decoder
	f.Fuzz(func(t *testing.T, blocks []byte) { checkBlocks(t, &decoder, blocks) })
}
