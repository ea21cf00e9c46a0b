package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestErasureStatusNamesEachArchiveUntilItsObjectsAreDeleted(t *testing.T) {
	for pattern, archive := range map[string]*state.Archive{
		`^The objects in the archive A, until they expire at [^|]*$`:   {URL: "A", From: 5},
		`^The objects in the archive A, which have expired but [^|]*$`: {URL: "A", From: 20, DeletedBefore: 5},
		`^$`: {URL: "A", From: 20, DeletedBefore: 15},
		`^The objects in the former archive A, which only an operator deletes.$`: {URL: "A", From: 20, IsDisabled: true},
		`^The objects in the former archive B, which only an operator deletes.$`: {
			URL: "A", From: 20, DeletedBefore: 15, FormerURLs: []string{"B"},
		},
	} {
		remainders := listArchiveRemainders(&state.State{Archive: archive}, &model.Erasure{Time: 10})
		require.Regexp(t, pattern, strings.Join(remainders, "|"))
	}
}
