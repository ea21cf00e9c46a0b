package usage

import (
	"encoding/binary"
	"time"

	"flowdedup/internal/platform/model"
)

// Healthy services repeat IDs too: a large trace fills many requests, and the consumers of a batch link to one
// producer. An ID is abnormal only once it has outlasted those.
const (
	maxUsualTraceSpans = 200_000
	maxUsualTraceTime  = 5 * time.Second
	maxUsualLinkCount  = 1000

	// maxLead is the number of votes for other IDs after which an ID that has ended is replaced.
	maxLead         = 256
	frequentIDCount = 1024
	// minVotingRunLength keeps the runs of most healthy traces out of Meter.largeTraces.
	minVotingRunLength = 8
)

// frequentID is the Boyer-Moore majority vote over recent IDs, so that a few others do not restart its count.
type frequentID struct {
	id   model.TraceID
	lead int
	// count is the sum of the amounts of id.
	count int
	// firstRequest is the requestNumber with which id became the frequent one.
	firstRequest uint64
}

// addVote reports whether id is now the frequent one.
func (f *frequentID) addVote(id model.TraceID, amount int, requestNumber uint64) bool {
	if id != f.id {
		if f.lead--; f.lead >= 0 {
			return false
		}
		*f = frequentID{id: id, firstRequest: requestNumber}
	}
	f.lead, f.count = min(f.lead+1, maxLead), f.count+amount
	return true
}

// majorityTrace is the same vote among the spans of one request. spanCount counts from when id took the lead.
type majorityTrace struct {
	id              model.TraceID
	lead, spanCount int
}

func (m *majorityTrace) addRun(id *model.TraceID, spanCount int) {
	if *id == m.id {
		m.lead, m.spanCount = m.lead+spanCount, m.spanCount+spanCount
	} else if m.lead -= spanCount; m.lead < 0 {
		*m = majorityTrace{*id, -m.lead, spanCount}
	}
}

// soleTrace follows the requests in which most spans of a service have one trace ID.
type soleTrace struct {
	frequentID
	startedAt time.Time
}

func (t *soleTrace) addRequest(id model.TraceID, spanCount int, requestNumber uint64, now time.Time) (isConstant bool) {
	if !t.addVote(id, spanCount, requestNumber) {
		return false
	}
	if t.count == spanCount {
		t.startedAt = now
		return false
	}
	return t.count > maxUsualTraceSpans || now.Sub(t.startedAt) > maxUsualTraceTime
}

// frequentIDs follows IDs of all services, divided by hash.
type frequentIDs [frequentIDCount]frequentID

func (f *frequentIDs) getEntry(id *model.TraceID) *frequentID {
	return &f[foldTraceID(id)%frequentIDCount]
}

// addAmount returns the sum of the amounts of id, or 0 unless it is frequent.
func (f *frequentIDs) addAmount(id model.TraceID, amount int, requestNumber uint64) int {
	if frequent := f.getEntry(&id); frequent.addVote(id, amount, requestNumber) {
		return frequent.count
	}
	return 0
}

func foldTraceID(id *model.TraceID) uint64 {
	return binary.LittleEndian.Uint64(id[:]) + binary.BigEndian.Uint64(id[8:])*31
}
