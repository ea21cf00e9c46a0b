package priority

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogEndsOnlyAfterReadyDescriptorsAreRead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	rawReader, err := reader.SyscallConn()
	require.NoError(t, err)
	var wakeupCount atomic.Int32
	go func() { _ = rawReader.Read(func(uintptr) bool { return wakeupCount.Add(1) == 2 }) }()
	for wakeupCount.Load() == 0 {
		runtime.Gosched()
	}

	scheduler := newGoScheduler()
	_, err = writer.WriteString("request")
	require.NoError(t, err)
	require.False(t, scheduler.GetLoad().HasIdleProcessor)
	for hasBacklog := true; hasBacklog; hasBacklog = scheduler.GetLoad().HasBacklog {
		scheduler.WaitForNetworkPoll()
	}
	require.EqualValues(t, 2, wakeupCount.Load())
}
