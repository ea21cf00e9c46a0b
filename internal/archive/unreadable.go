package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	lastingPeriodCount = 2
	// maxReportedRangeCount bounds each list of periods in a heartbeat.
	maxReportedRangeCount = 16
)

// isLasting reports whether a failure that has continued since startTime is more than a brief one.
func isLasting(startTime time.Time, period model.TimeRange) bool {
	return time.Since(startTime) >= lastingPeriodCount*period.To.Sub(period.From)
}

// unreadableObject is the latest failed read of an uploaded object.
type unreadableObject struct {
	state.UnreadPeriod
	err               error
	failedAt, triedAt time.Time
}

// unreadableObjects has the objects whose reads have failed on this node, until they can be read or expire.
type unreadableObjects struct {
	mutex  sync.Mutex
	byName map[string]unreadableObject
	// version is the result of Service.GetUnreadableVersion.
	version uint64
}

// GetUnreadableVersion returns a number that increases when a call that has returned a state.UnreadArchiveError may
// give another result.
func (s *Service) GetUnreadableVersion() uint64 {
	s.unreadable.mutex.Lock()
	defer s.unreadable.mutex.Unlock()
	return s.unreadable.version
}

// recordFailure records err, the result of reading the object name of period, if it is an error of that object.
func (s *Service) recordFailure(name string, period model.TimeRange, err error) {
	if _, isRead := errors.AsType[*readError](err); !isRead && !isDamage(err) ||
		period.From >= s.config.View.GetState().Archive.Cursor {
		return
	}
	u, now := &s.unreadable, time.Now()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	known, isKnown := u.byName[name]
	if !isKnown || isDamage(known.err) {
		known = unreadableObject{UnreadPeriod: state.UnreadPeriod{TimeRange: period}, failedAt: now}
	} else if isDamage(err) {
		u.version++
	}
	if !known.IsLasting && isLasting(known.failedAt, period) {
		known.IsLasting = true
		u.version++
	}
	known.err, known.triedAt = err, now
	u.byName[name] = known
}

// AttributeFailure returns a state.UnreadArchiveError in place of err, the error of a read of id that needs the periods
// from start on, if some of their objects are known to be unreadable or damaged while the archive can be read.
func (s *Service) AttributeFailure(ctx context.Context, id model.TraceID, start model.Time, err error) error {
	current, unread := s.config.View.GetState(), state.UnreadPeriod{}
	for _, object := range s.unreadable.removeExpired(current.Archive.From) {
		if object.To > max(start, unread.To) {
			unread = object.UnreadPeriod
		}
	}
	if unread.To == 0 || s.checkAccess(ctx, current) != nil {
		return err
	}
	return &state.UnreadArchiveError{Periods: map[model.TraceID][]state.UnreadPeriod{id: {unread}}}
}

func (u *unreadableObjects) getObject(name string) unreadableObject {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.byName[name]
}

// removeRecoverable removes the objects that isSelected selects, except damaged ones.
func (u *unreadableObjects) removeRecoverable(isSelected func(name string) bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for name, object := range u.byName {
		if isSelected(name) && !isDamage(object.err) {
			delete(u.byName, name)
			u.version++
		}
	}
}

// removeExpired removes the objects of the periods before from, and returns a copy of the others.
func (u *unreadableObjects) removeExpired(from model.Time) map[string]unreadableObject {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	hadObjects := len(u.byName) > 0
	maps.DeleteFunc(u.byName, func(_ string, object unreadableObject) bool { return object.From < from })
	if hadObjects && len(u.byName) == 0 {
		u.version++
	}
	return maps.Clone(u.byName)
}

// retryUnreadableObjects repeats the failed reads, at intervals that double up to a few periods.
func (s *Service) retryUnreadableObjects(ctx context.Context, current *state.State) error {
	var reads errgroup.Group
	reads.SetLimit(concurrentObjectCount / 2)
	for name, object := range s.unreadable.removeExpired(current.Archive.From) {
		interval := min(object.triedAt.Sub(object.failedAt), object.To.Sub(object.From))
		if failed, isRead := errors.AsType[*readError](object.err); isRead && time.Since(object.triedAt) >= interval {
			reads.Go(func() error {
				if _, err := s.readRange(ctx, name, failed.offset, failed.size); err != nil {
					s.recordFailure(name, object.TimeRange, err)
				} else {
					s.unreadable.removeRecoverable(func(other string) bool { return other == name })
				}
				return nil
			})
		}
	}
	return reads.Wait()
}

// describe returns the periods of the damaged objects, or of the others, with the error of the newest.
func (u *unreadableObjects) describe(isDamaged bool) (description state.UnreadableObjects) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(u.byName)) {
		if object := u.byName[name]; isDamage(object.err) == isDamaged {
			if periods := description.Periods; len(periods) == maxReportedRangeCount {
				object.From = periods[len(periods)-1].From
			}
			description.Periods = model.AddRange(description.Periods, object.TimeRange)
			description.Failure = object.err.Error()
		}
	}
	description.Failure = fmt.Sprintf("%.500s", description.Failure)
	return description
}

// partialRead is a call that continues without the objects that it cannot read. It is safe for concurrent use.
type partialRead struct {
	service *Service
	state   *state.State
	// isAccessChecked is set at the first failure.
	isAccessChecked atomic.Bool

	mutex  sync.Mutex
	unread map[object]state.UnreadPeriod
}

func (s *Service) newPartialRead(current *state.State) *partialRead {
	return &partialRead{service: s, state: current, unread: map[object]state.UnreadPeriod{}}
}

// readObject calls read for target, unless that would only wait for another timeout. It fails only if the error is not
// limited to target. A damaged object is skipped for good, and any other is added to p.unread.
func (p *partialRead) readObject(ctx context.Context, target object, read func() error) error {
	name := target.getName(p.state)
	err := p.service.unreadable.getObject(name).err
	if failed, isRead := errors.AsType[*readError](err); !isRead || !failed.isTimeout {
		err = read()
	}
	if isDamage(err) {
		p.service.skippedCount.Inc()
		return nil
	}
	if _, isRead := errors.AsType[*readError](err); !isRead {
		return err
	}
	if !p.isAccessChecked.Swap(true) {
		if err := p.service.checkAccess(ctx, p.state); err != nil {
			return err
		}
	}
	p.service.skippedCount.Inc()
	known := p.service.unreadable.getObject(name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unread[target] = state.UnreadPeriod{TimeRange: target.Period, IsLasting: known.IsLasting}
	return nil
}
