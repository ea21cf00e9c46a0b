package control

import (
	"slices"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A command can reach the leader after its client has given up and has sent another. Each attempt therefore has a base
// version, which was committed while the client was still waiting. It does not apply if a later version has a command
// for the same subject. The first attempt has no base version, and only obtains one.

// IdentitySubject is the subject of a command that changes flow identity.
const IdentitySubject = "identity"

// listSubjects names what o changes. It is empty unless o is an operator's command.
func (o *Operation) listSubjects() []string {
	switch {
	case o.SetLimits != nil:
		return []string{"limits"}
	case o.ChangeIdentity != nil:
		return []string{IdentitySubject}
	case o.SetServiceLimit != nil:
		return []string{"service/" + quota.NormalizeName(o.SetServiceLimit.Service)}
	case o.ChangeKeepRule != nil:
		return []string{"keep/" + o.ChangeKeepRule.Name}
	case o.ChangeMasking != nil:
		return []string{"masking"}
	case o.AddErasure != nil:
		return []string{"erasures"}
	case o.SetDraining != nil:
		return ListNodeSubjects(o.SetDraining.Node)
	case o.RemoveNode != nil:
		return ListNodeSubjects(*o.RemoveNode)
	}
	return ListNodeSubjects(o.DeclareLost...)
}

// ListNodeSubjects returns the subjects of the commands that change nodes.
func ListNodeSubjects(nodes ...model.NodeID) (subjects []string) {
	for _, node := range nodes {
		subjects = append(subjects, "node/"+string(node))
	}
	return subjects
}

// isSuperseded reports whether a command for a subject of o's request was applied after o's base version.
func (o *Operation) isSuperseded(state *state.State) bool {
	subjects := append(o.listSubjects(), o.Command.LaterSubjects...)
	isShared := func(subject string) bool { return slices.Contains(subjects, subject) }
	for _, result := range state.Commands {
		if result.Version > o.Command.BaseVersion && result.Rejection == "" &&
			slices.ContainsFunc(result.Subjects, isShared) {
			return true
		}
	}
	return false
}

// hasCommandsAfter reports whether version precedes state, and state.Commands has every later command. Those up to
// inheritedVersion may have been only in a previous leader's memory.
func hasCommandsAfter(state *state.State, version, inheritedVersion uint64) bool {
	return version >= inheritedVersion && version < state.Version && state.Version-version <= commandResultVersionCount
}
