package shape

import (
	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

// A label's hash is the sum of one term for the service and name and one for each tag, so that a
// part can be replaced by an addition. Features consist of these hashes. Only hashPair is stored, in LabelKey.Text.

func hashPair(first, second string) uint64 {
	return xxh3.HashStringSeed(second, xxh3.HashString(first))
}

func hashTag(tag otlp.Tag) uint64 { return model.MixBits(hashPair(tag.Key, tag.Value)) }

func (l *Label) hashOperation() uint64 { return hashPair(l.Service, l.Name) }

func (l *Label) hashTags() (sum uint64) {
	for _, tag := range l.Tags {
		sum += hashTag(tag)
	}
	return sum + l.Identity
}

// hashLabels returns the hash of each label, in buffer.
func (s *Shape) hashLabels(buffer []uint64) []uint64 {
	buffer = buffer[:0]
	for index := range s.Labels {
		buffer = append(buffer, s.Labels[index].hashOperation()+s.Labels[index].hashTags())
	}
	return buffer
}

func (s *Shape) hashBand() uint64 { return model.MixBits(uint64(s.DurationThreshold)) }
