package registry_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/store/registry"
)

func TestBackgroundFlushDoesNotBlockAndLosesNeitherABlockNorAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const traceCount, traceSize = 8, 1 << 20
		f, data := startFixture(t), make([]byte, traceSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
		f.submitReport(makeReport(origin, traceCount, 0, 1))
		ids, claims := f.listTasks(registry.CompleteClaims)
		writeRecords := func(ctx context.Context) *registry.Writer {
			writer, startTime := f.getLeader().NewWriter(origin, ids...), time.Now()
			for _, claim := range claims {
				f.putRecord(writer, claim, data)
				if err := writer.StartFlush(ctx); err != nil {
					require.ErrorIs(t, err, ctx.Err())
					return nil
				}
			}
			require.Zero(t, time.Since(startTime), "virtual time")
			return writer
		}
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		if failed := writeRecords(cancelled); failed != nil {
			require.ErrorIs(t, failed.Commit(t.Context(), registry.Outcome{Finished: ids}), context.Canceled)
		}

		require.NoError(t, writeRecords(t.Context()).Commit(t.Context(), registry.Outcome{Finished: ids}))
		groups := f.ReadGroups(registry.WithTraces)
		require.Len(t, groups, traceCount)
		for _, group := range groups {
			require.Zero(t, bytes.Compare(data, group.Traces[0]))
		}
	})
}
