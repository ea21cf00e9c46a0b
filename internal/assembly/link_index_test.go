package assembly

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// linkFixture is an engine that receives its records directly.
type linkFixture struct {
	*engine
	t     testing.TB
	work  workspace
	batch summary.Batch
}

func newLinkFixture(t testing.TB) *linkFixture {
	settings := newTestSettings()
	config := engineConfig{settings: settings, store: startStore(t, settings, vfs.NewMem(), "/")}
	f := &linkFixture{t: t, engine: newEngine(config)}
	f.traces.advanceTime(settings.Origin)
	return f
}

func (f *linkFixture) addLink(target model.TraceID, link IncomingLink) {
	f.batch.Runs = f.batch.Runs[:0]
	f.batch.AddLink(link.Source, target)
	f.addIncomingLink(f.batch.Runs[len(f.batch.Runs)/2:], getTableKey(&target, f.hashSeed), link.Arrival, &f.work)
}

func (f *linkFixture) readPage(query LinkQuery, pageSize int) LinkPage {
	w := &answerWriter{timeRange: model.TimeRange{To: f.settings.Origin + 10}, pageSize: pageSize}
	require.NoError(f.t, f.writeIncomingLinks(w, query))
	page, err := decodeLinkPage(w.data, w.next)
	require.NoError(f.t, err)
	return page
}

// addTargets adds a link to each trace from 1 to count, at offset after the origin.
func (f *linkFixture) addTargets(count int, offset model.Time) {
	for number := 1; number <= count; number++ {
		f.addLink(newTraceID(number), IncomingLink{Source: newTraceID(count + 1), Arrival: f.settings.Origin + offset})
	}
}

// addLinksAroundHub adds and returns two links to target, between which hubLinkCount links to one trace arrive at once.
func (f *linkFixture) addLinksAroundHub(target model.TraceID, hubLinkCount int) []IncomingLink {
	source, origin := newTraceID(1), f.settings.Origin
	links := []IncomingLink{{Source: source, Arrival: origin}, {Source: source, Arrival: origin + 2}}
	f.addLink(target, links[0])
	for range hubLinkCount {
		f.addLink(newTraceID(2), IncomingLink{Source: source, Arrival: origin + 1})
	}
	f.addLink(target, links[1])
	return links
}

// addWindows adds a window at the origin for each trace from 1 to count. Its payload is that number.
func (f *linkFixture) addWindows(count int) {
	for number := 1; number <= count; number++ {
		f.records.getSegment(f.settings.Origin).AddRecord(
			checkpoint.Windows, f.settings.Origin, new(newTraceID(number)), []byte("\x00"+strconv.Itoa(number)))
	}
}

func (f *linkFixture) readWindow(id model.TraceID) (result string) {
	require.NoError(f.t, f.visitWindow(nil, id, f.settings.Origin, func(payload []byte) { result += string(payload) }))
	return result
}

func TestLookupDoesNotScanTheLinksOfAHub(t *testing.T) {
	f := newLinkFixture(t)
	links := f.addLinksAroundHub(newTraceID(3), maxSkippedLinks+10)
	// A scan would end the page after maxSkippedLinks.
	require.Equal(t, LinkPage{Links: links}, f.readPage(LinkQuery{Target: newTraceID(3)}, 10))
}

func TestLookupDoesNotScanTheOtherWindowsOfALargeRequest(t *testing.T) {
	const count = 3 * minIndexedRecordCount
	f := newLinkFixture(t)
	f.addWindows(count)
	for number := 1; number <= count; number++ {
		require.Equal(t, strconv.Itoa(number), f.readWindow(newTraceID(number)))
	}
	require.Empty(t, f.readWindow(newTraceID(count+1)))
	// A scan would now stop at the first record.
	_, err := f.records.scanRecords(nil, checkpoint.Windows, Continuation{}, f.settings.Origin+1, func(first record) bool {
		*first.ID = newTraceID(count)
		return false
	})
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(count), f.readWindow(newTraceID(count)))
}

func TestLookupDoesNotScanTheOtherLinksOfALargeRequest(t *testing.T) {
	f := newLinkFixture(t)
	link := IncomingLink{Source: newTraceID(1), Arrival: f.settings.Origin}
	const lastTarget = maxSkippedLinks + 10
	for number := 2; number <= lastTarget; number++ {
		f.addLink(newTraceID(number), link)
	}
	// A scan would end the page after maxSkippedLinks.
	require.Equal(t, LinkPage{Links: []IncomingLink{link}}, f.readPage(LinkQuery{Target: newTraceID(lastTarget)}, 1))
}

func TestIndexedLinksAreListedOnceAndInOrder(t *testing.T) {
	f, random := newLinkFixture(t), rand.New(rand.NewPCG(1, 1))
	expected := map[model.TraceID][]IncomingLink{}
	for offset, runCount := range []int{10, 2000, 100, 0, 1000, 1000, 5} {
		for range runCount {
			target := newTraceID(1 + random.IntN(1+random.IntN(500)))
			for range 1 + random.IntN(4) {
				link := IncomingLink{Source: newTraceID(1000 + random.IntN(1e6)), Arrival: f.settings.Origin + model.Time(offset)}
				f.addLink(target, link)
				expected[target] = append(expected[target], link)
			}
		}
	}
	for number := 1; number <= 500; number++ {
		target := newTraceID(number)
		var actual []IncomingLink
		for next := new(Continuation); next != nil; {
			page := f.readPage(LinkQuery{Target: target, Next: *next}, 1+random.IntN(5))
			actual, next = append(actual, page.Links...), page.Next
		}
		require.Equal(t, expected[target], actual)
	}
	require.Positive(t, f.linkIndexes.getMemorySize())
	f.linkIndexes.releaseBefore(f.settings.Origin + 10)
	require.Zero(t, f.linkIndexes.getMemorySize())
}
