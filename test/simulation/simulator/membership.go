//go:build simulation

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

const (
	minMemberCount = 3
	maxServerCount = 8
	// resizeTimeout allows for the faults that are active during a change of the membership.
	resizeTimeout = loadDuration + maxFaultDuration + progressTimeout
)

func joinServer(s *server) {
	if len(s.cluster.servers) < maxServerCount {
		s.cluster.addServer()
	}
}

// drainServer drains s, removes it from the cluster and destroys it.
func drainServer(s *server) {
	s.shrinkCluster(func() {
		s.changeUntil(api.DrainNodes, api.NodeDrained)
		s.isRetired = true
		s.changeUntil(api.RemoveNodes, "")
		s.isDestroyed = true
		s.destroyDisk()
	})
}

// destroyServer destroys s and then declares it lost.
func destroyServer(s *server) {
	s.shrinkCluster(func() {
		s.isRetired, s.isDestroyed = true, true
		s.destroyDisk()
		sleepDuringFault()
		s.changeUntil(api.DeclareNodesLost, "")
	})
}

// shrinkCluster calls remove if the cluster can spare s. The first server always stays, because the
// clients know only the initial servers.
func (s *server) shrinkCluster(remove func()) {
	if c := s.cluster; !c.isResizing && len(c.listMembers()) > minMemberCount && s != c.servers[0] {
		c.isResizing = true
		remove()
		c.isResizing = false
	}
}

// changeIdentity schedules a sibling limit, duration thresholds, and name rules that match no span.
func changeIdentity(s *server) {
	_, err := s.client.ChangeConfig(context.Background(), api.ConfigChange{
		NameRules:          []model.NameRule{{Pattern: fmt.Sprint("^unused-", rand.Uint32()), Replacement: "unused"}},
		MaxSiblingCount:    new(rand.IntN(3)),
		DurationThresholds: api.ConvertDurations[api.Duration](drawDurationThresholds()),
	})
	s.cluster.logger.Info("requested an identity change", "error", err)
}

// changeUntil applies action to s, through any member, until s is in the expected state. The state
// of a node that is not a member is empty.
func (s *server) changeUntil(action api.NodeAction, expected api.NodeState) {
	waitUntil(resizeTimeout, func() error {
		s.startNode()
		client := drawElement(s.cluster.listMembers()...).client
		changeError := client.ChangeNodes(context.Background(), action, s.id)
		status, err := client.GetStatus(context.Background())
		if err != nil {
			return err
		}
		var listed api.Node
		if index := slices.IndexFunc(status.Nodes, func(node api.Node) bool { return node.ID == s.id }); index >= 0 {
			listed = status.Nodes[index]
		}
		if changeError != nil || status.Health == api.HealthUnavailable || listed.State != expected {
			return errors.Join(fmt.Errorf("%s is incomplete: %+v, %+v", action, listed, status.Problems), changeError)
		}
		return nil
	})
}

func (s *server) destroyDisk() {
	s.cutPower()
	s.WipeDisk()
	s.recordDataLoss()
}
