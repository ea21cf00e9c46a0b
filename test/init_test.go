//go:build long

package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

func TestNodesWaitUntilAnAdministratorRunsInit(t *testing.T) {
	t.Parallel()
	cluster, credentials := harness.Prepare(t, harness.Options{}), filepath.Join(t.TempDir(), "credentials")
	harness.RunCommand(t, "credentials", "create", credentials, "--hosts=127.0.0.1")
	for _, node := range cluster.Nodes {
		node.Argv = append(node.Argv, "--credentials="+filepath.Join(credentials, "node"))
	}
	node := cluster.Nodes[1]
	apiFlag, adminFlag := "--api="+node.API, "--credentials="+filepath.Join(credentials, "admin")
	cluster.Nodes[0].Start()
	node.Start()
	command := "`flowdedup init --api " + node.API + "`"
	harness.WaitUntil(t, func(context.Context) error {
		log, err := os.ReadFile(node.LogFile)
		if err == nil && !strings.Contains(string(log), command) {
			return errors.New("the log does not name the command")
		}
		return err
	})
	require.Contains(t, strings.Join(strings.Fields(harness.RunCommand(t, "status", apiFlag, adminFlag)), " "), command)
	requireCommandFailure(t, cluster.Nodes[2].Peer, "init", apiFlag, adminFlag, "--timeout=2s")

	cluster.Nodes[2].Start()
	requireCommandFailure(t, "admin", "init", apiFlag, "--credentials="+filepath.Join(credentials, "read"))
	require.Contains(t, harness.RunCommand(t, "init", apiFlag, adminFlag), "Created the cluster")
	harness.RunCommand(t, "status", "--wait", apiFlag, adminFlag)
	requireCommandFailure(t, "a cluster exists already", "init", apiFlag, adminFlag)
	require.Contains(t, harness.RunCommand(t, "init", "--if-not-exists", apiFlag, adminFlag), "nothing was changed")
}
