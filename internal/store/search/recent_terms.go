package search

import (
	"slices"
	"sync"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/model"
)

const (
	termSize = 4
	// traceOverhead is the approximate bytes of an entry of a termSet without its terms.
	traceOverhead = 96
)

// RecentTerms has the terms of the traces that a shard's leader has stored and not indexed yet. Reading a trace back
// costs twice as much as finding its terms. It is safe for concurrent use.
type RecentTerms struct {
	getMaxSize func() int

	mutex sync.Mutex
	// A trace whose commit has failed is never taken. It moves from current to previous, and is then dropped.
	current, previous termSet
}

type termSet struct {
	terms map[model.TraceKey][]term
	size  int
}

func getTermsSize(terms []term) int { return traceOverhead + termSize*len(terms) }

// NewRecentTerms returns an empty set that takes no further trace once it has getMaxSize bytes.
func NewRecentTerms(getMaxSize func() int) *RecentTerms { return &RecentTerms{getMaxSize: getMaxSize} }

// TermCollector fills a RecentTerms, and keeps its buffer between traces.
type TermCollector struct {
	Recent *RecentTerms
	terms  []term
}

// HasRoom reports whether AddTrace should be called for the next trace.
func (c *TermCollector) HasRoom() bool {
	r := c.Recent
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current.size+r.previous.size < r.getMaxSize()
}

// AddTrace adds the terms of data, which is the whole TracesData of trace.
func (c *TermCollector) AddTrace(trace model.TraceKey, data []byte) {
	c.terms = c.terms[:0]
	filter.VisitTerms(data, func(hash uint64) { c.terms = append(c.terms, term(hash)) })
	r, terms := c.Recent, slices.Clone(c.terms)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current.terms == nil {
		r.current.terms = map[model.TraceKey][]term{}
	}
	r.current.takeTerms(trace)
	r.current.terms[trace], r.current.size = terms, r.current.size+getTermsSize(terms)
}

func (s *termSet) takeTerms(trace model.TraceKey) (terms []term, isFound bool) {
	terms, isFound = s.terms[trace]
	if isFound {
		delete(s.terms, trace)
		s.size -= getTermsSize(terms)
	}
	return terms, isFound
}

func (r *RecentTerms) takeTerms(trace model.TraceKey) (terms []term, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	terms, isFound = r.previous.takeTerms(trace)
	if isFound {
		return terms, true
	}
	return r.current.takeTerms(trace)
}

// dropOldTraces drops the traces that were added before its last call.
func (r *RecentTerms) dropOldTraces() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current, r.previous = termSet{}, r.current
}
