package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// deliverCommand sends one attempt of request with id, and returns its response and the state that reflects it.
func (n *testNode) deliverCommand(
	request control.Operation, id uint64, deadline model.Time,
) (*control.OperationResponse, *state.State) {
	c := n.cluster
	request.Command = &control.CommandHeader{ID: id, Deadline: deadline, BaseVersion: n.GetState().Version}
	response, err := callLeader(c.newContext(), n.Service, operationMethod, &request)
	require.NoError(c, err)
	require.False(c, response.IsBaseStale)
	hasOutcome := func(state *state.State) bool { return state.Version >= response.Version }
	require.NoError(c, n.waitForState(c.newContext(), hasOutcome))
	return response, n.GetState()
}

func TestDelayedDuplicateOfACommandHasNoEffect(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		first, second control.Operation
		getValue      func(*state.State) any
	}{
		"limits": {
			control.Operation{SetLimits: &model.Limits{Retention: time.Minute}},
			control.Operation{SetLimits: &model.Limits{Retention: day}},
			func(state *state.State) any { return state.Limits },
		},
		"identity": {
			control.Operation{ChangeIdentity: &control.IdentityChange{TagKeys: &[]string{"a"}}},
			control.Operation{ChangeIdentity: &control.IdentityChange{TagKeys: &[]string{"b"}}},
			func(state *state.State) any { return state.Identity },
		},
		"draining": {
			control.Operation{SetDraining: &control.DrainChange{Node: "node3", IsDraining: true}},
			control.Operation{SetDraining: &control.DrainChange{Node: "node3", IsDraining: false}},
			func(state *state.State) any { return state.Members["node3"].IsDraining },
		},
		"service limit": {
			control.Operation{SetServiceLimit: &control.ServiceLimitChange{Service: "cart", Mode: quota.Fixed}},
			control.Operation{SetServiceLimit: &control.ServiceLimitChange{Service: "cart", Mode: quota.Automatic}},
			func(state *state.State) any { return len(state.ServiceLimits) },
		},
		"rejected removal": {
			control.Operation{RemoveNode: new(model.NodeID("node3"))},
			control.Operation{SetDraining: &control.DrainChange{Node: "node3", IsDraining: true}},
			func(state *state.State) any {
				return state.Members["node3"] != nil && !state.Members["node3"].IsLeaving
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runClusterTest(t, 4, func(c *testCluster) {
				c.startNodes(c.nodes...)
				caller := c.nodes[3]
				require.True(c, test.first.IsCommand())
				deadline := caller.GetTime().Add(time.Hour)
				original, _ := caller.deliverCommand(test.first, 1, deadline)
				_, state := caller.deliverCommand(test.second, 2, deadline)
				leader, _ := c.findLeader()
				c.crashNodes(leader)
				c.startNodes(leader)
				time.Sleep(time.Minute)
				duplicate, later := caller.deliverCommand(test.first, 1, deadline)
				require.Equal(c, test.getValue(state), test.getValue(later))
				require.Equal(c, original.Rejection, duplicate.Rejection)
				require.Equal(c, original.Rules, duplicate.Rules)
			})
		})
	}
}

func TestDelayedDuplicateOfDeclareLostKeepsTheReplacement(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		caller, lost := c.nodes[0], c.nodes[3]
		c.crashNodes(lost)
		request, deadline := control.Operation{DeclareLost: []model.NodeID{lost.getID()}}, caller.GetTime().Add(time.Hour)
		require.True(c, request.IsCommand())
		_, state := caller.deliverCommand(request, 1, deadline)
		require.NotContains(c, state.Members, lost.getID())
		lost.wipeDisk()
		c.startNodes(lost)
		_, state = caller.deliverCommand(request, 1, deadline)
		require.Contains(c, state.Members, lost.getID())
	})
}

func TestCommandDoesNotApplyAfterItsDeadline(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		_, others := c.findLeader()
		caller, limits := others[0], model.Limits{Retention: time.Minute}
		response, current := caller.deliverCommand(control.Operation{SetLimits: &limits}, 1,
			caller.GetTime().Add(-time.Second))
		require.NotZero(c, response.ExpiredAt)
		require.Equal(c, state.GetDefaultLimits(), current.Limits)

		// A caller whose clock is behind is still waiting, and so extends the deadline.
		behind := &Service{config: caller.config, client: caller.client}
		behind.Clock = clock.New(clock.Config{Source: caller.config.Host.Clock})
		behind.Clock.AdvanceTo(caller.Clock.GetReading() - time.Hour)
		behind.view.Store(caller.view.Load())
		response, err := behind.sendOperation(c.newContext(), control.Operation{SetLimits: &limits})
		require.NoError(c, err)
		require.Empty(c, response.Rejection)
		c.waitUntil("the caller has the outcome", func() bool { return caller.GetState().Version >= response.Version })
		require.Equal(c, time.Minute, caller.GetState().Limits.Retention)
		require.Len(c, caller.GetState().Commands, 1)
	})
}
