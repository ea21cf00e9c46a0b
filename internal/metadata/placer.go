package metadata

import "flowdedup/internal/consensus"

type placer interface {
	ListStatuses() []consensus.GroupStatus
	SetPlacement(consensus.GroupID, consensus.Placement)
}
