package node

import "errors"

// deleteScratchFiles deletes the spilled shape indexes, what format version 3 kept in place of checkpoints, and the
// refusals of version 4.
func (n *Node) deleteScratchFiles() error {
	return errors.Join(n.Host.Disk.RemoveAll(n.getPath("scratch")), n.Host.Disk.RemoveAll(n.getPath("refusals")))
}
