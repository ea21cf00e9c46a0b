package checkpoint

import (
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const blockCacheSize = 1 << 20

// BlockCache keeps verified blocks for consecutive lookups in one partition. The zero value is empty, and a nil cache
// keeps nothing. It is not safe for concurrent use.
type BlockCache struct {
	partition model.Partition
	contents  map[*block][]byte
	// buffer is from bufferpool.
	buffer []byte
}

// Release empties the cache and recycles its memory.
func (c *BlockCache) Release() {
	bufferpool.Put(c.buffer)
	*c = BlockCache{}
}

// readBlocks is Segment.readBlocks. Its result is valid until the next call.
func (c *BlockCache) readBlocks(segment *Segment, blocks []block, buffer *[]byte) ([]byte, error) {
	first := &blocks[0]
	if c == nil || len(blocks) > 1 || first.Size > blockCacheSize {
		return segment.readBlocks(blocks, buffer)
	}
	if content := c.contents[first]; content != nil {
		return content, nil
	}
	if c.buffer == nil {
		c.contents, c.buffer = map[*block][]byte{}, bufferpool.Get(blockCacheSize)[:0]
	}
	if c.partition != segment.Partition || len(c.buffer)+first.Size > blockCacheSize {
		clear(c.contents)
		c.partition, c.buffer = segment.Partition, c.buffer[:0]
	}
	unused := c.buffer[len(c.buffer):]
	content, err := segment.readBlocks(blocks, &unused)
	if err == nil {
		c.contents[first], c.buffer = content, c.buffer[:len(c.buffer)+first.Size]
	}
	return content, err
}
