package analysis

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/records"
)

func TestFirstHoldersAreTheCandidatesWithoutAnEarlierHolder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := make([]labelHolder, rapid.IntRange(1, 12).Draw(t, "count"))
		holders, entryCount := labelHolders{}, 0
		for index := range all {
			all[index] = labelHolder{
				Presence:    records.Presence{BucketCount: index},
				labels:      rapid.SliceOfNDistinct(rapid.Uint64Range(0, 4), 1, 3, rapid.ID).Draw(t, "labels"),
				isCandidate: rapid.Bool().Draw(t, "isCandidate"),
				start:       model.Time(rapid.IntRange(1, 4).Draw(t, "start")),
			}
			entryCount += holders.addHolder(all[index])
		}
		for _, holder := range all {
			for _, label := range holder.labels {
				hasEarlier := slices.ContainsFunc(all, func(other labelHolder) bool {
					return other.start < holder.start && slices.Contains(other.labels, label)
				})
				isListed := slices.Contains(holders[label].candidates, holder.Presence)
				require.Equal(t, holder.isCandidate && !hasEarlier, isListed)
				if isListed {
					entryCount--
				}
			}
		}
		require.Zero(t, entryCount)
	})
}
