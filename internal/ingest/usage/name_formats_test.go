package usage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/test/knownissues"
)

// limitNameFlood sends requestsPerName requests for each of over maxUsualNameCount names, and limits their pattern.
// format has one verb, for the number of a name.
func limitNameFlood(t *testing.T, meter *Meter, format string, requestsPerName int) {
	for number := range (maxUsualNameCount + 100) * requestsPerName {
		recordSpans(t, meter, testSpan{service: fmt.Sprintf(format, number/requestsPerName), trace: uint64(1 + number)})
	}
	pattern := quota.GetNamePattern(fmt.Sprintf(format, 0))
	meter.view.GetState().ServiceLimits = map[string]*quota.Limit{pattern: {Mode: quota.Automatic}}
}

func checkAccepted(t *testing.T, meter *Meter, name string, trace int) error {
	if rejection := recordSpans(t, meter, repeatSpan(1, name, trace)...); !rejection.HasOthers {
		return fmt.Errorf("trace %d of %s is rejected by %q", trace, name, rejection.LimitNames)
	}
	return nil
}

func TestLimitOfAPatternAcceptsAnUnknownNameOfAnotherFormat(t *testing.T) {
	for format, names := range map[string][]string{
		"flood-%016x":                      {"flood-api", "flood-v2", "flood-recommendations0a", "flood-personalizations"},
		"%08x-77aa-4c1d-9e0f-0123456789ab": {"checkout", "s3", "k8s-operator", ""},
	} {
		meter, _ := newTestMeter()
		limitNameFlood(t, meter, format, 1)
		for _, name := range names {
			for _, trace := range []int{1, 1, 2} {
				require.NoError(t, checkAccepted(t, meter, name, trace))
			}
		}
		require.Error(t, checkAccepted(t, meter, fmt.Sprintf(format, 9999), 1))
	}
}

// checkSecondRequest returns an error if name, which is new during a flood of recurring names, is rejected twice.
func checkSecondRequest(t *testing.T, name string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		limitNameFlood(t, meter, "job-%d", 3)
		recordSpans(t, meter, repeatSpan(1, name, 1)...)
		time.Sleep(time.Second)
		err = checkAccepted(t, meter, name, 2)
	})
	return err
}

func TestLimitOfAPatternAcceptsANameOnceItRecurs(t *testing.T) {
	require.NoError(t, checkSecondRequest(t, "job-scheduler"))
}

func TestLimitOfAPatternAcceptsANameOfTheFloodsFormatOnceItRecurs(t *testing.T) {
	knownissues.ExpectFailure(t, checkSecondRequest(t, "job-9999"))
}
