package admin

import (
	"context"
	"log/slog"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Config holds the parts of a node that its Client uses.
type Config struct {
	Self      *state.Member
	Bootstrap *bootstrap.Node
	Clock     *clock.Clock
	Consensus *consensus.Service
	Logger    *slog.Logger
	// Removed is closed once this node has learned of its removal.
	Removed <-chan struct{}

	GetState         func() *state.State
	WaitForState     func(ctx context.Context, isReached func(*state.State) bool) error
	HasLeaderContact func() bool
	// ExecuteOperation and AddLoss return once GetState reflects the outcome.
	ExecuteOperation func(context.Context, control.Operation) (*control.OperationResponse, error)
	AddLoss          func(ctx context.Context, arrivals model.TimeRange) error
}

// Client executes operators' commands on one node. It is safe for concurrent use.
type Client struct{ config Config }

// NewClient returns the Client of the node that config describes.
func NewClient(config Config) *Client { return &Client{config: config} }
