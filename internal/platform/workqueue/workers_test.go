package workqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseWaitsForNestedWorkAndDropsLaterItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workers Workers
		var processed []string
		queue := New(&workers, func(items []string) {
			time.Sleep(time.Second)
			processed = append(processed, items...)
		})
		workers.Go(func() {
			time.Sleep(time.Second)
			queue.PushItems("during Close")
		})
		workers.Close()
		require.Equal(t, []string{"during Close"}, processed)

		queue.PushItems("after Close")
		time.Sleep(time.Minute)
		require.Equal(t, []string{"during Close"}, processed)
	})
}
