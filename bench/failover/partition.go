//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"

	"flowdedup/internal/node/localcluster"
)

// firstGroupID is the group ID of the first node's process. It identifies the node's sockets in nft rules.
const firstGroupID = 44000

// partitionRules drops both directions of each connection that has one end in the process with the group ID %[1]d,
// whose listeners have the ports %[2]s.
const partitionRules = `table ip failover {
	chain output {
		type filter hook output priority 0
		meta skgid %[1]d ct mark set 1
		tcp dport { %[2]s } ct mark set 1
	}
	chain input {
		type filter hook input priority 0
		ct mark 1 drop
	}
}
`

// checkPrivateNetwork keeps cutOffNode from changing the firewall of a machine.
func checkPrivateNetwork() error {
	interfaces, err := net.Interfaces()
	for _, found := range interfaces {
		if found.Flags&net.FlagUp != 0 && found.Flags&net.FlagLoopback == 0 {
			return errors.New("--fault cut needs a network namespace with only a loopback interface, as unshare --net makes")
		}
	}
	return err
}

// cutOffNode silently drops all traffic of node, whose process has groupID. It requires root and nft.
func cutOffNode(ctx context.Context, node localcluster.Node, groupID int) error {
	var ports []string
	for _, address := range []string{node.OTLPGRPC, node.OTLPHTTP, node.API, node.Peer} {
		_, port, _ := net.SplitHostPort(address) // The node listens on it.
		ports = append(ports, port)
	}
	command := exec.CommandContext(ctx, "nft", "-f", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(partitionRules, groupID, strings.Join(ports, ", ")))
	command.Stderr = os.Stderr
	return command.Run()
}
