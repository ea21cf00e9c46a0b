package materialize

import (
	"context"

	"flowdedup/internal/store/registry"
)

// checkExternalParents finishes tasks, and gives the records of their members an external parent. A member that may be
// torn does so only for a marked record, because an unmarked one would announce it as a new flow.
func (w *worker) checkExternalParents(ctx context.Context, tasks []registry.Task) error {
	members, outcome := joinTasks(tasks)
	members, headers, err := w.selectUnannounced(members)
	if err != nil {
		return err
	}
	state, err := w.waitForMetadata(ctx, members)
	if err != nil {
		return err
	}
	marks, err := w.newMarker(ctx, state, members)
	if err != nil {
		return err
	}
	var uncertain []registry.Member
	for index, member := range members {
		switch header := &headers[index]; {
		case header.Mark != registry.Partial && marks.mayBePartial(member.Trace, header.Shape):
		case header.Mark != registry.Partial && state.IsNearSilence(member.Trace.Start):
			if header.Mark == registry.Whole {
				uncertain, outcome.PartialRecords = append(uncertain, member), append(outcome.PartialRecords, member.Record)
			}
		default:
			outcome.ExternalParents = append(outcome.ExternalParents, member.Record)
		}
	}
	outcome.Claims = registry.NewFragmentChecks(uncertain, w.settings)
	return w.shard.NewWriter(0, outcome.Finished...).Commit(ctx, outcome)
}

// selectUnannounced returns those of members whose records are not announced, and the header of each. It is zero if the
// record is not stored yet.
func (w *worker) selectUnannounced(
	members []registry.Member,
) (selected []registry.Member, headers []registry.Header, err error) {
	records := make([]registry.RecordKey, len(members))
	for index, member := range members {
		records[index] = member.Record
	}
	err = w.shard.Read(func(snapshot *registry.Snapshot) {
		for index, header := range snapshot.GetHeaders(records) {
			if header == nil {
				selected, headers = append(selected, members[index]), append(headers, registry.Header{})
			} else if !header.IsAnnounced() {
				header.Shape = snapshot.GetShape(header)
				selected, headers = append(selected, members[index]), append(headers, *header)
			}
		}
	})
	return selected, headers, err
}
