package stream

import (
	"sync"

	"flowdedup/internal/platform/model"
)

// streamTasks runs at most one goroutine for each stream. The zero value has none.
type streamTasks struct{ running sync.Map }

// startTask runs task in group, unless the stream's previous task is still running.
func (t *streamTasks) startTask(group *sync.WaitGroup, id model.StreamID, task func()) {
	if _, isRunning := t.running.LoadOrStore(id, nil); !isRunning {
		group.Go(func() {
			defer t.running.Delete(id)
			task()
		})
	}
}
