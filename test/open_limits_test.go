//go:build long

package test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

// These tests show the open bugs of verdicts, counters and settings.

// The three traces are in one report interval, in which the node that reports first wins the claim.
func TestTornTraceIsNotNewIfALaterRepeatRepresentsItsFlow(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const flowCount = 60
		sendAll := func(firstNumber int, children ...string) (arrival time.Time) {
			var spans []harness.Span
			for index := range flowCount {
				spans = append(spans, buildFan(firstNumber+index, strings.Repeat("x", 1+index), children...)...)
			}
			defer time.Sleep(50 * time.Millisecond)
			return c.SendSpans(spans...)
		}
		waitForBucketStart()
		sendAll(0, "fraud", "charge")
		sendAll(100, "charge")
		flows, newCount := listFlows(t, c, sendAll(200, "fraud", "charge"), ""), 0
		require.Len(t, flows, 2*flowCount)
		for _, flow := range flows {
			if flow.IsNew && flow.SpanCount == 2 {
				newCount++
			}
		}
		knownissues.ExpectFailure(t, checkEqual("the number of torn traces that are new", newCount, 0))
	})
}

func TestTagFilterIgnoresTheLetterCaseOfAStatus(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		bucket := storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(1), IsError: true})
		require.Equal(t, 1, countFlows(t, c, bucket, "tag", "otel.status_code=ERROR"))
		path := "/api/v1/buckets/" + api.FormatTime(bucket.Start) + "/flows"
		statusCode, body := requestPath(t, c, path, "tag", "otel.status_code=error")
		isFoundOrRefused := statusCode == http.StatusBadRequest || body != ""
		knownissues.ExpectFailure(t, checkEqual("the presence of the flow or an error", isFoundOrRefused, true))
	})
}

func TestDelayedChangeWithoutABaseVersionUndoesNoMasking(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		delayed, err := http.NewRequestWithContext(
			t.Context(), http.MethodPatch, "http://a:4380/api/v1/config", strings.NewReader(`{"mask":"none"}`))
		require.NoError(t, err)
		delayed.Header.Set("Content-Type", "application/json")
		_, err = c.Client.ChangeConfig(t.Context(), api.ConfigChange{Mask: new(api.MaskCardNumbers)})
		require.NoError(t, err)
		response, err := c.Client.HTTPClient.Do(delayed)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		mask := decodePath[api.Config](t, c, "/api/v1/config").Mask
		knownissues.ExpectFailure(t, checkEqual("mask", mask, api.MaskCardNumbers))
	})
}

func TestCostlyKeepRuleIsRefusedOrSuspended(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		// The expression has no fixed substring, and keeps hundreds of states for each byte of a value.
		_, err := c.Client.AddKeepRule(t.Context(),
			api.KeepRuleRequest{Name: "costly", Where: `{ span.text =~ "(?i).*[a-y].{900}[0-9].*" }`})
		for number := 0; err == nil && number < 20; number++ {
			attributes := map[string]any{"text": strings.Repeat("a", 2000+number)}
			c.SendSpans(harness.Span{Trace: harness.NewTraceID(number), Attributes: attributes})
			time.Sleep(time.Second)
		}
		_, rules := requestPath(t, c, "/api/v1/keep/rules")
		isStopped := err != nil || strings.Contains(rules, "suspended")
		knownissues.ExpectFailure(t, checkEqual("the refusal or suspension of the rule", isStopped, true))
	})
}
