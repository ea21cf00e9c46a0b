package admission

import (
	"time"

	"flowdedup/internal/platform/model"
)

// slicePeriod divides cluster time into slices. It is no multiple of the retry hint, so a client's retries fall into
// different parts of them.
const slicePeriod = 3700 * time.Millisecond

// IsInShare reports whether now is in the first share of its slice. All nodes then accept at the same times, which
// keeps more traces whole than a random choice does.
func IsInShare(now model.Time, share float64) bool {
	return float64(now.Sub(now.Truncate(slicePeriod))) < share*float64(slicePeriod)
}
