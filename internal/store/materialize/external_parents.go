package materialize

import (
	"context"

	"flowdedup/internal/store/registry"
)

// checkExternalParents finishes tasks, and gives the records of their members an external parent.
func (w *worker) checkExternalParents(ctx context.Context, tasks []registry.Task) error {
	members, outcome := joinTasks(tasks)
	records := make([]registry.RecordKey, len(members))
	for index, member := range members {
		records[index] = member.Record
	}
	err := w.shard.Read(func(snapshot *registry.Snapshot) {
		for index, header := range snapshot.GetHeaders(records) {
			switch {
			case header != nil && header.IsAnnounced():
			case header != nil && isUnmarkedInVersion5(header):
				outcome.PartialRecords = append(outcome.PartialRecords, records[index])
			default:
				outcome.ExternalParents = append(outcome.ExternalParents, records[index])
			}
		}
	})
	if err != nil {
		return err
	}
	return w.shard.NewWriter(0, outcome.Finished...).Commit(ctx, outcome)
}
