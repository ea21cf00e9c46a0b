package shape

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// The seeds of hashService and hashOperation. Each is a way in which an operation shows that a trace may be torn.
const (
	// callerRole counts at any node.
	callerRole = iota
	// topRole counts at a root or an orphan. A callee becomes a root if it shares the span ID of a lost root.
	topRole
	// ignoringTopRole is topRole in a trace that has an ignored orphan.
	ignoringTopRole
	// orphanRole counts at an orphan.
	orphanRole
)

// hashService stands for every operation of service.
func hashService(service string, role uint64) uint64 { return xxh3.HashStringSeed(service, role) }

func hashOperation(service, name string, role uint64) uint64 {
	return xxh3.HashStringSeed(name, hashService(service, role))
}

// appendOperation appends the hashes that a stored label can have in a new trace, and reports whether a rule may ignore
// its span there.
func (h *NameHistory) appendOperation(operations []uint64, label *Label, role uint64) (_ []uint64, mayBeIgnored bool) {
	names := h.listCurrentNames(label)
	if names == nil {
		return append(operations, hashService(label.Service, role)), len(h.ignoreRules) > 0
	}
	for _, name := range names {
		operations = append(operations, hashOperation(label.Service, name, role))
		mayBeIgnored = mayBeIgnored || h.mayIgnoreName(label.Service, name)
	}
	return operations, mayBeIgnored
}

// ListAdjacentOperations appends hashes of the operations of other services that call a selected service, or that it
// calls, and of those that stand for the spans which s omits.
func (s *Shape) ListAdjacentOperations(
	operations []uint64, isSelected func(service string) bool, names *NameHistory,
) []uint64 {
	isCaller := map[int]bool{}
	for index, node := range s.Nodes {
		if node.Parent < 0 {
			continue
		}
		isChildSelected := isSelected(s.getLabel(index).Service)
		isParentSelected := isSelected(s.getLabel(node.Parent).Service)
		if isChildSelected && !isParentSelected {
			// An ignored caller leaves the shape with its last child, so its parent counts too.
			for caller, mayBeIgnored := node.Parent, true; caller >= 0 && mayBeIgnored && !isCaller[caller]; {
				operations, mayBeIgnored = names.appendOperation(operations, s.getLabel(caller), callerRole)
				isCaller[caller], caller = true, s.Nodes[caller].Parent
			}
		} else if isParentSelected && !isChildSelected {
			operations, _ = names.appendOperation(operations, s.getLabel(index), topRole)
		}
	}
	return s.appendOmittedOperations(operations, isSelected, names)
}

// appendOmittedOperations covers the calls among the spans that s omits. A root or an orphan of a service that is not
// selected remains in the torn trace, so it stands for them. Without one, their services do.
func (s *Shape) appendOmittedOperations(
	operations []uint64, isSelected func(service string) bool, names *NameHistory,
) []uint64 {
	isTruncated := s.IsTruncated() && s.mayHaveService(isSelected)
	hasIgnoredSpans := (s.IgnoredCount > 0 || isTruncated) && len(names.ignoreRules) > 0
	if !isTruncated && !hasIgnoredSpans {
		return operations
	}
	top := slices.IndexFunc(s.Nodes, func(node Node) bool {
		return node.Parent < 0 && !isSelected(s.Labels[node.Label].Service)
	})
	switch {
	case top >= 0 && isTruncated:
		operations, _ = names.appendOperation(operations, s.getLabel(top), topRole)
		return operations
	case top >= 0:
		// Every flow may have ignored spans, and their roots' names would exceed the bounds of the callers.
		return append(operations, hashService(s.getLabel(top).Service, ignoringTopRole))
	case hasIgnoredSpans:
		operations = append(operations, hashService(anyService, ignoringTopRole))
	}
	for service, mayBeRoot := range s.getOmittedServices() {
		if operations = append(operations, hashService(service, orphanRole)); mayBeRoot {
			operations = append(operations, hashService(service, topRole))
		}
	}
	return operations
}

// MayLackService reports whether s may be what remains of a flow without some spans of a selected service: it has that
// service, one of its callers, or one of its callees without a parent. operations is from ListAdjacentOperations.
func (s *Shape) MayLackService(
	isSelected func(service string) bool, operations map[uint64]bool, names *NameHistory,
) bool {
	hasIgnoredOrphan := s.HasOrphan(names.mayHaveIgnoredName)
	if s.IsTruncated() {
		return true
	}
	for index, node := range s.Nodes {
		label := s.getLabel(index)
		hasRole := func(role uint64) bool {
			return operations[hashOperation(label.Service, label.Name, role)] || operations[hashService(label.Service, role)] ||
				operations[hashService(anyService, role)]
		}
		if hasRole(callerRole) || node.Parent == OrphanParent && hasRole(orphanRole) ||
			node.Parent < 0 && (hasRole(topRole) || hasIgnoredOrphan && hasRole(ignoringTopRole)) {
			return true
		}
	}
	return s.mayHaveService(isSelected)
}
