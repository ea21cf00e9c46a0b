package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestCommandAppliesOnlyIfNoneForItsSubjectCanHaveFollowedItsBase(t *testing.T) {
	t.Parallel()
	const version, oldest = 2 * commandResultVersionCount, commandResultVersionCount
	for name, test := range map[string]struct {
		base, inherited uint64
		subject         string
		isApplied       bool
	}{
		"current":         {version - 1, 1, "limits", true},
		"another subject": {oldest, 1, "identity", true},
		"superseded":      {version - 2, 1, "limits", false},
		"no base":         {0, 1, "", false},
		"pruned results":  {oldest - 1, 1, "", false},
		"previous leader": {version - 2, version - 1, "", false},
		"future base":     {version, 1, "limits", false},
	} {
		current := statetest.NewState(t, 3)
		current.Version = version
		current.Commands = map[uint64]*state.CommandResult{1: {Version: version - 1, Subjects: []string{test.subject}}}
		request := Operation{
			Command:   &CommandHeader{ID: 2, Deadline: current.Time, BaseVersion: test.base},
			SetLimits: &model.Limits{Retention: day},
		}
		request.applyOnce(current, test.inherited, new(OperationResponse))
		require.Equal(t, test.isApplied, current.Limits.Retention == day, name)
	}
}
