// Package statetest builds cluster states for tests.
package statetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// StartTime is the cluster time of the result of NewState.
const StartTime model.Time = 1_800_000_000_000

// NewMember returns the member "node<index>", which has a machine of its own.
func NewMember(index int) *state.Member {
	name := fmt.Sprintf("node%d", index)
	return &state.Member{
		Process: model.Process{Node: model.NodeID(name), StoreID: uint64(index + 1), RunID: 1},
		Address: name + ":1", Machine: name,
	}
}

// NewState returns the first version of a cluster with default settings and nodeCount members.
func NewState(t testing.TB, nodeCount int) *state.State {
	configuration, err := state.NewConfiguration(model.Settings{}, model.Limits{}, &model.IdentityRules{}, nodeCount)
	require.NoError(t, err)
	current := new(state.State).Clone()
	current.SetConfiguration(configuration)
	for index := range nodeCount {
		member := NewMember(index)
		current.Members[member.Process.Node] = member
	}
	current.Version = 1
	current.SetOrigin(StartTime)
	return current
}

// NewZonedState is NewState with the members spread over machineCount machines in zoneCount zones.
func NewZonedState(t testing.TB, nodeCount, machineCount, zoneCount int) *state.State {
	current := NewState(t, nodeCount)
	for index, member := range current.ListMembers() {
		member.Machine, member.Zone = fmt.Sprint(index%machineCount), fmt.Sprint(index%machineCount%zoneCount)
	}
	return current
}
