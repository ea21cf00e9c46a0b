package fieldlz

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateFields returns copies of a few fields, some with a changed byte, and the offset of each.
func generateFields(random *rand.Rand, count int) (input []byte, offsets []int) {
	fields := make([][]byte, 1+random.IntN(20))
	for index := range fields {
		alphabetSize := 1 << random.IntN(9)
		for range 1 + random.IntN(1<<random.IntN(10)) {
			fields[index] = append(fields[index], byte(random.IntN(alphabetSize)))
		}
	}
	for range count {
		field := fields[random.IntN(len(fields))]
		offsets, input = append(offsets, len(input)), append(input, field...)
		if random.IntN(3) == 0 {
			input[len(input)-1-random.IntN(len(field))]++
		}
	}
	return input, offsets
}

func encodeInput(encoder *Encoder, output, input []byte, offsets []int) []byte {
	encoder.Reset(output, input)
	for _, offset := range offsets {
		encoder.AddBoundary(input, offset)
		encoder.EncodeFields()
	}
	return encoder.Finish()
}

func requireRoundTrip(t *testing.T, input, encoded []byte) {
	output := make([]byte, len(input))
	size, err := Decode(output, slices.Clip(encoded))
	require.NoError(t, err)
	require.True(t, bytes.Equal(input, output[:size]))
}

func corruptOffsets(random *rand.Rand, offsets []int) {
	for range random.IntN(len(offsets)) {
		offsets[random.IntN(len(offsets))] = int(int32(random.Uint32()) >> random.IntN(32))
	}
}

func TestRoundTripWithAnyBoundariesAndOutputSize(t *testing.T) {
	random, encoder, encodedCount := rand.New(rand.NewPCG(1, 1)), new(Encoder), 0
	for iteration := range 2000 {
		input, offsets := generateFields(random, 1+random.IntN(1000))
		if iteration%2 == 1 {
			corruptOffsets(random, offsets)
		}
		capacity := random.IntN(2 * len(input))
		buffer := make([]byte, capacity+windowSize)
		if encoded := encodeInput(encoder, buffer[:0:capacity], input, offsets); encoded != nil {
			encodedCount++
			require.Less(t, len(encoded), min(len(input), capacity))
			requireRoundTrip(t, input, encoded)
		}
		require.Equal(t, make([]byte, windowSize), buffer[capacity:])
	}
	require.Greater(t, encodedCount, 1000)
}

func TestMoreBoundariesThanTheRingHolds(t *testing.T) {
	input, offsets := generateFields(rand.New(rand.NewPCG(2, 2)), 3*maxPendingBoundaries/2)
	encoder := new(Encoder)
	encoder.Reset(make([]byte, len(input)), input)
	for _, offset := range offsets {
		encoder.AddBoundary(input, offset)
	}
	requireRoundTrip(t, input, encoder.Finish())
}

func TestAssemblyEqualsPortableCode(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for iteration := range 1000 {
		input, offsets := generateFields(random, 1+random.IntN(1000))
		if iteration%2 == 1 {
			corruptOffsets(random, offsets)
		}
		var outputs [][]byte
		for _, encode := range []func(*Encoder, int){encodeTokensPortably, encodeTokens} {
			encoder := new(Encoder)
			encoder.Reset(make([]byte, len(input)/2+windowSize), input)
			for _, offset := range append(offsets, math.MaxInt32) {
				encoder.AddBoundary(input, offset)
			}
			encode(encoder, len(input)-windowSize)
			outputs = append(outputs, encoder.output[:encoder.outputSize])
		}
		require.True(t, bytes.Equal(outputs[0], outputs[1]), "iteration %d", iteration)
	}
}

// documentedSample is "abc" in slot 0, "de" in slot 1, slot 0's "abcd" with "f", and slot 1's "dea".
const documentedSample = "\x0d\x00\x00\x00" + "\x00\x00\x0cabc" + "\x01\x00\x08de" + "\x00\x20\x04f" + "\x01\x18\x00"

func TestDecodeFollowsTheDocumentedFormat(t *testing.T) {
	requireRoundTrip(t, []byte("abcdeabcdfdea"), []byte(documentedSample))
	_, err := Decode(make([]byte, 12), []byte(documentedSample))
	require.ErrorIs(t, err, io.ErrShortBuffer)
	for size := range len(documentedSample) {
		_, err = Decode(make([]byte, 13), []byte(documentedSample[:size]))
		require.Error(t, err, "truncated to %d bytes", size)
	}
	_, err = Decode(make([]byte, 1), []byte("\x01\x00\x00\x00"+"\x00\x08\x00"))
	require.ErrorIs(t, err, errCorrupt, "a match without preceding output")
}

func TestDamagedInputNeverExposesOldOutput(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	input, offsets := generateFields(random, 200)
	encoded := encodeInput(new(Encoder), make([]byte, len(input)), input, offsets)
	for range 5000 {
		damaged := slices.Clip(slices.Clone(encoded))
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		first, second := make([]byte, len(input)), bytes.Repeat([]byte{1}, len(input))
		size, firstError := Decode(first, damaged)
		_, secondError := Decode(second, damaged)
		require.Equal(t, firstError, secondError)
		require.True(t, bytes.Equal(first[:size], second[:size]))
	}
}
