package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// Only CreateCluster creates a cluster. The nodes at the first three seeds are its founders, and the first of them, the
// creator, does the work:
//  1. Each founder confirms that it belongs to no cluster, that all of its seeds answer without one, and that its
//     first seed is the creator. So concurrent calls meet at one node, which handles one at a time.
//  2. The creator stores the record. From then on the cluster exists, and the other nodes find it like any other.
//
// Every node stores a record before it reveals it or starts a replica. A cluster that ever had a leader is therefore
// known to two founders, and a creator with an emptied disk cannot create another.

// creationTimeout covers the nested calls of createMethod: prepareCreationMethod and identifyMethod.
const creationTimeout = 4 * state.PeerCallTimeout

// ErrClusterExists is the error of CreateCluster if a seed has or reaches a cluster.
var ErrClusterExists = errors.New("a cluster exists already")

var (
	createMethod = transport.Method[transport.Empty, creationResponse]{
		Name: "metadata.Create", IsAnonymous: true, IsDiscovery: true, ExtraHoldTime: creationTimeout,
	}
	prepareCreationMethod = transport.Method[transport.Empty, preparation]{
		Name: "metadata.PrepareCreation", IsAnonymous: true, IsDiscovery: true, ExtraHoldTime: state.PeerCallTimeout,
	}
)

// creationResponse is empty if the call has created the cluster.
type creationResponse struct {
	// ClusterNode is a node that belongs to a cluster.
	ClusterNode model.NodeID `cbor:",omitempty"`
	Rejection   string       `cbor:",omitempty"`
}

// preparation is a node's view of its seeds.
type preparation struct {
	Self state.Member
	// ClusterNode is a node that belongs to a cluster. If it is empty, Creator is the process at the first seed.
	ClusterNode model.NodeID `cbor:",omitempty"`
	Creator     model.Process
}

// CreateCluster creates a cluster from this node's seeds. After an error other than ErrClusterExists and ErrRejected,
// it may have done so, and can be repeated.
func (n *Node) CreateCluster(ctx context.Context) error {
	own, err := n.prepareCreation(ctx, nil)
	if err != nil {
		return err
	}
	response := &creationResponse{ClusterNode: own.ClusterNode}
	if own.ClusterNode == "" {
		creator := transport.Peer{Address: n.config.Seeds[0]}
		response, err = createMethod.CallWithTimeout(ctx, creationTimeout, n.config.Transport, creator, &transport.Empty{})
	}
	switch {
	case err != nil:
		return err
	case response.ClusterNode != "":
		return fmt.Errorf("%w: node %q belongs to it, and the nodes that reach it join it by themselves",
			ErrClusterExists, response.ClusterNode)
	case response.Rejection != "":
		return fmt.Errorf("%w: %s", control.ErrRejected, response.Rejection)
	}
	return nil
}

