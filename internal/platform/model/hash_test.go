package model_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

func TestHashWordsEqualsTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		first, second := random.Uint64()>>random.IntN(65), random.Uint64()>>random.IntN(65)
		encoded := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, first), second)
		require.Equal(t, xxh3.Hash(encoded), model.HashWords(first, second))
	}
}
