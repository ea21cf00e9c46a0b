package transport_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// A node at format version 5 sends the frames of the earlier releases.
func TestNodeThatAwaitsAMigrationRefusesMembersOfEarlierReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, server := startTransports(t)
		callServer := func() error {
			_, err := echoMethod.Call(t.Context(), client, serverPeer, &echoMessage{})
			return err
		}
		server.SetClusterID(1)
		server.SetFormatVersion(model.FormatVersion4)
		require.NoError(t, callServer(), "an empty node must find the cluster")

		client.SetClusterID(1)
		client.SetFormatVersion(model.FormatVersion5)
		require.ErrorContains(t, callServer(), "stop every node of the earlier release")
		for _, version := range []model.FormatVersion{model.FormatVersion3, model.FormatVersion4, model.FormatVersion6} {
			client.SetFormatVersion(version)
			require.NoError(t, callServer(), version)
		}

		client.SetFormatVersion(model.FormatVersion5)
		server.SetFormatVersion(model.FormatVersion6)
		require.NoError(t, callServer(), "nodes learn of a raise at different times")
	})
}
