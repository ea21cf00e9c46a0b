package materialize

import (
	"flowdedup/internal/model"
	"flowdedup/internal/shape"
)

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

// getShape returns the encoded shape of the flow of data, which has fingerprint under rules.
func (c *shapeCache) getShape(fingerprint model.Fingerprint, rules *model.IdentityRules, data []byte) ([]byte, error) {
	key := shapeKey{fingerprint: fingerprint, rulesFrom: rules.From}
	if encoded := c.shapes[key]; encoded != nil {
		return encoded, nil
	}
	built, err := shape.Build(data, rules)
	if err != nil {
		return nil, err
	}
	if c.shapes == nil || c.size >= maxShapeCacheSize {
		*c = shapeCache{shapes: map[shapeKey][]byte{}}
	}
	encoded := built.Encode()
	c.shapes[key], c.size = encoded, c.size+cap(encoded)+shapeEntryOverhead
	return encoded, nil
}
