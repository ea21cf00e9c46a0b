package registry_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

func TestPageReadsWaitForTheReadBudgetWhileLookupsOfDecisionsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.submitReport(makeReport(origin, 10, 0, 1))
		f.storeClaims([]byte("trace"))
		otherRead := f.ReadPool.OpenAccount()
		require.NoError(t, otherRead.Reserve(t.Context(), f.ReadPool.GetCapacity()))
		require.NoError(t, otherRead.Reserve(t.Context(), 1)) // It owns the overdraft too.

		var flows []registry.Flow
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		memberships, err := f.Client.ListMemberships(ctx, makeID(1))
		require.NoError(t, err)
		require.Len(t, memberships, 1)
		require.ErrorIs(t, f.Client.VisitFlows(ctx, 0, registrytest.CollectPages(&flows)), context.DeadlineExceeded)

		time.AfterFunc(5*time.Second, otherRead.Close)
		require.NoError(t, f.Client.VisitFlows(t.Context(), 0, registrytest.CollectPages(&flows)))
		require.Len(t, flows, 10)
		require.Zero(t, f.ReadPool.GetReservedSize())
	})
}
