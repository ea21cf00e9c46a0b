package priority

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollWaiter blocks a goroutine on an eventfd that is already readable. The runtime polls descriptors only when its
// run queues are empty, or after 10 ms, so unlike runtime.Gosched this also gives way to the readers of sockets.
type pollWaiter struct {
	// event is nil if the process had no descriptor to spare.
	event syscall.RawConn
}

func newPollWaiter() (waiter pollWaiter) {
	if descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		waiter.event, _ = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // It fails only for a nil file.
	}
	return waiter
}

func (w pollWaiter) WaitForNetworkPoll() {
	isSignalled := false
	// Every write is a new edge-triggered event, so the 64-bit counter is never read.
	signalOnce := func(descriptor uintptr) (isDone bool) {
		if isSignalled {
			return true
		}
		increment := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor,
			uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		isSignalled = errno == 0
		return !isSignalled
	}
	if w.event == nil || w.event.Read(signalOnce) != nil || !isSignalled {
		runtime.Gosched()
	}
}
