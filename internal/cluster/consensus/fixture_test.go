package consensus_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

const (
	testGroup   consensus.GroupID = 1
	countersKey                   = "counters"
	rowPrefix                     = "row-"
	// requirePrefix starts a command that fails without the attached row of the key that follows.
	requirePrefix = "require-"
)

// counters is the part of a claimMachine that is written only by Flush.
type counters struct{ KeyCount, LossCount int }

// claimMachine is a map in which the first write of a key wins. A command is "key=value", in which the hash of an
// attached row of that key replaces value, or "key" to delete the attached rows below it.
type claimMachine struct{ counters counters }

func (*claimMachine) NewMachine() consensus.StateMachine { return &claimMachine{} }

func (m *claimMachine) Load(reader *consensus.Reader) error {
	m.counters = counters{}
	value, err := reader.Get([]byte(countersKey))
	if value == nil {
		return err
	}
	return codec.Decode(value, &m.counters)
}

func (m *claimMachine) Apply(batch *consensus.Batch, command []byte) (any, error) {
	separator := slices.Index(command, '=')
	if separator < 0 {
		batch.DeleteAttachedRows([]byte(rowPrefix), append([]byte(rowPrefix), command...))
		return command, nil
	}
	if key, isRequired := bytes.CutPrefix(command[:separator], []byte(requirePrefix)); isRequired {
		return nil, requireRow(batch, key)
	}
	winner, err := batch.Get(command[:separator])
	if winner == nil && err == nil {
		winner = command[separator+1:]
		err = batch.VisitAttachedRows([][]byte{append([]byte(rowPrefix), command[:separator]...)},
			func(_ int, value []byte) { winner = fmt.Append(nil, xxh3.Hash(value)) })
		batch.Set(command[:separator], winner)
		m.counters.KeyCount++
	}
	return winner, err
}

func (m *claimMachine) ApplyLoss(*consensus.Batch) error {
	m.counters.LossCount++
	return nil
}

func (m *claimMachine) Flush(batch *consensus.Batch) error {
	batch.Set([]byte(countersKey), codec.Encode(m.counters))
	return nil
}

// claimRequest is a linearizable read if Value is empty.
type claimRequest struct{ Key, Value string }

type claimResponse struct {
	consensus.Redirect
	Winner []byte
}

var claimMethod = transport.Method[claimRequest, claimResponse]{Name: "test.Claim"}

// fixture is a cluster that runs a claimMachine, founded by nodes 0 to 2, and a client on another machine.
type fixture struct {
	*consensustest.Cluster
	t         testing.TB
	transport *transport.Transport
	client    *consensus.Client
	placement consensus.Placement
	groups    sync.Map // node ID to *consensus.Group
	// expected holds the results of writeKeys.
	expected map[string]string
	// attachedRows holds the rows that attachRows has proposed and deleteRows has not deleted.
	attachedRows map[string]string
}

func newFixture(t testing.TB, seed uint64, nodeCount int) *fixture {
	founders := consensustest.ListPeers(0, 1, 2)
	f := &fixture{t: t, expected: map[string]string{}, attachedRows: map[string]string{}}
	f.placement = consensus.Placement{Founders: founders, Desired: founders, GetOverlap: getZoneOverlap}
	for _, founder := range founders {
		f.placement.FoundingProcesses = append(f.placement.FoundingProcesses,
			model.Process{Node: founder.Node, StoreID: founder.StoreID, RunID: 1})
	}
	f.Cluster = consensustest.NewCluster(t, seed, nodeCount, f.setUpInstance)
	f.transport = transport.New(f.World.GetMachine("client").Start().Network, f.Nodes[0].GetInstance().Logger)
	t.Cleanup(f.transport.Close)
	f.client = consensus.NewClient(f.transport, f.listAddresses)
	return f
}

// runInVirtualTime calls test with a settled cluster that holds a few keys.
func runInVirtualTime(t *testing.T, nodeCount int, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, nodeCount)
		f.writeKeys(5, 10)
		f.waitUntilSettled()
		test(t, f)
	})
}

