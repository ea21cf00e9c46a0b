package records

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func TestOwnRecordPrecedesTheGroupsOfAWindow(t *testing.T) {
	newMembership := func(start, storedAt model.Time, isRepresentative bool) registry.Membership {
		member := registry.Member{Trace: model.TraceKey{Start: start}}
		return registry.Membership{Member: member, StoredAt: storedAt, IsRepresentative: isRepresentative}
	}
	expected := []registry.Membership{
		newMembership(1, 30, true), newMembership(1, 10, false), newMembership(1, 20, false), newMembership(2, 5, true),
	}
	memberships := []registry.Membership{expected[3], expected[2], expected[1], expected[0]}
	slices.SortFunc(memberships, CompareMemberships)
	require.Equal(t, expected, memberships)
}
