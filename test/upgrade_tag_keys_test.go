//go:build long

package test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

func TestStatusNamesTheDefaultTagKeysThatAnUpgradedClusterLacks(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{Executable: harness.Version5Release.BuildBinary(t)})}
	u.migrateCluster()
	address := u.Nodes[0].API
	status := harness.RunCommand(t, "status", "--api", address)
	require.Contains(t, status, "dropped as a repeat: grpc.status_code.")

	command := regexp.MustCompile(`flowdedup (config set --tag-keys) '([^']*)'`).FindStringSubmatch(status)
	require.NotNil(t, command, status)
	harness.RunCommand(t, append(strings.Fields(command[1]), command[2], "--api", address)...)
	require.ElementsMatch(t, model.GetDefaultTagKeys(), strings.Split(command[2], ","))
	require.NotContains(t, harness.RunCommand(t, "status", "--api", address), "tag keys")
}
