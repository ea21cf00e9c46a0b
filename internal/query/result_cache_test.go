package query

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResultsInUseStayWhileOthersAreEvicted(t *testing.T) {
	r, computedKeys := &Request{handler: &Handler{}}, []int(nil)
	getResult := func(key, size int, failure error) {
		result, err := ComputeOnce(r, key, func() ([]byte, error) {
			computedKeys = append(computedKeys, key)
			return append(make([]byte, size), byte(key)), failure
		})
		require.Equal(t, failure, err)
		require.Equal(t, append(make([]byte, size), byte(key)), result)
		result[size]++
	}
	getResult(0, 0, io.EOF)
	for key := range 8 {
		getResult(key, min(key, 1)*cacheGenerationSize/3, nil)
		getResult(0, 0, nil)
	}
	for _, key := range []int{7, 1} {
		getResult(key, cacheGenerationSize/3, nil)
	}
	getResult(9, cacheGenerationSize, nil)
	getResult(9, cacheGenerationSize, nil)
	require.Equal(t, []int{0, 0, 1, 2, 3, 4, 5, 6, 7, 1, 9, 9}, computedKeys)
}
