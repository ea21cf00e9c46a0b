package agentapi

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// In each fetchInterval, a Directory asks up to fetchCount members whose addresses it lacks.
	fetchInterval = time.Second
	fetchCount    = 16
	// sampleSize bounds the nodes that a Topology lists from the agent's zone, and those from all other zones.
	sampleSize = 8
)

var describeMethod = transport.Method[transport.Empty, Node]{Name: "agentapi.Describe", Lane: transport.ControlLane}

// Directory is a node's table of the members' OTLP addresses. It asks each process once, so the metadata needs no
// field for them, and a member that does not serve agents is never listed.
type Directory struct {
	view    state.View
	network *transport.Transport
	self    Node

	mutex sync.Mutex
	nodes map[model.Process]Node
}

// NewDirectory lets the other members learn of self. The caller must call Run.
func NewDirectory(view state.View, network *transport.Transport, self Node) *Directory {
	describeMethod.Handle(network, func(context.Context, *transport.Empty) (*Node, error) { return &self, nil })
	return &Directory{view: view, network: network, self: self, nodes: map[model.Process]Node{}}
}

// Run follows the membership until ctx ends.
func (d *Directory) Run(ctx context.Context) error {
	for {
		var calls sync.WaitGroup
		state := d.view.GetState()
		d.deleteEndedProcesses(state)
		for _, member := range drawSample(d.listUnknownMembers(state), fetchCount) {
			calls.Go(func() { d.fetchNode(ctx, member) })
		}
		calls.Wait()
		if err := host.Sleep(ctx, fetchInterval); err != nil {
			return err
		}
	}
}

func (d *Directory) deleteEndedProcesses(state *state.State) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.nodes, func(process model.Process, _ Node) bool { return !state.IsRegistered(process) })
}

func (d *Directory) listUnknownMembers(state *state.State) (members []*state.Member) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, member := range state.Members {
		if _, isKnown := d.nodes[member.Process]; !isKnown && state.IsLive(id) {
			members = append(members, member)
		}
	}
	return members
}

// fetchNode ignores a failed call, which the next interval repeats.
func (d *Directory) fetchNode(ctx context.Context, member *state.Member) {
	node, err := describeMethod.CallWithTimeout(ctx, fetchInterval, d.network, member.GetPeer(), &transport.Empty{})
	if err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.nodes[member.Process] = *node
	}
}

// GetTopology answers request. isAccepting is false while this node refuses every request.
func (d *Directory) GetTopology(request TopologyRequest, isAccepting bool) Topology {
	state := d.view.GetState()
	isAvailable := func(id model.NodeID) bool { return state.IsLive(id) && !state.Members[id].IsDraining }
	var sameZone, otherZones []Node
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.nodes {
		switch {
		case !isAvailable(node.ID):
		case node.Zone == request.Zone:
			sameZone = append(sameZone, node)
		default:
			otherZones = append(otherZones, node)
		}
	}
	topology := Topology{
		ClusterID: state.ClusterID, Time: d.view.GetTime(), Window: state.Settings.Window,
		Self: d.self, IsAvailable: isAccepting && isAvailable(d.self.ID),
		Nodes: slices.Concat(drawSample(sameZone, sampleSize), drawSample(otherZones, sampleSize)),
	}
	if offersFrames(state) {
		topology.FrameVersion, topology.TagKeys = frame.Version, state.Identity.GetRules(topology.Time).TagKeys
	}
	return topology
}

// drawSample reorders elements, and returns up to count random ones.
func drawSample[Element any](elements []Element, count int) []Element {
	count = min(count, len(elements))
	for index := range count {
		drawn := index + rand.IntN(len(elements)-index)
		elements[index], elements[drawn] = elements[drawn], elements[index]
	}
	return elements[:count]
}
