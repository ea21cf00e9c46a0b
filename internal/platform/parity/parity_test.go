package parity

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachStripeToleratesAsManyDamagedSectorsAsItHasParity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{0, 1, sectorSize, 3*sectorSize + 1, 9 * sectorSize, StripeSize, 2*StripeSize + 5} {
		data, code := make([]byte, size), new(bytes.Buffer)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		writer := NewWriter(code)
		for part := range slices.Chunk(data, 10_000) {
			_, err := writer.Write(part)
			require.NoError(t, err)
		}
		require.NoError(t, writer.Finish())
		require.EqualValues(t, GetCodeSize(int64(size)), code.Len())
		for stripe := range slices.Chunk(data, StripeSize) {
			record, count := code.Next(int(GetCodeSize(int64(len(stripe))))), countSectors(len(stripe))
			require.True(t, IsRecordIntact(record, len(stripe)))
			for _, damagedCount := range []int{0, 1, min(count, paritySectorCount), min(count, paritySectorCount+1)} {
				damaged := slices.Clone(stripe)
				for _, index := range random.Perm(count)[:damagedCount] {
					damaged[index*sectorSize] ^= 1
				}
				foundCount, err := RepairStripe(damaged, record)
				if require.Equal(t, damagedCount, foundCount); damagedCount > paritySectorCount {
					require.ErrorIs(t, err, ErrTooMuchDamage)
				} else {
					require.NoError(t, err)
					require.Equal(t, stripe, damaged)
				}
			}
			require.False(t, IsRecordIntact(record, len(stripe)+1))
			record[random.IntN(len(record))] ^= 1
			require.False(t, IsRecordIntact(record, len(stripe)))
		}
	}
}

func BenchmarkWriter(b *testing.B) {
	data, code := make([]byte, StripeSize), new(bytes.Buffer)
	writer := NewWriter(code)
	b.SetBytes(StripeSize)
	for b.Loop() {
		code.Reset()
		_, err := writer.Write(data)
		require.NoError(b, err)
	}
}
