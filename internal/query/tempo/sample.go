package tempo

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/search"
	"flowdedup/internal/store/registry"
)

// An editor asks for suggestions while its user types, so they come from a bounded sample.
const (
	sampleTraceCount = 500
	// sampleTraceSize limits the bytes that are read of each trace.
	sampleTraceSize = 1 << 20
	// sampleTimeout limits the search for the sample. A filter with few matches can read the whole range.
	sampleTimeout = time.Second

	defaultSuggestionLimit = 5000
)

// suggestionQuery has the parameters that the routes for tags and for values share.
type suggestionQuery struct {
	text   string
	filter *filter.Filter
	times  model.TimeRange
	limit  int
}

// getSuggestionQuery ignores an invalid q, because an editor sends the filter that its user has not finished.
func (r *reader) getSuggestionQuery() (suggestionQuery, error) {
	selection := suggestionQuery{text: r.Parameters.GetText("q"), times: r.getTimeRange()}
	selection.limit = r.getCount("limit", defaultSuggestionLimit, math.MaxInt)
	var err error
	selection.filter, err = filter.Parse(selection.text)
	if err != nil {
		selection.text, selection.filter = everySpan, new(filter.Filter)
	}
	return selection, r.Parameters.Err
}

// findSample returns the newest matches of selection or, after sampleTimeout, the newest traces.
func (r *reader) findSample(ctx context.Context, selection suggestionQuery) ([]registry.Membership, error) {
	if selection.text != everySpan {
		searchContext, cancel := context.WithTimeout(ctx, sampleTimeout)
		defer cancel()
		memberships, err := r.findNewestMatches(searchContext, selection.text, selection.times, sampleTraceCount)
		if err == nil || searchContext.Err() == nil {
			return memberships, err
		}
	}
	return r.findNewestMatches(ctx, everySpan, selection.times, sampleTraceCount)
}

// collectSuggestions returns what suggest adds for the matching spans of a sample, up to selection.limit per class.
func (r *reader) collectSuggestions(
	ctx context.Context, selection suggestionQuery, suggest func(span *storedSpan, add func(class string, text []byte)),
) (suggestionSet, error) {
	memberships, err := r.findSample(ctx, selection)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	result, set := suggestionSet{}, filter.NewSet(selection.filter)
	addPart := func(part []byte) error {
		r.Gate.YieldToRequests()
		mutex.Lock()
		defer mutex.Unlock()
		addedSize := 0
		add := func(class string, text []byte) {
			if len(text) <= maxTextSize && !result[class][string(text)] && len(result[class]) < selection.limit {
				result.addText(class, string(text))
				addedSize += query.EntryMemory + query.NameCopyCount*len(text)
			}
		}
		for span := range iterateSpans(part, set) {
			if span.isMatch {
				suggest(span, add)
			}
		}
		return readbudget.GetAccount(ctx).Reserve(ctx, int64(addedSize))
	}
	return result, search.VisitTraces(ctx, &r.Request, memberships, func(_ int, trace stored.Trace) error {
		readSize := 0
		_, err := records.HasMatchingPart(trace, func(part []byte) (isLast bool, _ error) {
			readSize += len(part)
			err := addPart(part)
			return err == nil && readSize >= sampleTraceSize, err
		})
		return err
	})
}

// suggestionSet has tags by their scope, or values by their type.
type suggestionSet map[string]map[string]bool

func (s suggestionSet) addText(class, text string) {
	if s[class] == nil {
		s[class] = map[string]bool{}
	}
	s[class][text] = true
}

// listTexts returns the distinct texts of classes in ascending order. The result is not nil.
func (s suggestionSet) listTexts(limit int, classes ...string) []string {
	texts := []string{}
	for _, class := range classes {
		texts = slices.AppendSeq(texts, maps.Keys(s[class]))
	}
	slices.Sort(texts)
	return query.TakePrefix(slices.Compact(texts), limit)
}
