package resources

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timerSlack is the time by which the kernel may delay a timer. The Go runtime's monitor thread
// otherwise wakes every 20 µs after each system call, which is half of a busy node's context switches
// (journal/wake-ups.md).
const timerSlack = time.Millisecond

// parentDeathSignal is read during initialization, which runs on the main thread. No other thread has it.
var parentDeathSignal = getParentDeathSignal()

func getParentDeathSignal() (signal int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}

// CoalesceTimers sets the timer slack of every thread. The runtime's threads inherit it only across
// exec, so the process replaces itself once, with the same ID and arguments. Call it before anything
// with a side effect. A failure costs only CPU time, and is ignored.
func CoalesceTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if hasTimerSlack() {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if executable, err := os.Executable(); err == nil && hasTimerSlack() {
		_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0)
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

func hasTimerSlack() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= timerSlack
}
