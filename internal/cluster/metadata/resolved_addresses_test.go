package metadata

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

// addressTable simulates DNS and IP routing.
type addressTable struct {
	// records maps a host name to a netip.Addr. routes maps an IP address with a port to a simulated address, or to ""
	// if its packets are dropped.
	records, routes sync.Map
}

func (a *addressTable) LookupNetIP(_ context.Context, _, name string) ([]netip.Addr, error) {
	if ip, isFound := a.records.Load(name); isFound {
		return []netip.Addr{ip.(netip.Addr)}, nil
	}
	return nil, &net.DNSError{Name: name, IsNotFound: true}
}

func (a *addressTable) assignAddress(node *testNode, ip string) {
	a.records.Store(node.self.Machine, netip.MustParseAddr(ip))
	a.routes.Store(ip+":1", node.self.Address)
}

type routedNetwork struct {
	host.Network
	table *addressTable
}

func (n routedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if destination, isFound := n.table.routes.Load(address); isFound {
		if address = destination.(string); address == "" {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	return n.Network.Dial(ctx, address)
}

// installAddressTable gives the node at each index the IP address 192.0.2.index.
func (c *testCluster) installAddressTable() *addressTable {
	table := &addressTable{}
	for index, node := range c.nodes {
		table.assignAddress(node, fmt.Sprint("192.0.2.", index))
		node.editHost = func(system *host.Host) {
			system.Network, system.Resolver = routedNetwork{system.Network, table}, table
		}
	}
	return table
}

func TestNameThatMovesWithoutAQuorumDoesNotEndASilence(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		runClusterTest(t, 3, func(c *testCluster) {
			table := c.installAddressTable()
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			c.crashNodes(c.nodes...)
			table.routes.Store(fmt.Sprintf("192.0.2.%d:1", index), "")
			table.assignAddress(c.nodes[index], "192.0.2.100")
			c.startNodes(c.nodes...)
			require.True(c, c.hasSilenceAfter(3*time.Minute), index)
		})
	}
}

func TestRestartAtTheSameAddressEndsASilenceAfterAStaleDNSRecord(t *testing.T) {
	t.Parallel()
	for _, staleDestination := range []string{"", "node1:1"} {
		runClusterTest(t, 3, func(c *testCluster) {
			table, node := c.installAddressTable(), c.nodes[2]
			table.assignAddress(node, "192.0.2.100")
			table.routes.Store("192.0.2.100:1", staleDestination)
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			table.assignAddress(node, "192.0.2.2")
			time.Sleep(10 * time.Second)
			table.routes.Store("192.0.2.100:1", "")
			c.crashNodes(node)
			time.Sleep(10 * time.Second)
			require.Equal(c, "192.0.2.2:1", c.nodes[0].GetState().Silences[0].Address)
			c.startNodes(node)
			require.False(c, c.hasSilenceAfter(3*time.Minute))
		})
	}
}
