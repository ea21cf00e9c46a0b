package materialize_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

func TestLinkMeansOnlyANearerWindowThatOpensAfterTheWait(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		// The source's bucket ends at 65 s.
		earlier, source, nearer := newTrace(0, 0, 1), newTrace(1, 60_000, 3, 0), newTrace(0, 114_000, 2)
		p := newPipeline(1, []*trace{earlier, source, nearer})
		p.lookback = 100_000
		f := startFixture(t, 1, p)
		f.runUntil(114_000 + bucket)
		members := f.readGroups()[source.TraceKey].Members
		require.Contains(t, members, nearer.TraceKey)
		if slices.Contains(members, earlier.TraceKey) {
			failure = fmt.Errorf("the group also has the window at %s", earlier.Start)
		}
	})
	knownissues.ExpectFailure(t, failure)
}

func TestLargeTraceDelaysNoLaterBucket(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		large := newLargeTrace(newTrace(1, 0, 2))
		p := newPipeline(1, []*trace{large, newTrace(2, bucket, 4)})
		p.traceSize, p.blockedID = 1<<30, large.ID
		f := startFixture(t, 1, p)
		for f.reported < (origin + 2*bucket).Add(2*time.Minute) {
			f.reportInterval()
			time.Sleep(interval.Sub(0))
		}
		require.EqualValues(t, 1, f.getTotals().CompleteCount)
		if sealedTo := f.getSealedTo(); sealedTo < origin+2*bucket {
			failure = fmt.Errorf("at the deadline of the second bucket, sealing has reached %s", sealedTo)
		}
	})
	knownissues.ExpectFailure(t, failure)
}
