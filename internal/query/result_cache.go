package query

import (
	"sync"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/codec"
)

// cacheGenerationSize is half of the bytes that a node keeps of results.
const cacheGenerationSize = 4 << 20

// resultCache keeps encoded results. A full generation replaces the previous one, from which a hit is copied, so those
// in use stay. The zero value is ready, and it is safe for concurrent use.
type resultCache struct {
	mutex             sync.Mutex
	current, previous map[xxh3.Uint128][]byte
	currentSize       int
}

func (c *resultCache) getResult(key xxh3.Uint128) []byte {
	c.mutex.Lock()
	result, older := c.current[key], c.previous[key]
	c.mutex.Unlock()
	if result == nil && older != nil {
		c.putResult(key, older)
		return older
	}
	return result
}

func (c *resultCache) putResult(key xxh3.Uint128, result []byte) {
	size := EntryMemory + cap(result)
	if size > cacheGenerationSize {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentSize+size > cacheGenerationSize {
		c.current, c.previous, c.currentSize = map[xxh3.Uint128][]byte{}, c.current, 0
	}
	c.current[key], c.currentSize = result, c.currentSize+size
}

// ComputeOnce returns the result of compute, or a copy of that of a recent call on this node with an equal key. The key
// must determine the result, and both must have a CBOR encoding.
func ComputeOnce[Result any](r *Request, key any, compute func() (Result, error)) (result Result, err error) {
	hash := xxh3.Hash128(codec.Encode(key))
	if encoded := r.handler.results.getResult(hash); encoded != nil {
		err = codec.Decode(encoded, &result)
		return result, err
	}
	result, err = compute()
	if err == nil {
		r.handler.results.putResult(hash, codec.Encode(result))
	}
	return result, err
}
