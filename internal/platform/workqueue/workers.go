package workqueue

import "sync"

// Workers tracks the goroutines that use a resource. Unlike with sync.WaitGroup, Go may be called during and after
// Close. The zero value is ready for use.
type Workers struct {
	mutex        sync.Mutex
	runningCount int
	// idle is nil until Close is called, and is closed once runningCount is 0 after that.
	idle chan struct{}
}

// Go calls run in a new goroutine. It does nothing once Close may have returned.
func (w *Workers) Go(run func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.idle != nil && w.runningCount == 0 {
		return
	}
	w.runningCount++
	go func() {
		run()
		w.finishGoroutine()
	}()
}

func (w *Workers) finishGoroutine() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningCount--
	if w.idle != nil && w.runningCount == 0 {
		close(w.idle)
	}
}

// Close waits for all goroutines, including those that start while it waits. It must be called only once.
func (w *Workers) Close() {
	w.mutex.Lock()
	w.idle = make(chan struct{})
	if w.runningCount == 0 {
		close(w.idle)
	}
	w.mutex.Unlock()
	<-w.idle
}
