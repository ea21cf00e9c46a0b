// Package admin serves the routes that show and change the cluster: its status, settings, nodes, limits, keep
// rules and erasures.
//
// A command is validated here and committed by package metadata, and fails with 409 if its base version is outdated.
// The status asks the metadata leader, or without one pings the members itself. The diagnosis files turn the result
// into problems, each with a remedy. The status, cluster and declare-lost routes need neither a quorum nor a node that
// has joined.
package admin

import (
	"context"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

// Metadata is the part of metadata.Service that this package uses.
type Metadata interface {
	query.Metadata
	GetClusterStatus(ctx context.Context) (*state.ClusterStatus, error)
	WaitUntilJoined(ctx context.Context) error
}

// Commands is the part of admin.Client that this package uses.
type Commands interface {
	ListBlockedGroups(ctx context.Context, ids []consensus.GroupID) []*admin.BlockedGroup
	SetLimits(ctx context.Context, limits model.Limits) error
	ChangeIdentity(ctx context.Context, change control.IdentityChange) (*model.IdentityRules, error)
	SetServiceLimit(ctx context.Context, change control.ServiceLimitChange) error
	ChangeKeepRule(ctx context.Context, change control.KeepRuleChange) error
	ChangeMasking(ctx context.Context, change control.MaskingChange) error
	AddErasure(ctx context.Context, erasure model.Erasure) error
	SetDraining(ctx context.Context, node model.NodeID, isDraining bool) error
	RemoveNode(ctx context.Context, node model.NodeID) error
	DeclareLost(ctx context.Context, nodes []model.NodeID) error
}

// Bootstrap is the part of bootstrap.Node that this package uses.
type Bootstrap interface {
	GetLastKnownState() *state.State
	StoreRecord(current *state.State)
	CreateCluster(ctx context.Context) error
}

// Config holds the dependencies of the routes.
type Config struct {
	Node      model.NodeID
	Metadata  Metadata
	Commands  Commands
	Bootstrap Bootstrap
	Transport *transport.Transport
	// GetDiskShortage returns state.NodeStatus.DiskShortage of this node.
	GetDiskShortage func() string
	GetDiskReport   func() (*DiskReport, error)
}

// server serves the status and the commands.
type server struct {
	config  Config
	handler *query.Handler
}

// reader is the state of one request that needs the current cluster state.
type reader struct{ query.Request }

func newReader(request query.Request) *reader { return &reader{request} }

// RegisterRoutes adds the routes of this package to handler.
func RegisterRoutes(handler *query.Handler, config Config) {
	pingMethod.Handle(config.Transport, func(context.Context, *transport.Empty) (*transport.Empty, error) {
		return &transport.Empty{}, nil
	})
	s := &server{config: config, handler: handler}
	fetchStateMethod.Handle(config.Transport, s.handleFetchState)
	getDiskReportMethod.Handle(config.Transport, func(context.Context, *transport.Empty) (*DiskReport, error) {
		return config.GetDiskReport()
	})
	handler.HandleRoute("GET /api/v1/status", s.serveStatus)
	handler.HandleRoute("PATCH /api/v1/config", adaptCommand(s.changeConfig))
	handler.HandleRoute("POST /api/v1/cluster", s.createCluster)
	handler.HandleRoute("POST /api/v1/nodes/{action}", adaptCommand(s.changeNodes))
	handler.HandleRoute("POST /api/v1/services/limit", adaptCommand(s.changeServiceLimit))
	handler.HandleRoute("POST /api/v1/keep/rules", adaptCommand(s.addKeepRule))
	handler.HandleRoute("DELETE /api/v1/keep/rules/{name}", adaptCommand(s.removeKeepRule))
	handler.HandleRoute("POST /api/v1/erasures", adaptCommand(s.addErasure))
	router := query.ReadRouter[reader]{Handler: handler, NewReader: newReader}
	router.HandleJSON("GET /api/v1/config", (*reader).getConfig)
	router.HandleJSON("POST /api/v1/erasures/preview", (*reader).previewErasure)
	router.HandleJSON("GET /api/v1/erasures", func(r *reader, ctx context.Context) (any, error) {
		return s.listErasures(ctx, r.State), nil
	})
	router.HandleJSON("GET /api/v1/services", (*reader).getServices)
	router.HandleJSON("GET /api/v1/keep/rules", (*reader).getKeepRules)
}
