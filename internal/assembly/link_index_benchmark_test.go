package assembly

import (
	"fmt"
	"testing"

	"flowdedup/internal/platform/model"
)

// BenchmarkLookupInOnePartition shows whether the time of a lookup grows with the other records of its millisecond.
func BenchmarkLookupInOnePartition(b *testing.B) {
	for _, count := range []int{10_000, 1_000_000} {
		runLookups := func(name string, prepare func(*linkFixture), lookUp func(*linkFixture, model.TraceID)) {
			b.Run(fmt.Sprintf("%s/%d", name, count), func(b *testing.B) {
				f := newLinkFixture(b)
				prepare(f)
				for lookUp(f, newTraceID(count)); b.Loop(); {
					lookUp(f, newTraceID(count))
				}
			})
		}
		readLinks := func(f *linkFixture, id model.TraceID) { f.readPage(LinkQuery{Target: id}, 10) }
		runLookups("targets", func(f *linkFixture) { f.addTargets(count, 1) }, readLinks)
		runLookups("targets after another link", func(f *linkFixture) {
			f.addTargets(1, 0)
			f.addTargets(count, 1)
		}, readLinks)
		runLookups("hub", func(f *linkFixture) { f.addLinksAroundHub(newTraceID(count), count) }, readLinks)
		runLookups("windows", func(f *linkFixture) { f.addWindows(count) },
			func(f *linkFixture, id model.TraceID) { f.readWindow(id) })
	}
}
