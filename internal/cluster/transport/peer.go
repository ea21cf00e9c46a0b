package transport

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// otherNodeText is part of the protocol, like clusterMismatchText.
const otherNodeText = "the call is for another node"

// Peer is the destination of a call. Addresses are reused, so only the node with the ID Node runs the handler.
type Peer struct {
	// Node is empty if any node at Address may answer. The response must then name its sender or prove its role.
	Node    model.NodeID
	Address string
}

// SetOwnNode makes the transport reject the calls for other nodes. It must precede Serve and the first call.
func (t *Transport) SetOwnNode(node model.NodeID) { t.ownNode, t.ownNodeHash = node, hashNode(node) }

// hashNode returns the value that names node in a frame. It is zero only if node is empty.
func hashNode(node model.NodeID) uint32 {
	if node == "" {
		return 0
	}
	return max(uint32(xxh3.HashString(string(node))), 1)
}

func (t *Transport) checkAddressee(request *frame) error {
	if request.nodeHash != 0 && t.ownNodeHash != 0 && request.nodeHash != t.ownNodeHash {
		return fmt.Errorf("%s, and has reached node %q", otherNodeText, t.ownNode)
	}
	return nil
}
