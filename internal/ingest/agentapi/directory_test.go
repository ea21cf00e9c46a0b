package agentapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

type fixedView struct{ current *state.State }

func (v fixedView) GetState() *state.State                      { return v.current }
func (v fixedView) WatchState() (*state.State, <-chan struct{}) { return v.current, nil }
func (v fixedView) GetTime() model.Time                         { return testOutageStart }

func TestTopologyListsNoNodesWhileSomeSendNoReports(t *testing.T) {
	current := buildStateWithGaps()
	d := &Directory{config: DirectoryConfig{
		View: fixedView{current}, Network: new(transport.Transport), IsAccepting: func() bool { return false },
	}}
	d.balance.Store(newBalance([]report{{Node: Node{ID: "upgraded"}, Load: Load{CoreCount: 1, Efficiency: 1}}}))
	current.FormatVersion, current.Identity = model.FormatVersion5, model.IdentityHistory{{}}
	require.Empty(t, d.GetTopology(TopologyRequest{}).Nodes)
	current.FormatVersion = model.FormatVersion6
	require.Len(t, d.GetTopology(TopologyRequest{}).Nodes, 1)
}
