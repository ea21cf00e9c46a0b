//go:build long

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

func sendNamedFlow(node *harness.Node, number int) time.Time {
	return node.SendSpans(harness.Span{Trace: harness.NewTraceID(number), Name: fmt.Sprint("flow ", number)})
}

func requireFlowNames(t *testing.T, cluster *harness.Cluster, start, end time.Time, expected ...string) {
	t.Helper()
	var names []string
	for _, record := range cluster.ReadSealedRecords(start, end) {
		names = append(names, record.RootName)
	}
	require.ElementsMatch(t, expected, names)
}

// The backup is from a release or from this build, and has a stored and an undecided flow.
func TestRestoreDrillLeavesLiveClusterUntouched(t *testing.T) {
	binaries := map[string]func(testing.TB) string{"this build": harness.GetBinary}
	for _, release := range harness.Releases {
		binaries[release.Commit] = release.BuildBinary
	}
	for name, getBinary := range binaries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRestoreDrill(t, harness.Start(t, harness.Options{Executable: getBinary(t)}))
		})
	}
}

func runRestoreDrill(t *testing.T, live *harness.Cluster) {
	start := sendNamedFlow(live.Nodes[0], 1)
	live.WaitUntilSealed(start)
	sendNamedFlow(live.Nodes[1], 2)
	for _, node := range live.Nodes {
		node.Kill()
	}
	backups, drill := t.TempDir(), live.PrepareCopy()
	for index, node := range live.Nodes {
		file := "BACKUP_FILE=" + filepath.Join(backups, string(node.ID))
		harness.ReadProcedure(t, "../docs/operations.md", "Backup").RunNextBlock(file, "DATA_DIRECTORY="+node.DataDirectory)
		checks := harness.ReadProcedure(t, "../docs/operations.md", "Restore")
		checks.RunNextBlock(file, "INCARNATION=drill", "DATA_DIRECTORY="+drill.Nodes[index].DataDirectory)
		defer checks.RunNextBlock("FLOWDEDUP_API=" + drill.Nodes[index].API)
	}
	live.StartNodes()
	drill.StartNodes()
	requireFlowNames(t, drill, start, sendNamedFlow(drill.Nodes[0], 3), "flow 1", "flow 2", "flow 3")

	// Restarted and emptied nodes stay in their own cluster.
	for _, cluster := range []*harness.Cluster{live, drill} {
		cluster.Nodes[0].Restart()
		harness.RunCommand(t, "status", "--wait", "--api", cluster.Nodes[0].API)
		cluster.Nodes[1].WipeDisk()
		cluster.Nodes[1].Restart()
	}
	requireFlowNames(t, live, start, sendNamedFlow(live.Nodes[1], 4), "flow 1", "flow 2", "flow 4")
	requireFlowNames(t, drill, start, sendNamedFlow(drill.Nodes[1], 5), "flow 1", "flow 2", "flow 3", "flow 5")
	require.True(t, live.Nodes[2].IsRunning())
}

func TestCopyOfRunningNodeExitsAndMovedNodeRejoins(t *testing.T) {
	t.Parallel()
	live := harness.Start(t, harness.Options{})
	original, moved := live.Nodes[1], live.PrepareCopy().Nodes[1]
	start := sendNamedFlow(original, 1)
	require.NoError(t, os.CopyFS(moved.DataDirectory, os.DirFS(original.TakeSnapshot())))
	isSeeds := func(argument string) bool { return strings.HasPrefix(argument, "--seeds=") }
	seeds := &moved.Argv[slices.IndexFunc(moved.Argv, isSeeds)]
	// The data directory knows the first address, and not the second.
	for _, seed := range []string{live.Nodes[0].Peer, strings.Replace(live.Nodes[0].Peer, "127.0.0.1", "localhost", 1)} {
		*seeds = "--seeds=" + seed
		requireCommandFailure(t, "is a copy of the one that node \"node-1\" is using at "+original.Peer, moved.Argv[1:]...)
	}
	sendNamedFlow(original, 2)

	requireCommandFailure(t, "stop the node", "restore", "--data-dir", original.DataDirectory)
	requireCommandFailure(t, "is not the data directory", "restore", "--data-dir", t.TempDir())

	original.Kill()
	moved.Restart()
	requireFlowNames(t, live, start, sendNamedFlow(moved, 3), "flow 1", "flow 2", "flow 3")
}
