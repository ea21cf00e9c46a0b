package agentapi

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	testWindow      = 30 * time.Second
	testOutageStart = model.Time(1_700_000_000_000)
)

func buildStateWithGaps(gaps ...model.TimeRange) *state.State {
	return &state.State{Settings: model.Settings{Window: testWindow}, Expiry: state.Expiry{Gaps: gaps}}
}

func TestReplayKeepsEachTraceInItsWindowOrCallsItTorn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for range 20_000 {
		length := testWindow + time.Second + drawDuration(10*time.Minute)
		outage := model.TimeRange{From: testOutageStart, To: testOutageStart.Add(length)}
		replay, pass := getReplay(buildStateWithGaps(outage), 0), random.IntN(ReplayPassCount)
		sendSpan := func(receivedAt model.Time) (arrival model.Time, isInStep bool) {
			arrival = outage.To.Add(replay.GetStep(receivedAt, pass, outage.To, testWindow).Delay + drawDuration(testWindow/2))
			return arrival, replay.GetStep(receivedAt, pass, arrival, testWindow).Header == ReplayInStep
		}
		firstTime := outage.From.Add(drawDuration(length+testWindow) - testWindow)
		lastTime := firstTime.Add(drawDuration(testWindow))
		firstArrival, isFirstInStep := sendSpan(firstTime)
		lastArrival, isLastInStep := sendSpan(lastTime)
		if isFirstInStep && isLastInStep {
			require.Less(t, lastArrival.Sub(firstArrival).Abs(), testWindow)
		}
		if !outage.Contains(firstTime) || !outage.Contains(lastTime) {
			require.False(t, isFirstInStep || isLastInStep)
		}
	}
}

func TestReplayAddsHalfOfTheLoadThroughout(t *testing.T) {
	const length, requestCount, sliceCount = 10 * time.Minute, 60_000, 20
	outage := model.TimeRange{From: testOutageStart, To: testOutageStart.Add(length)}
	replay, random := getReplay(buildStateWithGaps(outage), 0), rand.NewChaCha8([32]byte{})
	var counts [sliceCount]int
	for receivedAt := outage.From; receivedAt < outage.To; receivedAt = receivedAt.Add(length / requestCount) {
		var id model.TraceID
		_, _ = random.Read(id[:])
		step := replay.GetStep(receivedAt, GetReplayPass(id[:]), replay.Start, testWindow)
		counts[step.Delay*sliceCount/(2*length)]++
	}
	for _, count := range counts {
		require.InEpsilon(t, requestCount/sliceCount, count, 0.06)
	}
}

func TestScheduleCoversTheLatestLongOutageSinceTheFormerIncarnation(t *testing.T) {
	getRange := func(fromSeconds, toSeconds model.Time) model.TimeRange {
		return model.TimeRange{From: testOutageStart + fromSeconds*1000, To: testOutageStart + toSeconds*1000}
	}
	for name, test := range map[string]struct {
		gaps                 []model.TimeRange
		formerTime           model.Time
		expectedFrom, length model.Time
	}{
		"an election follows": {[]model.TimeRange{getRange(0, 100), getRange(130, 135)}, 0, 0, 100},
		"a restore":           {[]model.TimeRange{getRange(0, 3000)}, getRange(0, 2900).To, 2900, 100},
		"an old backup":       {[]model.TimeRange{getRange(0, 90000)}, getRange(0, 89900).To, 89900, 100},
		"an earlier restore":  {[]model.TimeRange{getRange(0, 100)}, getRange(0, -50).To, 0, 100},
	} {
		require.Equal(t, getRange(test.expectedFrom, test.expectedFrom+test.length),
			getReplay(buildStateWithGaps(test.gaps...), test.formerTime).Outage, name)
	}
	require.Zero(t, getReplay(buildStateWithGaps(getRange(0, 3000)), getRange(0, 2990).To))
}

func TestNewSpansPrecedeEveryRequestThatIsOverAWindowOld(t *testing.T) {
	for age, expected := range map[time.Duration]string{testWindow: "", testWindow + time.Second: ReplayBacklog} {
		step := Replay{}.GetStep(testOutageStart, 0, testOutageStart.Add(age), testWindow)
		require.Equal(t, ReplayStep{Header: expected}, step)
	}
}
