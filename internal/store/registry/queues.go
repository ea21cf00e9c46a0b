package registry

import (
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// Queue is one class of the materializer's work.
type Queue uint8

// The queues. A claim moves to a queue of representatives when it is stored, and from there to
// DirectLinks when the link worker activates it.
const (
	CompleteClaims Queue = iota
	IncompleteClaims
	CompleteRepresentatives
	IncompleteRepresentatives
	DirectLinks           // tasks that add traces which are linked to the representative itself
	IndirectLinks         // tasks that add other traces
	DeferredDirectLinks   // waiting tasks of format version 5
	DeferredIndirectLinks // the same for IndirectLinks, and the tasks with AddLargeMember
	LargeClaims           // claims of either kind whose traces do not fit in a batch
	LargeRepresentatives
	KeptClaims // the traces that pins and keep rules have claimed
	KeptRepresentatives
	WaitingMatches // matches of keep rules, as a ruleMatches in place of members, until Shard.AdmitMatches
	queueCount
)

func (q Queue) isDeferred() bool { return q == DeferredDirectLinks || q == DeferredIndirectLinks }

// GetClaimQueue returns the queue of the winning claims of complete flows or of incomplete shapes.
func GetClaimQueue(isComplete bool) Queue {
	if isComplete {
		return CompleteClaims
	}
	return IncompleteClaims
}

// HasRepresentatives reports whether q holds stored representatives that the link worker has yet to activate.
func (q Queue) HasRepresentatives() bool {
	return q == CompleteRepresentatives || q == IncompleteRepresentatives || q == LargeRepresentatives ||
		q == KeptRepresentatives
}

// Action is what a task does with its members.
type Action uint8

// The actions.
const (
	FollowLinks       Action = iota // add the traces that are linked to or from the member
	FollowIncoming                  // add the traces that opened at or after Anchor and link to the member
	AddMember                       // add the member itself
	FollowAllIncoming               // add the traces that link to the member; only in format version 5
	// CheckExternalParent is for IncompleteClaims. Each member is a repeat with an external parent, which its record may
	// lack.
	CheckExternalParent
	// CheckFragment is for IncompleteClaims. Only releases before model.FormatVersion6 create it.
	CheckFragment
	// AddLargeMember is for DeferredIndirectLinks. See NewLargeMemberTask.
	AddLargeMember
)

const (
	noAnchor = model.Time(math.MaxInt64)
	// maxRowMembers limits the members of a new task, and the watches or additions of a row.
	maxRowMembers = 1024
)

// TaskID identifies a task. A queue is ordered by Anchor and Number.
type TaskID struct {
	_     struct{} `cbor:",toarray"`
	Queue Queue
	// Anchor is the time at which the task holds the shard's cursor, which keeps the traces that
	// opened up to one lookback earlier available.
	Anchor model.Time
	Number uint64
}

// Task is a unit of work in a queue.
type Task struct {
	ID TaskID
	// In LargeClaims, Action is set by NewLargeClaim.
	Action  Action
	Members []Member
	// Due is the link cursor that a task in a deferred queue waits for, under a leader of format version 5.
	Due model.Time `cbor:",omitempty"`
}

// secondLinksFlag is added to the action of a task in IndirectLinks whose links are SecondLinks.
const secondLinksFlag = 0x10

// SecondLinks is the part of IndirectLinks that adds the traces which are linked to a direct member. It needs
// model.FormatVersion6, and is never the queue of a TaskID.
const SecondLinks = IndirectLinks + secondLinksFlag

// NewLinkTask returns a task without members for links of queue: DirectLinks, SecondLinks or IndirectLinks.
func NewLinkTask(queue Queue, anchor model.Time, action Action) Task {
	id := TaskID{Queue: queue &^ secondLinksFlag, Anchor: anchor}
	return Task{ID: id, Action: action | Action(queue&secondLinksFlag)}
}

// GetLinkWork returns the queue and the action that NewLinkTask was given.
func (t *Task) GetLinkWork() (Queue, Action) {
	return t.ID.Queue | Queue(t.Action&secondLinksFlag), t.Action &^ secondLinksFlag
}

// GetLowestLinkAnchor returns the lowest anchor of the shard's link tasks, including those of postponed members.
func (s *ShardState) GetLowestLinkAnchor() model.Time {
	return slices.Min(s.QueueHeads[DirectLinks : DeferredIndirectLinks+1])
}

func getQueuePrefix(queue Queue) key { return append(newKey(queueTable), byte(queue)) }

func (id TaskID) getKey() key {
	return getQueuePrefix(id.Queue).addTime(id.Anchor).addInteger(id.Number)
}

// ListTasks returns the first tasks of queue whose anchors are less than before. It stops once they
// have memberLimit members.
func (s *Snapshot) ListTasks(queue Queue, before model.Time, memberLimit int) (tasks []Task) {
	s.scanTasks(queue, before, func(task Task, members *decoder) bool {
		task.Members = members.readMembers()
		tasks = append(tasks, task)
		memberLimit -= len(task.Members)
		return memberLimit > 0
	})
	return tasks
}

// scanTasks visits the tasks of queue whose anchors are less than before, with their members still encoded.
func (s *Snapshot) scanTasks(queue Queue, before model.Time, visit func(task Task, members *decoder) bool) {
	if s.State.QueueHeads[queue] >= before {
		return
	}
	lower, upper := getQueuePrefix(queue).addTime(s.State.QueueHeads[queue]), getQueuePrefix(queue).addTime(before)
	s.scanRows(lower, upper, func(rowKey, value *decoder) bool {
		id := TaskID{Queue: Queue(rowKey.readVarint()), Anchor: rowKey.readTime(), Number: rowKey.readInteger()}
		task := Task{ID: id, Action: Action(value.readVarint())}
		if queue.isDeferred() {
			task.Due = value.readTime()
		}
		return visit(task, value)
	})
}

// IsActivated reports whether the link worker has begun to follow the links of header's representative.
func (s *Snapshot) IsActivated(header *Header) bool {
	// Large claims and kept traces are not stored in the order of their anchors.
	if header.task.Queue >= LargeRepresentatives {
		return !s.hasRow(header.task.getKey())
	}
	last := s.State.LastActivated[header.task.Queue]
	return header.task.Anchor < last.Anchor || (header.task.Anchor == last.Anchor && header.task.Number <= last.Number)
}

// enqueueTasks stores the members of template in tasks with new numbers.
func (m *rowMachine) enqueueTasks(template Task) {
	m.enqueuePackedTasks(template, appendMembers(nil, template.Members))
}

// enqueuePackedTasks is enqueueTasks for members that are a result of appendMembers.
func (m *rowMachine) enqueuePackedTasks(template Task, members []byte) {
	for chunk := range slices.Chunk(members, maxRowMembers*memberSize) {
		template.ID.Number = m.takeTaskNumber()
		m.putTask(template, chunk)
	}
}

func (m *rowMachine) takeTaskNumber() uint64 {
	m.State.NextTaskNumber++
	return m.State.NextTaskNumber - 1
}

// putTask stores task with the packed members in place of its own.
func (m *rowMachine) putTask(task Task, members []byte) {
	value := key{byte(task.Action)}
	if task.ID.Queue.isDeferred() {
		value = value.addTime(task.Due)
	}
	if task.ID.Queue > IndirectLinks {
		m.State.raiseToBaseVersion()
	}
	m.batch.SetParts(task.ID.getKey(), value, members)
	m.State.QueueHeads[task.ID.Queue] = min(m.State.QueueHeads[task.ID.Queue], task.ID.Anchor)
}

func (m *rowMachine) deleteTasks(ids []TaskID) {
	var isChanged [queueCount]bool
	for _, id := range ids {
		m.batch.Delete(id.getKey())
		isChanged[id.Queue] = true
	}
	for queue := range queueCount {
		if isChanged[queue] {
			head := noAnchor
			m.scanTasks(queue, noAnchor, func(task Task, _ *decoder) bool {
				head = task.ID.Anchor
				return false
			})
			m.State.QueueHeads[queue] = head
		}
	}
}

// activateTasks moves tasks from a queue of representatives to DirectLinks. It only deletes those that
// are also in finished.
func (m *rowMachine) activateTasks(ids, finished []TaskID) {
	for _, id := range ids {
		if !m.hasRow(id.getKey()) {
			continue
		}
		if id.Queue != KeptRepresentatives {
			m.State.LastActivated[id.Queue] = id
		}
		if !slices.Contains(finished, id.GetActivatedID()) {
			row := decoder{data: m.getRow(id.getKey())}
			task := Task{ID: id.GetActivatedID(), Action: Action(row.readVarint())}
			m.recordError(row.err)
			m.putTask(task, row.data)
		}
	}
	m.deleteTasks(ids)
}

// GetActivatedID returns the ID that a task of representatives has after LinkUpdate.Activated.
func (id TaskID) GetActivatedID() TaskID {
	id.Queue = DirectLinks
	return id
}

// getNextID returns the ID of the task of representatives that replaces a batch of claims, of which id
// is the first task. Both queues therefore have the same order.
func (id TaskID) getNextID() TaskID {
	if id.Queue >= LargeClaims {
		id.Queue += LargeRepresentatives - LargeClaims
	} else {
		id.Queue += CompleteRepresentatives - CompleteClaims
	}
	return id
}
