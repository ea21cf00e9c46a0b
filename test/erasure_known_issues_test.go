package test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
)

// getErrorIf returns nil unless isFailure is true.
func getErrorIf(isFailure bool, message string) error {
	if isFailure {
		return errors.New(message)
	}
	return nil
}

func TestErasurePreviewListsAMatchByAnUnpinnedLateSpan(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		stored := c.sendEmailTrace("refund")
		c.waitForRelease(c.sendLateSpan(stored))
		preview, err := c.Client.PreviewErasure(t.Context(), api.ErasureRequest{Where: userFilter})
		require.NoError(t, err)
		c.eraseUser()
		c.waitUntil("the erasure is complete", 30, c.isErasureComplete)
		require.False(t, c.hasEmail(stored))
		knownissues.ExpectFailure(t, getErrorIf(len(preview.Traces) == 0, "the preview omits an erased trace"))
	})
}

func TestErasureRewritesTheShardsWhileNoNodeCanReadTheArchive(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		c.waitForRelease(c.sendLateSpan(c.sendEmailTrace("refund")))
		c.setFault(archiveFault{isUnmounted: [3]bool{true, true, true}})
		c.eraseUser()
		time.Sleep(30 * archivePeriod)
		list, err := c.Client.ListErasures(t.Context())
		require.NoError(t, err)
		isWaiting := strings.Contains(fmt.Sprint(list.Erasures[0].WaitingFor), "the files of shards")
		knownissues.ExpectFailure(t, getErrorIf(isWaiting, "no shard is rewritten"))
	})
}

func TestErasureKeepsAnotherUsersLateSpansOfAReleasedWindow(t *testing.T) {
	runWithArchive(t, archiveOptions{retention: 20 * time.Second}, func(t *testing.T, c *archiveCluster) {
		other := c.sendEmailTrace("payment")
		for id := 2; id < 22; id++ {
			time.Sleep(archivePeriod)
			c.SendSpans(harness.Span{Trace: other.id, ID: uint64(id), Parent: 1, Name: "poll"})
		}
		hasLateSpans := func() bool {
			spans, err := c.Client.GetLateSpans(t.Context(), other.id, nil)
			return err == nil && bytes.Contains(spans.Data, []byte("poll"))
		}
		require.True(t, hasLateSpans())
		c.eraseUser()
		knownissues.ExpectFailure(t, getErrorIf(!hasLateSpans(), "reads omit late spans that no erasure selects"))
	})
}
