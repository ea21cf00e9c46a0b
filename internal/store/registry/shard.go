package registry

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"
)

// Every member reports to every shard, and a commit costs far more than a small report. So from minBatchedMemberCount
// members on, a leader commits those together, once per batchIntervalPerMember times the member count.
const (
	minBatchedMemberCount  = 48
	maxBatchedReportSize   = 64 << 10
	batchIntervalPerMember = 2 * time.Millisecond
	maxBatchInterval       = 400 * time.Millisecond
)

// Shard gives the workers on a shard's leader access to the local replica.
type Shard struct {
	view     state.View
	machine  *machine
	group    *consensus.Group
	openedAt time.Time
	// writtenBytes is the size of what this node's Writers have proposed.
	writtenBytes atomic.Int64
	erasures     erasure.Cache
	shapeIndex   publishedIndex
}

// RunWhileLeader calls lead for each term in which this node leads the shard, until ctx ends.
func (s *Shard) RunWhileLeader(ctx context.Context, lead func(context.Context)) {
	s.group.RunWhileLeader(ctx, lead)
}

// WaitUntil blocks until the shard's state satisfies isReady, and Read observes that state. Like Read, it does not
// confirm the leadership, because a command that rests on an outdated state is rejected.
func (s *Shard) WaitUntil(ctx context.Context, isReady func(*ShardState) bool) error {
	for {
		state, changed := s.machine.watchState()
		if isReady(&state) {
			return ctx.Err()
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// Read calls read with a snapshot of the local replica, which includes every command that this node
// has proposed successfully. The snapshot is valid during the call.
func (s *Shard) Read(read func(*Snapshot)) error {
	return s.group.ReadLocal(func(reader *consensus.Reader) error {
		snapshot := s.machine.newSnapshot(reader)
		snapshot.erasures = s.erasures.GetSet(s.view.GetState().Erasures, snapshot.State.Erasure.Number)
		read(snapshot)
		return snapshot.err
	})
}

func (s *Shard) proposeCommand(ctx context.Context, command []byte) (commandResult, error) {
	// A command of a newer peer must not enter the log, where it would stop every replica.
	if err := validateCommand(command); err != nil {
		return commandResult{Rejection: err.Error()}, nil
	}
	if err := s.waitForReportBatch(ctx, command); err != nil {
		return commandResult{}, err
	}
	// The claims of a report take disk space too, which ProposeWithRows waits for.
	return convertResult(s.group.ProposeWithRows(ctx, consensus.AttachedRows{}, command))
}

func (s *Shard) waitForReportBatch(ctx context.Context, command []byte) error {
	memberCount := len(s.view.GetState().Members)
	if memberCount < minBatchedMemberCount || commandKind(command[1]) != reportCommand ||
		len(command) > maxBatchedReportSize || !s.group.GetStatus().IsLeader {
		return nil
	}
	interval := min(time.Duration(memberCount)*batchIntervalPerMember, maxBatchInterval)
	return host.Sleep(ctx, interval-time.Since(s.openedAt)%interval)
}

// convertResult returns the zero value for a proposal without a command.
func convertResult(applied any, err error) (commandResult, error) {
	result, _ := applied.(commandResult)
	return result, err
}

func (s *Shard) proposeOwnCommand(
	ctx context.Context, blocks consensus.AttachedRows, command []byte,
) (commandResult, error) {
	if err := ctx.Err(); err != nil {
		return commandResult{}, err
	}
	return checkRejection(convertResult(s.group.ProposeWithRows(ctx, blocks, command)))
}

// proposeBlocks commits entries that have only attached rows, in any order.
func (s *Shard) proposeBlocks(ctx context.Context, entries []consensus.AttachedRows) error {
	// These share their round trip and their fsync, and still delay another worker's command only briefly.
	const maxConcurrentEntries = 4
	proposals, ctx := errgroup.WithContext(ctx)
	proposals.SetLimit(maxConcurrentEntries)
	for _, rows := range entries {
		s.writtenBytes.Add(int64(rows.GetSize()))
		proposals.Go(func() error {
			_, err := s.proposeOwnCommand(ctx, rows, nil)
			return err
		})
	}
	return proposals.Wait()
}

// proposeWithBlocks proposes blocks, and command with the last of them.
func (s *Shard) proposeWithBlocks(ctx context.Context, blocks blockBuffer, command []byte) error {
	if err := s.proposeBlocks(ctx, blocks.full); err != nil {
		return err
	}
	s.writtenBytes.Add(int64(blocks.current.GetSize()))
	_, err := s.proposeOwnCommand(ctx, blocks.current, command)
	return err
}

func checkRejection(result commandResult, err error) (commandResult, error) {
	if result.Rejection != "" {
		err = fmt.Errorf("the registry rejected the command: %s", result.Rejection)
	}
	return result, err
}
