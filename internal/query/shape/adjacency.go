package shape

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// The seeds of hashOperation.
const (
	callerRole = iota
	calleeRole
)

func (s *Shape) hashOperation(node int, role uint64) uint64 {
	label := s.getLabel(node)
	return xxh3.HashStringSeed(label.Name, xxh3.HashStringSeed(label.Service, role))
}

// ListAdjacentOperations appends hashes of the operations of other services that call a selected service, or that it
// calls.
func (s *Shape) ListAdjacentOperations(operations []uint64, isSelected func(service string) bool) []uint64 {
	for index, node := range s.Nodes {
		if node.Parent < 0 {
			continue
		}
		isChildSelected := isSelected(s.getLabel(index).Service)
		isParentSelected := isSelected(s.getLabel(node.Parent).Service)
		if isChildSelected && !isParentSelected {
			operations = append(operations, s.hashOperation(node.Parent, callerRole))
		} else if isParentSelected && !isChildSelected {
			operations = append(operations, s.hashOperation(index, calleeRole))
		}
	}
	return operations
}

// MayLackService reports whether s may be what remains of a flow without some spans of a selected service: it has that
// service, one of its callers, or one of its callees without a parent. operations is from ListAdjacentOperations.
func (s *Shape) MayLackService(isSelected func(service string) bool, operations map[uint64]bool) bool {
	for index, node := range s.Nodes {
		if operations[s.hashOperation(index, callerRole)] ||
			node.Parent == OrphanParent && operations[s.hashOperation(index, calleeRole)] {
			return true
		}
	}
	return slices.ContainsFunc(s.Labels, func(label Label) bool { return isSelected(label.Service) })
}
