package materialize

import (
	"context"
	"math"
	"slices"
	"sync"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/registry"
)

// largeLane has the task of the job that last took a lane. Its lifetime is nil until then.
type largeLane struct {
	task     registry.TaskID
	lifetime context.Context
}

func (l largeLane) isFree() bool { return l.lifetime == nil || l.lifetime.Err() != nil }

// runLargeClaims stores the claims of large traces in order, until an error occurs. One that takes longer than
// largeJobTimeout continues beside the next ones.
func (w *worker) runLargeClaims(ctx context.Context) error {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lanes, jobEnded := make([]largeLane, registry.LaneCount), notify.NewSignal()
	for {
		for !slices.ContainsFunc(lanes, largeLane.isFree) {
			if err := notify.Wait(ctx, jobEnded); err != nil {
				return err
			}
		}
		task, err := w.waitForLargeClaim(ctx, lanes)
		if err != nil {
			return err
		}
		lifetime, finish := context.WithCancel(ctx)
		lane := slices.IndexFunc(lanes, largeLane.isFree)
		lanes[lane] = largeLane{task: task, lifetime: lifetime}
		jobs.Go(func() {
			defer jobEnded.NotifyOne()
			defer finish()
			w.restartOnError(ctx, "large", func(ctx context.Context) error { return w.storeLargeClaim(ctx, task, lane) })
		})
		_ = host.Sleep(lifetime, largeJobTimeout) // The end of the job cuts it short.
	}
}

// waitForLargeClaim returns the first task that is due and in none of lanes.
func (w *worker) waitForLargeClaim(ctx context.Context, lanes []largeLane) (registry.TaskID, error) {
	var seen registry.ShardState
	for {
		var tasks []registry.Task
		err := w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
			return state.QueueHeads[registry.LargeClaims] < state.Progress.Reported &&
				(state.NextTaskNumber != seen.NextTaskNumber || state.Progress.Reported != seen.Progress.Reported)
		})
		if err == nil {
			err = w.shard.Read(func(snapshot *registry.Snapshot) {
				seen = snapshot.State
				tasks = snapshot.ListTasks(registry.LargeClaims, seen.Progress.Reported, math.MaxInt)
			})
		}
		if err != nil {
			return registry.TaskID{}, err
		}
		for _, task := range tasks {
			if !slices.ContainsFunc(lanes, func(lane largeLane) bool { return lane.task == task.ID }) {
				return task.ID, nil
			}
		}
	}
}

// storeLargeClaim finishes the task with id, unless that is finished.
func (w *worker) storeLargeClaim(ctx context.Context, id registry.TaskID, lane int) error {
	var tasks []registry.Task
	var limit model.Time
	err := w.shard.Read(func(snapshot *registry.Snapshot) {
		limit, tasks = snapshot.State.Progress.Reported, snapshot.ListTasks(id.Queue, id.Anchor+1, math.MaxInt)
	})
	tasks = slices.DeleteFunc(tasks, func(task registry.Task) bool { return task.ID != id })
	if err != nil || len(tasks) == 0 {
		return err
	}
	return w.storeClaims(ctx, tasks, limit, lane)
}
