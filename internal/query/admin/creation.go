package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

// joinTimeout limits the wait for this node's join after it has created a cluster.
const joinTimeout = 5 * time.Second

func (s *server) createCluster(request *http.Request, output *query.ResponseStream) error {
	err := s.config.Bootstrap.CreateCluster(request.Context())
	switch {
	case errors.Is(err, bootstrap.ErrClusterExists):
		return query.NewError(http.StatusConflict, "%v", err)
	case err != nil:
		return query.NewError(query.GetStatusCode(err), "%v", err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), joinTimeout)
	defer cancel()
	_ = s.config.Metadata.WaitUntilJoined(ctx) // The cluster exists in any case, and `status` explains a delay.
	return output.AppendJSON(struct{}{})
}

// diagnoseMissingCluster completes the status of a node that belongs to no cluster, and has its API at address.
func diagnoseMissingCluster(status *api.Status, address string) {
	status.Health = api.HealthUnavailable
	status.Summary = "Node " + string(status.Node) + " belongs to no cluster yet, and accepts no spans."
	addProblem(status, "If the cluster exists, start its nodes, or make one of them a seed of this node. "+
		"Only for a new installation, start all seeds and run `flowdedup init --api "+address+"`.",
		"This node waits until it finds a cluster through its seeds.")
}
