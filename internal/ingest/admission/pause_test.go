package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestsAreRefusedAfterAPauseButNotAfterIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector PauseDetector
		require.NoError(t, detector.CheckRequest())
		time.Sleep(minPause)
		require.ErrorAs(t, detector.CheckRequest(), new(ResumedError))
		time.Sleep(staleInputTime)
		require.NoError(t, detector.CheckRequest())

		go func() { _ = detector.Run(t.Context()) }()
		time.Sleep(time.Minute)
		require.NoError(t, detector.CheckRequest())
	})
}
