package ingest

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// resultWriter is the protocol's side of a request that has arrived. Each method is called once, and must not block.
type resultWriter interface {
	queueResult(Acknowledgement, error)
	sendResult()
}

// pendingCommits has the appended requests, by the commit that they wait for. Each commit has one goroutine.
type pendingCommits struct {
	mutex   sync.Mutex
	waiting map[stream.Commit]*exportList
}

// exportList links exports by nextInCommit, oldest first.
type exportList struct{ first, last *export }

// endTransfer follows the last byte of the payload. It does not block, and another goroutine calls results.
func (e *export) endTransfer(results resultWriter) {
	e.receivedAt, e.results = time.Now(), results
	e.memory.endUpload()
	if tracker := e.receiver.config.CommitTracker; tracker != nil {
		e.clockUncertainty = tracker.GetClockUncertainty()
	}
	if e.clockUncertainty > 0 {
		time.AfterFunc(e.clockUncertainty, e.queueScan)
	} else {
		e.queueScan()
	}
}

func (e *export) queueScan() {
	e.receiver.config.ReadBatcher.BeginTask()
	e.receiver.config.Gate.QueueScan(e)
}

// RunScan implements priority.Scan. A Forwarder blocks it, and so requires a nil Gate.
func (e *export) RunScan() {
	receiver := e.receiver
	err := receiver.checkLease()
	if err == nil {
		err = e.submitRequest()
	}
	if err == nil && receiver.config.Forwarder == nil {
		receiver.addToCommit(e)
		receiver.config.ReadBatcher.EndTask()
		return
	}
	receiver.config.ReadBatcher.EndTask()
	var result Acknowledgement
	if err == nil {
		result, err = e.forwardRequest()
	}
	e.results.queueResult(result, err)
	e.results.sendResult()
}

func (r *Receiver) addToCommit(e *export) {
	if e.clockUncertainty > 0 {
		e.appendedAt = time.Now()
	}
	r.commits.mutex.Lock()
	defer r.commits.mutex.Unlock()
	if exports := r.commits.waiting[e.commit]; exports != nil {
		exports.last.nextInCommit, exports.last = e, e
		return
	}
	r.commits.waiting[e.commit] = &exportList{e, e}
	var waitStart model.Time
	if r.config.CommitTracker != nil {
		waitStart = r.config.CommitTracker.BeginCommitWait()
	}
	go r.answerCommit(e, waitStart)
}

// answerCommit waits for the commit of first, and answers its requests. Those of one connection share a write.
func (r *Receiver) answerCommit(first *export, waitStart model.Time) {
	err := r.waitForCommit(first.commit, waitStart)
	r.commits.mutex.Lock()
	delete(r.commits.waiting, first.commit)
	r.commits.mutex.Unlock()
	for e := first; e != nil; e = e.nextInCommit {
		if e.clockUncertainty == 0 {
			e.results.queueResult(e.finishAppend(err))
		}
	}
	for e := first; e != nil; e = e.nextInCommit {
		if e.clockUncertainty == 0 {
			e.results.sendResult()
		} else {
			e.answerAfterArrival(err)
		}
	}
}

// answerAfterArrival delays the response until the time of arrival is certainly past.
func (e *export) answerAfterArrival(commitError error) {
	time.AfterFunc(e.clockUncertainty-time.Since(e.appendedAt), func() {
		e.results.queueResult(e.finishAppend(commitError))
		e.results.sendResult()
	})
}

func (r *Receiver) waitForCommit(commit stream.Commit, waitStart model.Time) error {
	err := commit.WaitForCommit(r.appendContext)
	if r.config.CommitTracker != nil {
		r.config.CommitTracker.EndCommitWait(waitStart, err == nil)
	}
	switch {
	case errors.Is(err, stream.ErrRefused):
		return &requestError{refused, err}
	case err != nil:
		return &requestError{unconfirmed, fmt.Errorf("the request may or may not be saved: %w", err)}
	}
	return nil
}

func (e *export) finishAppend(commitError error) (Acknowledgement, error) {
	if commitError != nil {
		return Acknowledgement{}, commitError
	}
	e.scanResult = e.addLimitedSpans(e.scanResult)
	e.countAcknowledgement()
	return Acknowledgement{Arrival: e.arrival, ScanResult: e.scanResult}, nil
}
