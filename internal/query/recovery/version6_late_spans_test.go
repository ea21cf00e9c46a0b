package recovery

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"
)

func TestLateRecordsWithClampedStartsKeepTheirWindows(t *testing.T) {
	const maxPause = 100
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), model.Time(1)
		var exact, clamped assembly.LateSpans
		for range 3 {
			now += model.Time(maxPause + 1 + random.IntN(3)*maxPause)
			record := assembly.LateRecord{Window: model.TraceKey{Start: now}}
			reported := record
			for range 1 + random.IntN(10) {
				now += model.Time(1 + random.IntN(maxPause))
				if record.Arrival, reported.Arrival = now, now; random.IntN(2) == 0 {
					reported.Window.Start = max(reported.Window.Start, now-maxPause-1)
				}
				exact, clamped = append(exact, record), append(clamped, reported)
			}
		}
		require.Equal(t, exact, selectWindowRecords(slices.Clone(clamped), 0))
		window := exact[random.IntN(len(exact))].Window
		exact = slices.DeleteFunc(exact, func(record assembly.LateRecord) bool { return record.Window != window })
		require.Equal(t, exact, selectWindowRecords(clamped, window.Start))
	}
}

func TestClampedLateRecordKeepsItsWindowAfterTheEarlierOnesExpire(t *testing.T) {
	const start = 1000
	late := assembly.LateSpans{{Window: model.TraceKey{Start: start + 500}, Arrival: start + 600}}
	var failure error
	if len(selectWindowRecords(late, start)) == 0 {
		failure = errors.New("the record belongs to no window")
	}
	knownissues.ExpectFailure(t, failure)
}
