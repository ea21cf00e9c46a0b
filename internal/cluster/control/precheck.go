package control

import (
	"fmt"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A request of an operator can take several operations. These methods find a rejection before the first is committed.

// CheckSettings returns the error of SetLimits followed by ChangeIdentity.
func CheckSettings(state *state.State, limits model.Limits, change IdentityChange) error {
	return checkOperations(state, []Operation{{SetLimits: &limits}, {ChangeIdentity: &change}})
}

// CheckDraining returns the first error of SetDraining for each of nodes.
func CheckDraining(state *state.State, nodes []model.NodeID, isDraining bool) error {
	operations := make([]Operation, len(nodes))
	for index, node := range nodes {
		operations[index].SetDraining = &DrainChange{node, isDraining}
	}
	return checkOperations(state, operations)
}

// CheckRemoval returns the first error of RemoveNode for each of nodes.
func CheckRemoval(state *state.State, nodes []model.NodeID) error {
	operations := make([]Operation, len(nodes))
	for index, node := range nodes {
		operations[index].RemoveNode = &node
	}
	return checkOperations(state, operations)
}

func checkOperations(current *state.State, operations []Operation) error {
	state := current.Clone()
	for _, request := range operations {
		if err := request.applyTo(state, new(OperationResponse)); err != nil {
			return fmt.Errorf("%w: %w", ErrRejected, err)
		}
	}
	return nil
}
