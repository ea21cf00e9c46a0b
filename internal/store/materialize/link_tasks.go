package materialize

import (
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// getNextQueue returns the queue of the links of a member that has joined over a link of queue.
func getNextQueue(queue registry.Queue) registry.Queue {
	if queue == registry.DirectLinks {
		return registry.SecondLinks
	}
	return registry.IndirectLinks
}

// appendLinkTask adds member to the one of tasks that has anchor and performs action for links of queue.
func (w *worker) appendLinkTask(
	tasks []registry.Task, queue registry.Queue, anchor model.Time, action registry.Action, member registry.Member,
) []registry.Task {
	return appendMember(tasks, registry.NewLinkTask(w.getStoredQueue(member.Record, queue), anchor, action), member)
}

// appendMember adds member to the task that equals template apart from its members, which it creates if necessary.
func appendMember(tasks []registry.Task, template registry.Task, member registry.Member) []registry.Task {
	for index := range tasks {
		if task := &tasks[index]; task.ID == template.ID && task.Action == template.Action {
			task.Members = append(task.Members, member)
			return tasks
		}
	}
	template.Members = []registry.Member{member}
	return append(tasks, template)
}

// listLinkQueues returns the queue of the links of each of memberships. headers has the header of each one's group, or
// nil. SecondLinks differs from IndirectLinks only in a group below guaranteedGroupSize, so only those are examined.
func listLinkQueues(
	snapshot *registry.Snapshot, memberships []registry.Membership, headers []*registry.Header,
	newTraces registry.StoredTraces,
) []registry.Queue {
	queues := make([]registry.Queue, len(memberships))
	var indexes []int
	var members []registry.Member
	var representatives []model.TraceID
	for index, membership := range memberships {
		queues[index] = registry.IndirectLinks
		if header := headers[index]; membership.IsRepresentative || membership.IsKept {
			queues[index] = registry.DirectLinks
		} else if header != nil && header.MemberCount < guaranteedGroupSize {
			indexes, members = append(indexes, index), append(members, membership.Member)
			representatives = append(representatives, header.Representative.ID)
		}
	}
	for position, isDirect := range snapshot.SelectDirectMembers(members, representatives, newTraces) {
		if isDirect {
			queues[indexes[position]] = registry.SecondLinks
		}
	}
	return queues
}

func getHeaders(snapshot *registry.Snapshot, memberships []registry.Membership) []*registry.Header {
	records := make([]registry.RecordKey, len(memberships))
	for index, membership := range memberships {
		records[index] = membership.Member.Record
	}
	return snapshot.GetHeaders(records)
}
