package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/platform/host"
)

type hungStore struct{ host.ObjectStore }

func (hungStore) ReadRange(ctx context.Context, _ string, _ int64, _ int) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestReadOfAHungStoreEndsBeforeLinksAreDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{config: Config{Objects: hungStore{}}, readSlots: semaphore.NewWeighted(1)}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := service.readRange(ctx, "object", 0, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, ctx.Err())
	})
}
