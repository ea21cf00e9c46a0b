package node

// deleteScratchFiles deletes the files that the first release kept in place of checkpoints.
func (n *Node) deleteScratchFiles() error { return n.Host.Disk.RemoveAll(n.getPath("scratch")) }