// prepareCreation fails if a seed does not answer and no other has a cluster, because the silent one may have it.
func (n *Node) prepareCreation(ctx context.Context, _ *transport.Empty) (*preparation, error) {
	n.adoptionMutex.Lock()
	n.preparationCount.Add(1)
	n.adoptionMutex.Unlock()
	if n.record.Load() != nil || n.hasDamagedRecord {
		return &preparation{ClusterNode: n.config.Self.Process.Node}, nil
	}
	responses, failures := make([]*discoverResponse, len(n.config.Seeds)), errgroup.Group{}
	for index, seed := range n.config.Seeds {
		failures.Go(func() (err error) {
			responses[index], err = identifyMethod.CallWithTimeout(ctx, state.PeerCallTimeout, n.config.Transport,
				transport.Peer{Address: seed}, &discoverRequest{})
			return err
		})
	}
	err := failures.Wait()
	if caller := n.lastCallerAddress.Load(); caller != nil {
		response, _ := n.identifyAddress(ctx, *caller)
		responses = slices.Concat(responses, []*discoverResponse{response})
	}
	for _, response := range responses {
		if response != nil && response.Record != nil {
			return &preparation{ClusterNode: response.Self.Process.Node}, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("every seed of node %q must answer: %w", n.config.Self.Process.Node, err)
	}
	return &preparation{Self: n.config.Self, Creator: responses[0].Self.Process}, nil
}

func (n *Node) handleCreate(ctx context.Context, _ *transport.Empty) (*creationResponse, error) {
	if !n.isCreating.CompareAndSwap(false, true) {
		return nil, errors.New("another request is creating the cluster")
	}
	defer n.isCreating.Store(false)
	addresses := n.config.listFounderAddresses()
	founders, failures := make([]*preparation, len(addresses)), errgroup.Group{}
	for index, address := range addresses {
		failures.Go(func() (err error) {
			founders[index], err = prepareCreationMethod.CallWithTimeout(ctx, creationTimeout-state.PeerCallTimeout,
				n.config.Transport, transport.Peer{Address: address}, &transport.Empty{})
			return err
		})
	}
	err := failures.Wait()
	for _, founder := range founders {
		if founder != nil && founder.ClusterNode != "" {
			return &creationResponse{ClusterNode: founder.ClusterNode}, nil
		}
	}
	if err != nil {
		return nil, err
	}
	record, err := n.buildFirstRecord(founders)
	if err != nil {
		return &creationResponse{Rejection: err.Error()}, nil
	}
	n.adoptionMutex.Lock()
	defer n.adoptionMutex.Unlock()
	if n.record.Load() != nil {
		return &creationResponse{ClusterNode: n.config.Self.Process.Node}, nil
	}
	n.config.Logger.Info("creating a cluster", "founders", record.MetadataGroup.Desired)
	return &creationResponse{}, n.bindToCluster(record, record.Configuration.ClusterID)
}

// buildFirstRecord returns the record of a new cluster, or the reason for which founders cannot form one.
func (n *Node) buildFirstRecord(founders []*preparation) (*Record, error) {
	if len(founders) < state.GroupSize {
		return nil, fmt.Errorf("node %q has %d seeds, but a new cluster needs %d",
			n.config.Self.Process.Node, len(founders), state.GroupSize)
	}
	configuration, err := n.config.BuildConfiguration()
	if err == nil {
		err = state.CheckNewWindow(configuration.Settings.Window)
	}
	if err != nil {
		return nil, err
	}
	record := &Record{Configuration: configuration}
	group, limits := &record.MetadataGroup, &record.Configuration.Limits
	for _, founder := range founders {
		node := founder.Self.Process.Node
		if founder.Creator != n.config.Self.Process {
			return nil, fmt.Errorf("the first seed of node %q is node %q, not %q: "+
				"give all nodes the same seeds in the same order", node, founder.Creator.Node, n.config.Self.Process.Node)
		}
		if slices.Contains(group.Desired, node) {
			return nil, fmt.Errorf("two of the first three seeds %q have the node ID %q", n.config.listFounderAddresses(), node)
		}
		limits.Retention = max(limits.Retention, founder.Self.Options.Limits.Retention)
		record.Members = append(record.Members, &founder.Self)
		group.AddFounder(&founder.Self)
		group.Desired = append(group.Desired, node)
	}
	group.Voters = state.SortNodes(group.Desired)
	record.Configuration.Identity[0].SelectFormat(record.Configuration.FormatVersion)
	return record, nil
}

// BuildConfiguration returns the configuration of a cluster that this node would create.
func (c *Config) BuildConfiguration() (state.Configuration, error) {
	rules := &model.IdentityRules{TagKeys: c.TagKeys, NameRules: c.NameRules, DurationThresholds: c.DurationThresholds}
	if c.MaxSiblingCount != nil {
		rules.MaxSiblingCount = *c.MaxSiblingCount
	}
	return state.NewConfiguration(c.Settings, c.Limits, rules, max(c.ExpectedNodeCount, len(c.Seeds)))
}
