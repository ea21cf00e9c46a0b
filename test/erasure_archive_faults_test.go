package test

import (
	"bytes"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

const (
	erasedEmail = "ana@example.com"
	userFilter  = `{ span.user.id = "u_7" }`
)

// sendEmailTrace sends a trace with erasedEmail in a period of its own. It is a repeat if name is "payment".
func (c *archiveCluster) sendEmailTrace(name string) repeat {
	time.Sleep(time.Until(time.Now().Truncate(archivePeriod).Add(archivePeriod + 100*time.Millisecond)))
	c.SendSpans(harness.Span{Trace: c.newTraceID(), Name: "payment"})
	time.Sleep(archivePeriod * 3 / 5)
	id := c.newTraceID()
	return repeat{id, c.SendSpans(harness.Span{Trace: id, Name: name, Attributes: map[string]any{"email": erasedEmail}})}
}

// sendLateSpan sends a span of r that userFilter matches, a period from now.
func (c *archiveCluster) sendLateSpan(r repeat) repeat {
	time.Sleep(archivePeriod)
	span := harness.Span{Trace: r.id, ID: 2, Parent: 1, Name: "send mail", Attributes: map[string]any{"user.id": "u_7"}}
	return repeat{r.id, c.SendSpans(span)}
}

func (c *archiveCluster) eraseUser() {
	_, err := c.Client.AddErasure(c.t.Context(), api.ErasureRequest{Where: userFilter})
	require.NoError(c.t, err)
}

func (c *archiveCluster) hasEmail(r repeat) bool {
	spans, err := c.NewClient(1).GetTrace(c.t.Context(), r.id, url.Values{"recover": {"true"}})
	require.NoError(c.t, err)
	return bytes.Contains(spans, []byte(erasedEmail))
}

func (c *archiveCluster) isErasureComplete() bool {
	list, err := c.Client.ListErasures(c.t.Context())
	return err == nil && list.IsComplete
}

func TestLinkStoresNoErasedContentWhileTheIndexOfALateSpanIsUnreadable(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		target := c.sendEmailTrace("payment")
		late := c.sendLateSpan(target)
		c.waitForRelease(late)
		require.True(t, c.hasEmail(target) && !c.isStored(target))
		c.eraseUser()
		c.waitUntil("the erasure is complete", 30, c.isErasureComplete)
		c.setFault(archiveFault{unreadable: []string{late.getNamePrefix()}})
		c.sendLinks(target)
		time.Sleep(15 * archivePeriod)
		c.setFault(archiveFault{})
		c.waitUntil("the target joins", 15, func() bool { return c.isStored(target) })
		require.False(t, c.hasEmail(target))
	})
}

func TestErasureFinishesWhicheverNodeLacksTheArchive(t *testing.T) {
	for _, index := range []int{0, 2} {
		t.Run(fmt.Sprint("node", index), func(t *testing.T) {
			runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
				stored := c.sendEmailTrace("refund")
				c.waitForRelease(c.sendLateSpan(stored))
				var fault archiveFault
				fault.isUnmounted[index] = true
				c.setFault(fault)
				c.eraseUser()
				c.waitUntil("the erasure is complete", 30, c.isErasureComplete)
				require.False(t, c.hasEmail(stored))
			})
		})
	}
}

func TestErasedTraceStaysErasedIfTheArchiveMissesItsLateSpan(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		target, other := c.sendEmailTrace("payment"), c.newTraceID()
		c.SendSpans(harness.Span{Trace: other, Name: "payment", Attributes: map[string]any{"email": erasedEmail}})
		late := c.sendLateSpan(target)
		c.SendSpans(harness.Span{Trace: other, ID: 2, Parent: 1, Name: "send mail"})
		for !c.getStatus().Archive.To.After(target.arrival) {
			time.Sleep(100 * time.Millisecond)
		}
		c.setFault(archiveFault{rejectsWrites: true})
		time.Sleep(time.Until(late.arrival.Add(9 * time.Second)))
		require.False(t, c.isStored(target) || c.isMissed(late))
		c.eraseUser()
		c.waitUntil("the period is missed", 30, func() bool { return c.isMissed(late) })
		c.setFault(archiveFault{})
		c.waitUntil("the erasure is complete", 30, c.isErasureComplete)
		require.False(t, c.hasEmail(target))
		require.True(t, c.hasEmail(repeat{id: other}))
	})
}

func TestStoredTraceIsReadByAnImpreciseTimeWhileTheArchiveIsDown(t *testing.T) {
	runWithArchive(t, archiveOptions{}, func(t *testing.T, c *archiveCluster) {
		stored := c.sendEmailTrace("refund")
		c.waitForRelease(repeat{arrival: stored.arrival.Add(10 * time.Second)})
		c.setFault(archiveFault{isUnmounted: [3]bool{true, true, true}})
		require.NoError(t, c.readTrace(repeat{stored.id, stored.arrival.Add(8 * time.Second)}))
		require.Error(t, c.readTrace(repeat{stored.id, stored.arrival.Add(time.Hour)}), "the archive may have that window")
	})
}
