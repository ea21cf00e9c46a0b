//go:build long

package test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestFloodWithKnownLabelsIsLimitedDuringAnotherServicesLimit(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.DiskBudget = 128 << 20
		for index := range c.Machines {
			c.RestartNode(index)
			c.WaitUntilReady()
			time.Sleep(15 * time.Second)
		}
		limitService(t, c, "audit")
		random, padding := rand.NewChaCha8([32]byte{}), make([]byte, 100_000)
		var err error
		for number := 1; number <= 200 && err == nil; number++ {
			require.Error(t, trySendSpans(t, c, 1, harness.Span{Trace: harness.NewTraceID(1000), Service: "audit"}))
			// The two span names spell number, so each trace is a new flow.
			spans := make([]harness.Span, 8)
			for bit := range spans {
				spans[bit] = harness.Span{Service: "shop", Name: fmt.Sprint(number>>bit&1 == 1)}
			}
			_, _ = random.Read(padding)
			spans[0].Attributes = map[string]any{"body": base64.StdEncoding.EncodeToString(padding)}
			err = trySendSpans(t, c, 0, buildChain(number, spans...)...)
			time.Sleep(200 * time.Millisecond)
		}
		require.ErrorContains(t, err, "new flows and linked traces would exhaust")
	})
}
