//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/simcluster"
)

// delayingTransport sends passCount requests. It keeps the next one, which fails for its client.
type delayingTransport struct {
	http.RoundTripper
	passCount int
	delayed   *http.Request
}

func (d *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.passCount--; d.passCount >= 0 {
		return d.RoundTripper.RoundTrip(request)
	}
	d.delayed = request
	return nil, errors.New("interrupted")
}

func TestDelayedRequestDoesNotOverwriteALaterCommand(t *testing.T) {
	// Each command is sent with the value 1, and then with 2.
	for name, test := range map[string]struct {
		sendCommand func(ctx context.Context, client *api.Client, value int) error
		readValue   func(t *testing.T, client *api.Client) any
	}{
		"limits": {
			func(ctx context.Context, client *api.Client, value int) error {
				_, err := client.ChangeConfig(ctx, api.ConfigChange{MaxBucketLinkedTraces: &value})
				return err
			},
			func(t *testing.T, client *api.Client) any {
				config, err := client.GetConfig(t.Context())
				require.NoError(t, err)
				return config.MaxBucketLinkedTraces
			},
		},
		"identity": {
			func(ctx context.Context, client *api.Client, value int) error {
				_, err := client.ChangeConfig(ctx, api.ConfigChange{MaxSiblingCount: &value})
				return err
			},
			func(t *testing.T, client *api.Client) any {
				config, err := client.GetConfig(t.Context())
				require.NoError(t, err)
				return config.GetLatestIdentity().MaxSiblingCount
			},
		},
		"service limit": {
			func(ctx context.Context, client *api.Client, value int) error {
				mode := []string{1: "unlimited", 2: "automatic"}[value]
				return client.SetServiceLimit(ctx, api.ServiceLimit{Service: "cart", Mode: mode})
			},
			func(t *testing.T, client *api.Client) any {
				list, err := client.ListServices(t.Context())
				require.NoError(t, err)
				return len(list.Services)
			},
		},
		"drain": {
			func(ctx context.Context, client *api.Client, value int) error {
				return client.ChangeNodes(ctx, []api.NodeAction{1: api.DrainNodes, 2: api.UndrainNodes}[value], "d")
			},
			func(t *testing.T, client *api.Client) any {
				status, err := client.GetStatus(t.Context())
				require.NoError(t, err)
				return status.Nodes[3].State
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
				c.AddNode("d")
				c.WaitUntilReady()
				for passCount := range 2 {
					transport := &delayingTransport{RoundTripper: c.Client.HTTPClient.Transport, passCount: passCount}
					interrupted := c.NewClient(1)
					interrupted.HTTPClient = &http.Client{Transport: transport}
					require.Error(t, test.sendCommand(t.Context(), interrupted, 1))
					require.NoError(t, test.sendCommand(t.Context(), c.Client, 2))
					expected := test.readValue(t, c.Client)

					response, err := c.Client.HTTPClient.Do(transport.delayed)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
					require.Equal(t, expected, test.readValue(t, c.Client))
					require.Equal(t, http.StatusConflict, response.StatusCode)
				}
			})
		})
	}
}

func TestDelayedRequestWithoutABaseVersionDoesNotShortenTheRetention(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const day = api.Duration(24 * time.Hour)
		// sendChange returns the status, the version in the response, and the retention afterwards.
		sendChange := func(retention, baseVersion string) (int, string, api.Duration) {
			body := strings.NewReader(fmt.Sprintf(`{"retention":%q}`, retention))
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPatch, "http://b:4380/api/v1/config", body)
			require.NoError(t, err)
			if baseVersion != "" {
				request.Header.Set(api.BaseVersionHeader, baseVersion)
			}
			response, err := c.Client.HTTPClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			config, err := c.Client.GetConfig(t.Context())
			require.NoError(t, err)
			return response.StatusCode, response.Header.Get(api.BaseVersionHeader), config.Retention
		}
		status, _, retention := sendChange("30d", "")
		require.Equal(t, []any{http.StatusOK, 30 * day}, []any{status, retention})
		// This request lengthened the retention when its client sent it.
		status, version, retention := sendChange("14d", "")
		require.Equal(t, []any{http.StatusPreconditionRequired, 30 * day}, []any{status, retention})

		sendChange("40d", "")
		status, version, retention = sendChange("14d", version)
		require.Equal(t, []any{http.StatusConflict, 40 * day}, []any{status, retention})
		status, _, retention = sendChange("14d", version)
		require.Equal(t, []any{http.StatusOK, 14 * day}, []any{status, retention})
	})
}
