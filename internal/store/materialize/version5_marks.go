package materialize

import (
	"context"

	"flowdedup/internal/store/registry"
)

// finishFragmentChecks finishes tasks with the action registry.CheckFragment, which only earlier releases create. Their
// records stay marked, and each flow's first record of model.FormatVersion6 is judged instead.
func (w *worker) finishFragmentChecks(ctx context.Context, tasks []registry.Task) error {
	_, outcome := joinTasks(tasks)
	return w.shard.NewWriter(0, outcome.Finished...).Commit(ctx, outcome)
}

// isUnmarkedInVersion5 reports whether an external parent could make the record of header new without a verdict.
func isUnmarkedInVersion5(header *registry.Header) bool {
	return header.Novelty == registry.NoNovelty && header.Mark == registry.Whole
}
