package export

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// eraseTrace adds an erasure, after which the trace at key has the spans with names.
func (f *fixture) eraseTrace(key model.TraceKey, names ...string) {
	erased := f.putTraceData(names...)
	f.updateStore(func() { f.traces[key] = f.traces[erased] })
	f.erasureCount.Add(1)
}

func TestRetryAfterAnErasureSendsNoErasedContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstAttempt := make(chan struct{})
		attemptCount := 0
		f := startFixture(t, "http", func([]string, int) reply {
			if attemptCount++; attemptCount == 1 {
				close(firstAttempt)
				return reply{httpStatus: http.StatusServiceUnavailable}
			}
			return reply{}
		})
		key := f.storeTrace("personal")
		<-firstAttempt
		f.eraseTrace(key, "erased")
		f.requireResult(map[string]int{"erased": 1}, state.ExportSkips{})
	})
}

func TestPartlySentTraceIsSentWholeAfterAnErasureHasChangedItsParts(t *testing.T) {
	// The erased trace has fewer parts than were sent, or more.
	for _, erasedSize := range []int{0, maxPartSize * 2 / 5} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, "http", func(names []string, _ int) reply {
				if slices.Contains(names, "failing") {
					return reply{httpStatus: http.StatusServiceUnavailable}
				}
				return reply{}
			})
			sent := slices.Repeat([]string{padName("sent", maxPartSize)}, 2)
			key := f.storeTrace(append(sent, slices.Repeat([]string{padName("failing", maxPartSize)}, 6)...)...)
			time.Sleep(5 * time.Minute)
			require.Equal(t, map[string]int{"sent": 2}, f.getDeliveries())
			f.eraseTrace(key, slices.Repeat([]string{padName("erased", erasedSize)}, 8)...)
			f.requireResult(map[string]int{"sent": 2, "erased": 8}, state.ExportSkips{})
		})
	}
}
