package export

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/test/knownissues"
)

func TestTracesThatTimeOutDelayNoOtherShard(t *testing.T) {
	var failure error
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
		if len(healthy.getDeliveries()) == 0 {
			failure = errors.New("the trace of the third shard is not delivered after 20 s")
		}
		healthy.requireResult(map[string]int{"valid": 1}, metadata.ExportSkips{})
	})
	knownissues.ExpectFailure(t, failure)
}
