package resources

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/notify"
)

func TestLargeReadRestoresAllProcessorsBeforeTheNextSample(t *testing.T) {
	const limit = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	synctest.Test(t, func(t *testing.T) {
		largeReads := notify.NewSignal()
		go ScaleProcessors(t.Context(), nil, largeReads)
		synctest.Wait()
		runtime.GOMAXPROCS(1)
		largeReads.NotifyOne()
		synctest.Wait()
		require.Equal(t, limit, runtime.GOMAXPROCS(0))
	})
}