func (f *fixture) setUpInstance(instance *consensustest.Instance) {
	instance.Service.SetPlacement(testGroup, f.placement)
	group := instance.Service.OpenGroup(testGroup, &claimMachine{})
	f.groups.Store(instance.Process.Node, group)
	handle := func(ctx context.Context, request *claimRequest) (*claimResponse, error) {
		response := &claimResponse{}
		if request.Value == "" {
			return response, group.Read(ctx, func(reader *consensus.Reader) (err error) {
				response.Winner, err = reader.Get([]byte(request.Key))
				return err
			})
		}
		result, err := group.Propose(ctx, []byte(request.Key+"="+request.Value))
		response.Winner, _ = result.([]byte)
		return response, err
	}
	consensus.HandleOnLeader(instance.Transport, claimMethod, handle)
}

func (f *fixture) getGroup(node *consensustest.Node) *consensus.Group {
	group, _ := f.groups.Load(node.Node)
	return group.(*consensus.Group)
}

func (f *fixture) listAddresses() (addresses []string) {
	for _, node := range f.Nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

func (f *fixture) setDesiredNodes(indexes ...int) {
	f.placement.Desired = consensustest.ListPeers(indexes...)
	for _, node := range f.Nodes {
		f.getGroup(node).SetPlacement(f.placement)
	}
}

func (f *fixture) callLeader(client *consensus.Client, key, value string, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	attemptTimeout := min(timeout/3, 10*time.Second)
	response, err := consensus.CallLeader(ctx, client, claimMethod, &claimRequest{key, value}, attemptTimeout)
	if err != nil {
		return "", err
	}
	return string(response.Winner), nil
}

func (f *fixture) writeKeys(keyCount, valueSize int) {
	f.t.Helper()
	for range keyCount {
		key := fmt.Sprint("key", len(f.expected))
		f.expected[key] = key + strings.Repeat("x", valueSize)
		winner, err := f.callLeader(f.client, key, f.expected[key], 3*time.Minute)
		require.NoError(f.t, err)
		require.Equal(f.t, f.expected[key], winner)
	}
}

// requireUnavailable checks that no node answers a read.
func (f *fixture) requireUnavailable() {
	f.t.Helper()
	_, err := f.callLeader(f.client, "key0", "", 30*time.Second)
	require.ErrorIs(f.t, err, context.DeadlineExceeded)
}

// waitUntilSettled waits until the preferred node leads, exactly the desired running nodes have
// replicas, and those have applied the same entries.
func (f *fixture) waitUntilSettled() {
	f.t.Helper()
	f.WaitForNode("the group is settled", func(leader *consensustest.Node) bool {
		status := leader.GetStatus(testGroup)
		return leader.Node == f.placement.Desired[0].Node && status.IsSettled &&
			!slices.ContainsFunc(f.Nodes, func(node *consensustest.Node) bool {
				other := node.GetStatus(testGroup)
				if !slices.ContainsFunc(f.placement.Desired, func(peer consensus.Peer) bool { return peer.Node == node.Node }) {
					return other.HasReplica
				}
				return other.AppliedIndex != status.AppliedIndex || other.WaitingFor != ""
			})
	})
}

// requireReplicatedState waits until the group is settled, and compares each replica with f.expected.
func (f *fixture) requireReplicatedState(expectedLossCount int) {
	f.t.Helper()
	f.writeKeys(1, 10)
	f.waitUntilSettled()
	for _, node := range f.Nodes {
		if !node.GetStatus(testGroup).HasReplica {
			continue
		}
		var machine claimMachine
		require.NoError(f.t, f.getGroup(node).ReadLocal(machine.Load))
		require.Equal(f.t, counters{KeyCount: len(f.expected), LossCount: expectedLossCount}, machine.counters)
		actual, err := f.readLocalKeys(node)
		require.NoError(f.t, err)
		require.Equal(f.t, f.expected, actual, "state of %s", node.Node)
		f.requireAttachedRows(node)
	}
}

func (f *fixture) readLocalKeys(node *consensustest.Node) (map[string]string, error) {
	values := map[string]string{}
	return values, f.getGroup(node).ReadLocal(func(reader *consensus.Reader) error {
		return reader.Scan([]byte("key"), consensus.GetPrefixEnd([]byte("key")), func(key, value []byte) (bool, error) {
			values[string(key)] = string(value)
			return true, nil
		})
	})
}

func restartFromSnapshot(node *consensustest.Node, snapshot simhost.Snapshot) {
	node.Crash()
	node.Machine.RestoreSnapshot(snapshot)
	node.Start()
}
