package export

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/readbudget"
)

func TestTracesThatTimeOutDelayNoOtherShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// This is the export's pool at a memory budget of 512 MiB.
		pool := readbudget.NewPool(batchMemory)
		startShard := func(name string, response reply) *fixture {
			f := startFixture(t, "http", func([]string, int) reply { return response })
			f.service.config.ReadPool = pool
			f.storeTraces(1, name, 20*time.Second)
			return f
		}
		startShard("slow", reply{httpStatus: withholdResponse})
		startShard("slow", reply{httpStatus: withholdResponse})
		healthy := startShard("valid", reply{})
		require.NotEmpty(t, healthy.getDeliveries(), "the trace of the third shard is not delivered after 20 s")
		healthy.requireResult(map[string]int{"valid": 1}, state.ExportSkips{})
	})
}

func TestLargeBatchHoldsMemoryForOnlyOneTimeout(t *testing.T) {
	for name, spansPerTrace := range map[string]int{"small traces": 1, "one large trace": 41} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				recoveryTime := time.Now().Add(20 * time.Minute)
				f := startFixture(t, "http", func(names []string, _ int) reply {
					if slices.Contains(names, "slow") && time.Now().Before(recoveryTime) {
						return reply{httpStatus: withholdResponse}
					}
					return reply{}
				})
				pool := readbudget.NewPool(batchMemory)
				f.service.config.ReadPool = pool
				names := slices.Repeat([]string{"valid" + strings.Repeat(" ", 40<<10)}, 40)
				for trace := range slices.Chunk(slices.Insert(names, 20, "slow"), spansPerTrace) {
					f.storeTrace(trace...)
				}
				for time.Sleep(3 * requestTimeout / 2); time.Now().Before(recoveryTime); time.Sleep(time.Second) {
					synctest.Wait()
					require.Zero(t, pool.GetReservedSize())
				}
				f.requireResult(map[string]int{"valid": 40, "slow": 1}, state.ExportSkips{})
			})
		})
	}
}
