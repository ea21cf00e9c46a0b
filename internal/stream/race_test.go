//go:build race

package stream

import (
	"runtime"
	"testing"
)

// TestMain uses one processor. In Go 1.26, all timers of a synctest bubble share one context of the race detector,
// which crashes if two threads run expired timers at once. Races are still found, from the happens-before order.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
