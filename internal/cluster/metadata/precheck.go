package metadata

import (
	"fmt"

	"flowdedup/internal/platform/model"
)

// A request of an operator can take several operations. These methods find a rejection before the first is committed.

// CheckSettings returns the error of SetLimits followed by ChangeIdentity.
func (s *State) CheckSettings(limits model.Limits, change IdentityChange) error {
	return s.checkOperations([]operation{{SetLimits: &limits}, {ChangeIdentity: &change}})
}

// CheckDraining returns the first error of SetDraining for each of nodes.
func (s *State) CheckDraining(nodes []model.NodeID, isDraining bool) error {
	operations := make([]operation, len(nodes))
	for index, node := range nodes {
		operations[index].SetDraining = &drainChange{node, isDraining}
	}
	return s.checkOperations(operations)
}

// CheckRemoval returns the first error of RemoveNode for each of nodes.
func (s *State) CheckRemoval(nodes []model.NodeID) error {
	operations := make([]operation, len(nodes))
	for index, node := range nodes {
		operations[index].RemoveNode = &node
	}
	return s.checkOperations(operations)
}

func (s *State) checkOperations(operations []operation) error {
	state := s.clone()
	for _, request := range operations {
		if err := request.applyTo(state, new(operationResponse)); err != nil {
			return fmt.Errorf("%w: %w", ErrRejected, err)
		}
	}
	return nil
}
