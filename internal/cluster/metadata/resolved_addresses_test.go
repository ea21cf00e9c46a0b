package metadata

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/test/knownissues"
)

// addressTable simulates DNS and IP routing.
type addressTable struct {
	// records maps a host name to a []netip.Addr. routes maps an IP address with a port to a simulated address, or to ""
	// if its packets are dropped.
	records, routes sync.Map
}

func (a *addressTable) LookupNetIP(_ context.Context, _, name string) ([]netip.Addr, error) {
	if ips, isFound := a.records.Load(name); isFound {
		return slices.Clone(ips.([]netip.Addr)), nil
	}
	return nil, &net.DNSError{Name: name, IsNotFound: true}
}

func (a *addressTable) assignAddress(node *testNode, ips ...string) {
	var record []netip.Addr
	for _, ip := range ips {
		record = append(record, netip.MustParseAddr(ip))
		a.routes.Store(ip+":1", node.self.Address)
	}
	a.records.Store(node.self.Machine, record)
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

// checkSilenceAfterNameMove crashes c.nodes, and restarts the node at index with another IP address. Its previous
// address drops packets, so the result is an error if no silence remains.
func (c *testCluster) checkSilenceAfterNameMove(table *addressTable, index int) error {
	c.crashNodes(c.nodes...)
	table.routes.Store(fmt.Sprintf("192.0.2.%d:1", index), "")
	table.assignAddress(c.nodes[index], "192.0.2.100")
	c.startNodes(c.nodes...)
	if !c.hasSilenceAfter(3 * time.Minute) {
		return errors.New("the silence has ended, although the previous IP address drops packets")
	}
	return nil
}

func TestNameThatMovesWithoutAQuorumDoesNotEndASilence(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		runClusterTest(t, 3, func(c *testCluster) {
			table := c.installAddressTable()
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			require.NoError(c, c.checkSilenceAfterNameMove(table, index), index)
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

func TestNameThatMovesInTheFirstSecondOfAProcessDoesNotEndASilence(t *testing.T) {
	t.Parallel()
	var failure error
	runClusterTest(t, 4, func(c *testCluster) {
		table := c.installAddressTable()
		c.startNodes(c.nodes[:3]...)
		time.Sleep(10 * time.Second)
		// The lookups of the voters fail until the crash, so it precedes the first resolution at any phase of their timers.
		table.records.Delete(c.nodes[3].self.Machine)
		c.startNodes(c.nodes[3])
		time.Sleep(500 * time.Millisecond)
		failure = c.checkSilenceAfterNameMove(table, 3)
	})
	knownissues.ExpectFailure(t, failure)
}

func TestNameWithSeveralIPv4AddressesThatMovesDoesNotEndASilence(t *testing.T) {
	t.Parallel()
	var failure error
	runClusterTest(t, 3, func(c *testCluster) {
		table := c.installAddressTable()
		table.assignAddress(c.nodes[2], "192.0.2.2", "192.0.2.50")
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		table.routes.Store("192.0.2.50:1", "")
		failure = c.checkSilenceAfterNameMove(table, 2)
	})
	knownissues.ExpectFailure(t, failure)
}

func TestNameThatMovesAfterAMigrationDoesNotEndASilence(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		table, stopped := c.installAddressTable(), c.nodes[3]
		c.startNodes(c.nodes...)
		stopped.stop()
		c.crashNodes(stopped)
		c.nodes = c.nodes[:3]
		time.Sleep(2 * replacementDelay)
		c.migrateFromFormatVersion4()
		time.Sleep(3 * time.Minute)
		c.nodes = append(c.nodes, stopped)
		require.NoError(c, c.checkSilenceAfterNameMove(table, 2))
	})
}
