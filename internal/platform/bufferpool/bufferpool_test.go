package bufferpool_test

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/bufferpool"
)

func TestBufferIsReusedUntilItIsTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := bufferpool.Get(3000)
		bufferpool.Put(first)
		second := bufferpool.Get(4096)
		require.Same(t, &first[0], &second[0])

		bufferpool.Put(second)
		time.Sleep(time.Minute + time.Second) // The second trim, after one minute, is the first to find it unused.
		require.NotSame(t, &first[0], &bufferpool.Get(4096)[0])
	})
}

func TestPutDropsBuffersOfTheLargestListAboveTheLimit(t *testing.T) {
	const bufferSize, bufferCount, expectedReuseCount = 1 << 20, 40, 31
	bufferpool.SetLimit(32 << 20)
	defer bufferpool.SetLimit(0)
	isRecycled := map[*byte]bool{}
	for range bufferCount {
		buffer := make([]byte, bufferSize)
		isRecycled[&buffer[0]] = true
		bufferpool.Put(buffer)
	}
	small := make([]byte, 1024)
	bufferpool.Put(small)
	require.Same(t, &small[0], &bufferpool.Get(1024)[0])
	reuseCount := 0
	for range bufferCount {
		if isRecycled[&bufferpool.Get(bufferSize)[0]] {
			reuseCount++
		}
	}
	require.Equal(t, expectedReuseCount, reuseCount)
}

func TestAppendKeepsTheContentWhenItGrows(t *testing.T) {
	var buffer, expected []byte
	for index := range 300 {
		data := []byte{byte(index), 1, 2, 3, 4}
		buffer, expected = bufferpool.Append(buffer, data), append(expected, data...)
	}
	require.Equal(t, expected, buffer)
}

func TestHugePagesKeepPointersAcrossACollection(t *testing.T) {
	type element struct {
		value   *int
		padding [16]byte
	}
	elements := bufferpool.AllocateHugePages[element](bufferpool.HugePageSize)
	require.InDelta(t, bufferpool.HugePageSize/int(unsafe.Sizeof(element{})), len(elements), 1)
	for index := range elements {
		require.Equal(t, element{}, elements[index])
		elements[index] = element{value: new(index), padding: [16]byte{1}}
	}
	runtime.GC()
	for index := range elements {
		require.Equal(t, index, *elements[index].value)
	}
	require.Len(t, bufferpool.AllocateHugePages[byte](2*bufferpool.HugePageSize), 2*bufferpool.HugePageSize)
}

func TestFittedBufferWastesLittleAndIsReused(t *testing.T) {
	for length := 513; length < 3<<20; length += 1 + length/50 {
		first := bufferpool.GetFitted(length)
		require.Len(t, first, length)
		require.LessOrEqual(t, cap(first), length+length/8)
		bufferpool.PutFitted(first)
		require.Same(t, &first[0], &bufferpool.GetFitted(cap(first))[0])
	}
}
