package state

import "flowdedup/internal/platform/model"

// Fault is the reason for which a member that sends heartbeats cannot work. The values are part of the format.
type Fault string

// The faults.
const (
	FaultUnreachable        Fault = "unreachable"
	FaultCrashLoop          Fault = "crash_loop"
	FaultFlapping           Fault = "flapping"
	FaultSlowDisk           Fault = "slow_disk"
	FaultInvalidCertificate Fault = "invalid_certificate"
)

// Eviction keeps a member down although it sends heartbeats, also across its restarts and leader changes.
type Eviction struct{ Fault Fault }

// GetEvictionFault returns the fault for which node is evicted, or "".
func (s *State) GetEvictionFault(node model.NodeID) Fault {
	if eviction := s.Evictions[node]; eviction != nil {
		return eviction.Fault
	}
	return ""
}
