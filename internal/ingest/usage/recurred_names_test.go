package usage

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func TestLimitOfAPatternAcceptsANameThatHasRecurredOnAnotherNode(t *testing.T) {
	for _, isLimitedBeforeFetch := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			template, state := newTestMeter()
			state.FormatVersion, state.Members = model.LatestFormatVersion, map[model.NodeID]*metadata.Member{}
			world := simhost.NewWorld(1)
			var tasks sync.WaitGroup
			defer tasks.Wait()
			var meters []*Meter
			for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
				network := world.GetMachine(name).Start().Network
				peers := transport.New(network, slog.New(slog.DiscardHandler))
				defer peers.Close()
				listener, err := network.Listen(name + ":1")
				require.NoError(t, err)
				meters = append(meters, NewMeter(template.view, peers, 1<<30))
				tasks.Go(func() { peers.Serve(listener) })
				state.Members[model.NodeID(name)] = &metadata.Member{Address: name + ":1"}
			}
			local, remote := meters[0], meters[len(meters)-1]
			for trace := range 2 {
				recordSpans(t, remote, append(repeatSpan(1, "job-9997", 1+trace), repeatSpan(1, "job-9998", 1+trace)...)...)
			}
			recordSpans(t, remote, repeatSpan(1, "job-9999", 1)...)
			limitNameFlood(t, local, "job-%d", 2)
			require.Error(t, checkAccepted(t, local, "job-9997", 3))
			limits := state.ServiceLimits
			if !isLimitedBeforeFetch {
				state.ServiceLimits = nil
				recordSpans(t, local, repeatSpan(1, "job-9000", 1)...)
				time.AfterFunc(nameFetchInterval/2, func() { recordSpans(t, local, repeatSpan(1, "job-9001", 1)...) })
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*nameFetchInterval)
			defer cancel()
			require.ErrorIs(t, local.FetchRecurredNames(ctx, "a"), context.DeadlineExceeded)
			synctest.Wait()
			state.ServiceLimits = limits
			assert.NoError(t, checkAccepted(t, local, "job-9997", 3))
			assert.NoError(t, checkAccepted(t, local, "job-9998", 3))
			assert.Error(t, checkAccepted(t, local, "job-9999", 1))
		})
	}
}
