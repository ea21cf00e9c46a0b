package state

import (
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// Two histories can diverge only where one of them gets a new leader. Each leader therefore adds a term with a random
// ID to the state, and the last term that two states share bounds their common history.

// MaxTermCount bounds State.Terms.
const MaxTermCount = 64

// NoDivergence is the LastStreamID of FindCommonEnd if no term shows a divergence.
const NoDivergence = math.MaxUint32

// Term describes the state from which a leader or a forced recovery has continued.
type Term struct {
	_            struct{} `cbor:",toarray"`
	ID           uint64
	Time, Cursor model.Time
	LastStreamID model.StreamID
	IsRecovery   bool
}

// GetTermID returns the ID of the last of s.Terms, or zero. Together with s.Version, it identifies s in any history.
func (s *State) GetTermID() uint64 {
	if len(s.Terms) == 0 {
		return 0
	}
	return s.Terms[len(s.Terms)-1].ID
}

// StartTerm makes id the last of s.Terms. s must be a clone.
func (s *State) StartTerm(id uint64, isRecovery bool) {
	if len(s.Terms) > 0 && s.GetTermID() == id {
		return
	}
	term := Term{ID: id, Time: s.Time, Cursor: s.Cursor, LastStreamID: s.LastStreamID, IsRecovery: isRecovery}
	s.Terms = append(slices.Clip(s.Terms), term)
	s.Terms = s.Terms[max(0, len(s.Terms)-MaxTermCount):]
}

// FindCommonEnd returns the first term of own or cluster that the other lacks. Both histories have the streams up to
// its LastStreamID.
func FindCommonEnd(own, cluster []Term) Term {
	end := Term{LastStreamID: NoDivergence}
	for ownIndex, term := range slices.Backward(own) {
		clusterIndex := slices.Index(cluster, term)
		if clusterIndex < 0 {
			continue
		}
		if ownIndex+1 < len(own) {
			end = own[ownIndex+1]
		}
		if next := cluster[clusterIndex+1:]; len(next) > 0 && next[0].LastStreamID <= end.LastStreamID {
			end = next[0]
		}
		return end
	}
	// The cluster may have dropped the terms that precede its first.
	index := slices.IndexFunc(own, func(term Term) bool { return len(cluster) > 0 && term.Time > cluster[0].Time })
	switch {
	case index < 0:
		return end
	case index == 0 && len(own) == MaxTermCount:
		return Term{}
	default:
		return own[index]
	}
}
