package materialize

import "flowdedup/internal/model"

const (
	maxShapeCacheSize = 16 << 20
	// shapeEntryOverhead is the approximate size in bytes of a map entry.
	shapeEntryOverhead = 64
)

// shapeCache holds encoded shapes, which are the same for a flow in every bucket. It is emptied when full.
type shapeCache struct {
	shapes map[shapeKey][]byte
	size   int
}

type shapeKey struct {
	fingerprint model.Fingerprint
	rulesFrom   model.Time
}

func (c *shapeCache) addShape(key shapeKey, encoded []byte) {
	if c.shapes == nil || c.size >= maxShapeCacheSize {
		*c = shapeCache{shapes: map[shapeKey][]byte{}}
	}
	c.shapes[key], c.size = encoded, c.size+cap(encoded)+shapeEntryOverhead
}
