package registry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
)

// The timeout of one attempt starts low, so that a paused leader delays a call only briefly, and
// doubles, so that a large message on a slow network is eventually delivered. It does not limit the work of a
// read (read_jobs.go).
const (
	minAttemptTimeout  = 2 * time.Second
	maxAttemptTimeout  = 16 * time.Second
	attemptsPerTimeout = 2
)

// maxJobStartCount allows for two failovers. A job that has started more often keeps failing, which is no progress.
const maxJobStartCount = 3

// ErrExpired means that retention removed a record while it was being read.
var ErrExpired = errors.New("the record expired during the read")

// Client calls the leaders of the shards. Every read is linearizable, and every method retries
// until its context ends. It is safe for concurrent use.
type Client struct {
	view     state.View
	shards   []*consensus.Client
	erasures erasure.Cache
}

// NewClient returns a client for the cluster that view, which must already be valid, describes.
func NewClient(t *transport.Transport, view state.View) *Client {
	client := &Client{view: view}
	for shard := range model.Shard(view.GetState().Settings.ShardCount) {
		listAddresses := func() []string { return view.GetState().ListShardAddresses(shard) }
		client.shards = append(client.shards, consensus.NewClient(t, listAddresses))
	}
	return client
}

func callShard[Argument, Result any](
	ctx context.Context, c *Client, m method[Argument, Result], shard model.Shard, argument Argument,
) (result Result, err error) {
	message := &request[Argument]{Shard: shard, Argument: argument, ReadID: rand.Uint64()}
	for timeout, startCount := minAttemptTimeout, 0; ; {
		callContext, cancel := context.WithTimeout(ctx, attemptsPerTimeout*timeout)
		reply, err := consensus.CallLeader(callContext, c.shards[shard], m, message, timeout)
		cancel()
		switch {
		case err != nil && ctx.Err() != nil:
			return result, fmt.Errorf("registry shard %d: %w", shard, err)
		case err != nil:
			timeout = min(2*timeout, maxAttemptTimeout)
		case reply.Pending == nil:
			return reply.Result, nil
		case reply.Pending.IsNew:
			startCount++
		}
		if err == nil && reply.Pending.HasAdvanced && startCount <= maxJobStartCount {
			reportProgress(ctx)
		}
	}
}

type progressKey struct{}

// WithProgress returns a context under which reads call recordProgress, possibly concurrently, after each page of a
// scan and each part of a large trace, and every second while a leader works on them or on those queued before them.
func WithProgress(ctx context.Context, recordProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, recordProgress)
}

func reportProgress(ctx context.Context) {
	if recordProgress, isSet := ctx.Value(progressKey{}).(func()); isSet {
		recordProgress()
	}
}

func (c *Client) getShard(record RecordKey) model.Shard {
	return record.Fingerprint.GetShard(len(c.shards))
}

func (c *Client) proposeCommand(
	ctx context.Context, shard model.Shard, kind commandKind, body any,
) (commandResult, error) {
	return checkRejection(callShard(ctx, c, proposeMethod, shard, encodeCommand(kind, body)))
}
