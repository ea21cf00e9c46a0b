package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestIdentityChangesBeforeOneBoundaryTakeEffectTogether(t *testing.T) {
	settings := model.Settings{Window: 30 * time.Second, Bucket: 10 * time.Minute, EpochLength: time.Second}
	boundary := model.Time(0).Add(2 * settings.Bucket)
	current := &state.State{
		Settings: settings, Identity: model.IdentityHistory{{}}, FormatVersion: model.FormatVersion6,
		Time: boundary.Add(-time.Minute),
	}
	_, err := changeIdentity(current, &IdentityChange{TagKeys: &[]string{"tenant"}})
	require.NoError(t, err)
	stale := current.Identity
	second, err := changeIdentity(current, &IdentityChange{MaxSiblingCount: new(3)})
	require.NoError(t, err)
	require.Equal(t, model.IdentityHistory{{}, {
		From: boundary, Revision: 1, TagKeys: []string{"tenant"}, MaxSiblingCount: 3,
	}}, current.Identity)
	epoch := settings.GetEpoch(second.From)
	require.NotEqual(t, stale.GetEpochRules(settings, epoch).GetVersion(),
		current.Identity.GetEpochRules(settings, epoch).GetVersion(), "labels under the replaced rules must be derived again")

	current.Time = boundary.Add(-identityChangeDelay)
	third, err := changeIdentity(current, &IdentityChange{MaxSiblingCount: new(4)})
	require.NoError(t, err)
	require.Equal(t, boundary.Add(settings.Bucket), third.From)
	require.Len(t, current.Identity, 3)
}
