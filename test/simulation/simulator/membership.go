//go:build simulation

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/api"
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
	c := s.cluster
	// The verifier reads from the initial servers, so the first one stays.
	if c.isResizing || len(c.listMembers()) <= minMemberCount || s == c.servers[0] {
		return
	}
	c.isResizing = true
	defer func() { c.isResizing = false }()
	s.startNode()
	s.changeUntil(api.DrainNodes, func(state api.NodeState) bool { return state == api.NodeDrained })
	s.isRetired = true
	s.changeUntil(api.RemoveNodes, func(state api.NodeState) bool { return state == "" })
	s.destroyDisk()
}

// changeUntil applies action to s, through any member, until isDone accepts the state of s. The state
// of a node that is not a member is empty.
func (s *server) changeUntil(action api.NodeAction, isDone func(api.NodeState) bool) {
	waitUntil(resizeTimeout, func() error {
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
		if status.Health == api.HealthUnavailable || !isDone(listed.State) {
			return errors.Join(fmt.Errorf("%s is incomplete: %+v, %+v", action, listed, status.Problems), changeError)
		}
		return nil
	})
}

func (s *server) destroyDisk() {
	s.cutPower()
	s.WipeDisk()
	s.lastDataLoss = time.Now()
}
