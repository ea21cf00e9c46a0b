package host

import (
	"context"
	"time"
)

// minPacerSleep makes small reads share a wakeup.
const minPacerSleep = 100 * time.Millisecond

// ReadPacer limits the average rate of one goroutine's reads since NewReadPacer.
type ReadPacer struct {
	bytesPerSecond int64
	dueTime        time.Time
}

// NewReadPacer returns a pacer for a positive bytesPerSecond.
func NewReadPacer(bytesPerSecond int64) *ReadPacer {
	return &ReadPacer{bytesPerSecond: bytesPerSecond, dueTime: time.Now()}
}

// WaitAfterRead counts size bytes, and waits while the reads are ahead of the rate and ctx has not ended.
func (p *ReadPacer) WaitAfterRead(ctx context.Context, size int64) {
	p.dueTime = p.dueTime.Add(time.Duration(float64(size) / float64(p.bytesPerSecond) * float64(time.Second)))
	if delay := time.Until(p.dueTime); delay >= minPacerSleep {
		_ = Sleep(ctx, delay)
	}
}
