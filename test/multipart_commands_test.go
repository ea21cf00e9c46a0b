//go:build long

package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/simcluster"
)

// conflictTransport calls handleConflict with the number of 409 responses so far, before it returns each of them.
type conflictTransport struct {
	http.RoundTripper
	handleConflict func(conflictCount int)
	conflictCount  int
}

func (c *conflictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusConflict {
		c.conflictCount++
		c.handleConflict(c.conflictCount)
	}
	return response, err
}

func newConflictClient(c *simcluster.Cluster, handleConflict func(conflictCount int)) *api.Client {
	client := c.NewClient(0)
	client.HTTPClient = &http.Client{
		Transport: &conflictTransport{RoundTripper: client.HTTPClient.Transport, handleConflict: handleConflict},
	}
	return client
}

func TestConflictResponseAppliesNoSetting(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		retention := api.Duration(100 * time.Minute)
		config, err := newConflictClient(c, func(conflictCount int) {
			if conflictCount == 1 {
				_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{TagKeys: []string{"region"}})
				require.NoError(t, err)
			}
			config, err := c.Client.GetConfig(t.Context())
			require.NoError(t, err)
			require.NotEqual(t, retention, config.Retention)
		}).ChangeConfig(t.Context(), api.ConfigChange{Retention: &retention, MaxSiblingCount: new(5)})
		require.NoError(t, err)
		require.Equal(t, retention, config.Retention)
		require.Equal(t, 5, config.GetLatestIdentity().MaxSiblingCount)
	})
}

func TestCommandThatNamesANodeTwiceEnds(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.AddNode("d")
		c.WaitUntilReady()
		for _, action := range []api.NodeAction{api.DrainNodes, api.UndrainNodes} {
			client := newConflictClient(c, func(conflictCount int) { require.Equal(t, 1, conflictCount) })
			require.NoError(t, client.ChangeNodes(t.Context(), action, "d", "d"))
		}
	})
}

func TestConflictResponseChangesNoNode(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.Exits = make(chan error, 5)
		c.AddNode("d")
		c.AddNode("e")
		c.WaitUntilReady()
		require.NoError(t, newConflictClient(c, func(conflictCount int) {
			if conflictCount == 1 {
				require.NoError(t, c.Client.ChangeNodes(t.Context(), api.UndrainNodes, "e"))
			}
			status, err := c.Client.GetStatus(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, "up", status.Nodes[3].State)
		}).ChangeNodes(t.Context(), api.DrainNodes, "d", "e"))
		time.Sleep(2 * time.Minute)

		// The undrain of "e" applies while the removal waits for "d", which cannot leave until it is reconnected.
		undrainResult := make(chan error, 1)
		err := newConflictClient(c, func(conflictCount int) {
			require.Equal(t, 1, conflictCount)
			c.World.Isolate(c.Machines[3])
			time.AfterFunc(20*time.Millisecond, func() {
				undrainResult <- c.Client.ChangeNodes(t.Context(), api.UndrainNodes, "e")
				c.World.Heal()
			})
		}).ChangeNodes(t.Context(), api.RemoveNodes, "d", "e")
		require.ErrorContains(t, err, `interrupted the request; the action was applied to ["d"]`)
		require.NoError(t, <-undrainResult)
		require.ErrorContains(t, <-c.Exits, "this node was removed")
	})
}
