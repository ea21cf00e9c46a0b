package materialize

import (
	"cmp"
	"context"

	"flowdedup/internal/store/registry"
)

// waitWhileIdle is registry.Shard.WaitUntil, during which editGroups may commit in place of the link worker.
func (l *linkWorker) waitWhileIdle(ctx context.Context, isReady func(*registry.ShardState) bool) error {
	l.idleLinks <- l
	err := l.shard.WaitUntil(ctx, isReady)
	<-l.idleLinks
	return cmp.Or(l.editError, err)
}

// editGroups implements archivelink.GroupEditor.
func (w *worker) editGroups(ctx context.Context, plan func(*registry.Writer) (registry.Outcome, error)) error {
	var l *linkWorker
	select {
	case l = <-w.idleLinks:
		defer func() { w.idleLinks <- l }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if l.editError != nil {
		return l.editError
	}
	writer := w.shard.NewWriter(l.cursor)
	outcome, err := plan(writer)
	if err != nil {
		return err
	}
	for _, trace := range outcome.Links.Traces {
		l.filter.AddID(trace.ID)
	}
	l.editError = l.commitOutcome(ctx, writer, outcome)
	return l.editError
}
