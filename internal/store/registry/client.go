package registry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
)

// The timeout of one attempt starts low, so that a paused leader delays a call only briefly, and
// doubles, so that a large message on a slow network is eventually delivered.
const (
	minAttemptTimeout  = 2 * time.Second
	maxAttemptTimeout  = 16 * time.Second
	attemptsPerTimeout = 2
)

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
	message := &request[Argument]{Shard: shard, Argument: argument}
	for timeout := minAttemptTimeout; ; timeout = min(2*timeout, maxAttemptTimeout) {
		callContext, cancel := context.WithTimeout(ctx, attemptsPerTimeout*timeout)
		reply, err := consensus.CallLeader(callContext, c.shards[shard], m, message, timeout)
		cancel()
		if err == nil {
			return reply.Result, nil
		}
		if ctx.Err() != nil {
			return result, fmt.Errorf("registry shard %d: %w", shard, err)
		}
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
