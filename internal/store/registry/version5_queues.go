package registry

import (
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// version5QueueCount is the number of queues that a replica of format version 5 has.
const version5QueueCount = int(LargeRepresentatives) + 1

// QueueHeads holds the lowest Anchor in each queue, or the maximum time if the queue is empty.
type QueueHeads [queueCount]model.Time

// MarshalCBOR omits the last queues while they are empty, so that the state row equals that of format version 5.
func (h QueueHeads) MarshalCBOR() ([]byte, error) {
	count := len(h)
	for count > version5QueueCount && h[count-1] == noAnchor {
		count--
	}
	return codec.Encode(h[:count]), nil
}

// UnmarshalCBOR takes the omitted queues for empty.
func (h *QueueHeads) UnmarshalCBOR(data []byte) error {
	var heads []model.Time
	err := codec.Decode(data, &heads)
	for queue := copy(h[:], heads); queue < len(h); queue++ {
		h[queue] = noAnchor
	}
	return err
}
