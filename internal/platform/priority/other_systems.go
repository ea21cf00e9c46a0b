//go:build !linux

package priority

import "runtime"

// pollWaiter gives way only to runnable goroutines and timers. A ready socket can wait for 10 ms.
type pollWaiter struct{}

func newPollWaiter() pollWaiter { return pollWaiter{} }

func (pollWaiter) WaitForNetworkPoll() { runtime.Gosched() }
