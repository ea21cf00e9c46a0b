package assembly

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// linkFixture is an engine that receives only incoming links.
type linkFixture struct {
	*engine
	t     *testing.T
	work  workspace
	batch summary.Batch
}

func newLinkFixture(t *testing.T) *linkFixture {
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
