package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

type manualSource struct{ elapsed time.Duration }

func (s *manualSource) GetMonotonicTime() time.Duration { return s.elapsed }
func (s *manualSource) GetWallTime() time.Time          { return time.Unix(0, 0).Add(s.elapsed) }

func TestProcessMissesOnlyTheDeadlinesInItsPausesAndQueues(t *testing.T) {
	const start = model.Time(1_000_000)
	source := new(manualSource)
	c := New(Config{Source: source})
	c.AdvanceTo(ConvertToReading(start))
	c.setPolled(true)
	runFor := func(duration time.Duration) {
		for range duration / PollInterval {
			source.elapsed += PollInterval
			c.GetMonotonicTime()
		}
	}
	runFor(10 * time.Second)
	require.False(t, c.HasMissedDeadline(start.Add(9*time.Second), time.Millisecond))
	require.True(t, c.HasMissedDeadline(start.Add(9*time.Second), 2*time.Second))
	for range 2 {
		source.elapsed += 2 * time.Second
		runFor(PollInterval)
	}
	require.False(t, c.HasMissedDeadline(start.Add(9*time.Second), 0), "it was late before the pause")
	require.True(t, c.HasMissedDeadline(start.Add(11*time.Second), 0))
	require.True(t, c.HasMissedDeadline(start.Add(13*time.Second), 0))
	runFor(10 * time.Second)
	require.False(t, c.HasMissedDeadline(start.Add(20*time.Second), 0))
}
