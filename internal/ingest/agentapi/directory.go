package agentapi

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// In each exchangeInterval, a Directory exchanges reports with the exchangeCount members whose reports are oldest.
	exchangeInterval = time.Second
	exchangeCount    = 8
	// sampleSize bounds the nodes that a Topology lists from the agent's zone, and those from all other zones.
	sampleSize = 4
)

// exchangeMessage is the request and the response of exchangeMethod.
type exchangeMessage struct {
	Process model.Process
	Report  report
	// FormerTime is Directory.formerTime.
	FormerTime model.Time `cbor:",omitempty"`
}

var exchangeMethod = transport.Method[exchangeMessage, exchangeMessage]{
	Name: "agentapi.ExchangeReports", Lane: transport.ControlLane,
}

// DirectoryConfig configures a Directory. All fields are required.
type DirectoryConfig struct {
	View      state.View
	Network   *transport.Transport
	Self      Node
	Process   model.Process
	CoreCount int
	// IsAccepting returns false while this node refuses every request.
	IsAccepting func() bool
}

// peer is what a Directory knows of another process.
type peer struct {
	// report is nil until the process has sent one. askedAt is the time of the latest exchange or attempt.
	report  *report
	askedAt time.Time
}

// Directory is a node's table of the members' OTLP addresses and loads. The members exchange them directly, so the
// metadata needs no fields for them, and a member that does not serve agents is never listed.
type Directory struct {
	config    DirectoryConfig
	balance   atomic.Pointer[balance]
	leaveRate atomic.Pointer[float64]

	mutex sync.Mutex
	self  report
	peers map[model.Process]peer
	// formerTime is the latest TopologyRequest.FormerTime within findOutage that any member has received.
	formerTime model.Time
}

// NewDirectory lets the other members learn of this node. The caller must call Run.
func NewDirectory(config DirectoryConfig) *Directory {
	d := &Directory{config: config, peers: map[model.Process]peer{}}
	d.self = report{Node: config.Self, Load: Load{CoreCount: config.CoreCount, Efficiency: 1}}
	d.balance.Store(newBalance(nil))
	d.leaveRate.Store(new(0.0))
	exchangeMethod.Handle(config.Network, func(_ context.Context, message *exchangeMessage) (*exchangeMessage, error) {
		d.addReport(message)
		return d.buildMessage(), nil
	})
	return d
}

// Run follows the members and their loads until ctx ends.
func (d *Directory) Run(ctx context.Context, getTotals func() Totals) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	previous, measuredAt := getTotals(), time.Now()
	for {
		for _, member := range d.chooseMembers() {
			calls.Go(func() { d.exchangeReports(ctx, member) })
		}
		if err := host.Sleep(ctx, exchangeInterval); err != nil {
			return err
		}
		current, now := getTotals(), time.Now()
		d.updateBalance(previous, current, now.Sub(measuredAt))
		previous, measuredAt = current, now
	}
}

// chooseMembers returns the members to ask now, and forgets the processes that have ended.
func (d *Directory) chooseMembers() (members []*state.Member) {
	current := d.config.View.GetState()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.peers, func(process model.Process, _ peer) bool { return !current.IsRegistered(process) })
	for id, member := range current.Members {
		if id != d.self.ID && current.IsLive(id) && time.Since(d.peers[member.Process].askedAt) >= exchangeInterval {
			members = append(members, member)
		}
	}
	slices.SortFunc(members, func(a, b *state.Member) int {
		return d.peers[a.Process].askedAt.Compare(d.peers[b.Process].askedAt)
	})
	members = members[:min(len(members), exchangeCount)]
	for _, member := range members {
		d.peers[member.Process] = peer{d.peers[member.Process].report, time.Now()}
	}
	return members
}

func (d *Directory) buildMessage() *exchangeMessage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &exchangeMessage{d.config.Process, d.self, d.formerTime}
}

// updateReplay returns the schedule after a report of formerTime, which may be zero.
func (d *Directory) updateReplay(formerTime model.Time) Replay {
	current := d.config.View.GetState()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if findOutage(current).Contains(formerTime) {
		d.formerTime = max(d.formerTime, formerTime)
	}
	return getReplay(current, d.formerTime)
}

// IsReplayActive reports whether agents may be sending by a schedule.
func (d *Directory) IsReplayActive() bool { return d.updateReplay(0).isActive(d.config.View.GetTime()) }

func (d *Directory) addReport(message *exchangeMessage) {
	d.updateReplay(message.FormerTime)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.peers[message.Process] = peer{&message.Report, time.Now()}
}

// exchangeReports counts a member that does not answer as slow.
func (d *Directory) exchangeReports(ctx context.Context, member *state.Member) {
	message, err := exchangeMethod.CallWithTimeout(
		ctx, exchangeInterval, d.config.Network, member.GetPeer(), d.buildMessage())
	if err == nil {
		d.addReport(message)
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known := d.peers[member.Process].report; known != nil {
		known.Load.Latency = max(known.Load.Latency, exchangeInterval)
	}
}

func isAvailable(current *state.State, id model.NodeID) bool {
	return current.IsLive(id) && !current.Members[id].IsDraining
}

func (d *Directory) updateBalance(previous, current Totals, elapsed time.Duration) {
	members, isAccepting := d.config.View.GetState(), d.config.IsAccepting()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.self.IsRefusing = !isAccepting
	d.self.Load.addInterval(previous, current, elapsed)
	var reports []report
	for process, known := range d.peers {
		if known.report != nil && members.IsRegistered(process) && isAvailable(members, known.report.ID) {
			reports = append(reports, *known.report)
		}
	}
	if !isAvailable(members, d.self.ID) {
		d.balance.Store(newBalance(reports))
		d.leaveRate.Store(new(float64(drainLeaveRate)))
		return
	}
	next := newBalance(append(reports, d.self))
	d.balance.Store(next)
	d.leaveRate.Store(new(next.getLeaveRate(d.self)))
	d.self.Load.Efficiency = next.getNextEfficiency(d.self, elapsed)
}

// GetLeaveRate returns the value of LeaveHeader.
func (d *Directory) GetLeaveRate() float64 { return *d.leaveRate.Load() }

// GetTopology answers request, apart from IsOverloaded.
func (d *Directory) GetTopology(request TopologyRequest) Topology {
	current := d.config.View.GetState()
	topology := Topology{
		ClusterID: current.ClusterID, Time: d.config.View.GetTime(), Window: current.Settings.Window, Self: d.config.Self,
		IsAvailable: d.config.IsAccepting() && isAvailable(current, d.config.Self.ID),
		Replay:      d.updateReplay(request.FormerTime), IncarnationID: d.config.Network.GetClusterID(),
	}
	// The reports show a refusal of the whole cluster only seconds later.
	if current.Refusal == "" && knowsAllNodes(current) {
		topology.Nodes = d.balance.Load().drawNodes(request.Zone)
	}
	if offersFrames(current) {
		topology.FrameVersion, topology.TagKeys = frame.Version, current.Identity.GetRules(topology.Time).TagKeys
	}
	return topology
}
