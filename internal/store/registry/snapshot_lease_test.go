package registry_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/store/registry"
)

func TestLeaseSharesItsSnapshotUntilItIsReleasedOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		lease := f.getLeader().NewSnapshotLease()
		defer lease.Release()
		getSnapshot := func() (result *registry.Snapshot) {
			require.NoError(t, lease.Read(func(snapshot *registry.Snapshot) { result = snapshot }))
			return result
		}
		first := getSnapshot()
		require.Same(t, first, getSnapshot())

		f.submitEmptyReport(origin + interval)
		lease.Release()
		require.Equal(t, origin+interval, getSnapshot().State.Progress.Reported)

		f.submitEmptyReport(origin + 2*interval)
		time.Sleep(time.Second)
		require.Equal(t, origin+2*interval, getSnapshot().State.Progress.Reported)

		f.RestartReplicas()
		require.Error(t, lease.Read(func(*registry.Snapshot) { t.Error("a stopped replica was read") }))
	})
}
