package query

import (
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Many users poll the same report. So a node runs one request of a URL at a time, and answers all that were waiting
// when a run began with its result. No answer is older than its request, and a busy node does less work for each.

// sharedRuns has the URLs with a request in progress. The zero value is ready.
type sharedRuns struct {
	mutex sync.Mutex
	byURL map[string]*sharedURL
}

// sharedURL is the state of the requests of one URL.
type sharedURL struct {
	// sharedRuns.mutex protects requestCount and startedCount.
	requestCount, startedCount int
	// turn protects the result of the run with number, which counts from 1.
	turn   *semaphore.Weighted
	number int
	body   []byte
	err    error
}

// enterURL returns the state of url, and the number of its runs that have begun.
func (s *sharedRuns) enterURL(url string) (_ *sharedURL, startedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byURL == nil {
		s.byURL = map[string]*sharedURL{}
	}
	shared := s.byURL[url]
	if shared == nil {
		shared = &sharedURL{turn: semaphore.NewWeighted(1)}
		s.byURL[url] = shared
	}
	shared.requestCount++
	return shared, shared.startedCount
}

func (s *sharedRuns) leaveURL(url string, shared *sharedURL) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared.requestCount--
	if shared.requestCount == 0 {
		delete(s.byURL, url)
	}
}

func (s *sharedRuns) startRun(shared *sharedURL) (number int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared.startedCount++
	return shared.startedCount
}

// shareRoute takes a route that depends only on the URL, sets no header and leaves its whole body in the buffer.
func (s *sharedRuns) shareRoute(serve Route) Route {
	return func(request *http.Request, output *ResponseStream) error {
		url := request.URL.RequestURI()
		shared, earlierCount := s.enterURL(url)
		defer s.leaveURL(url, shared)
		if err := shared.turn.Acquire(request.Context(), 1); err != nil {
			return err
		}
		defer shared.turn.Release(1)
		if shared.number > earlierCount {
			output.Buffer = shared.body
			return shared.err
		}
		number := s.startRun(shared)
		err := serve(request, output)
		// The error of a request whose client has left concerns no other.
		if err == nil || request.Context().Err() == nil {
			shared.number, shared.body, shared.err = number, output.Buffer, err
		}
		return err
	}
}
