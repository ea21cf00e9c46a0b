package analysis

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
)

func TestStepIsConcurrentOnlyWithSpareMemory(t *testing.T) {
	const size = 4 << 20
	for capacity, isConcurrent := range map[int64]bool{size: false, 2 * size: true} {
		synctest.Test(t, func(t *testing.T) {
			pool := readbudget.NewPool(capacity)
			r, hasRun := newReader(query.Request{RequestMemory: query.NewRequestMemory(pool.OpenAccount())}), false
			finish, stop := r.startStep(t.Context(), size, func(ctx context.Context, r *reader) error {
				hasRun = r.RetainMemory(ctx, size) == nil
				return io.EOF
			})
			defer stop()
			synctest.Wait()
			require.Equal(t, isConcurrent, hasRun)
			require.ErrorIs(t, finish(), io.EOF)
			require.True(t, hasRun)
			require.EqualValues(t, size, pool.GetReservedSize())
		})
	}
}

func TestStoppedStepHasEnded(t *testing.T) {
	hasEnded := false
	_, stop := new(reader).startStep(t.Context(), 1, func(ctx context.Context, _ *reader) error {
		<-ctx.Done()
		hasEnded = true
		return ctx.Err()
	})
	stop()
	require.True(t, hasEnded)
}
