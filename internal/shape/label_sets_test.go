package shape

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelsAreSubtractedAsMultisets(t *testing.T) {
	var remaining []string
	whole := parseShape("0checkout 1charge 1charge 1charge 1fraud 2score 1reserve")
	for _, label := range whole.SubtractLabels(parseShape("0checkout 1reserve 2charge")) {
		remaining = append(remaining, fmt.Sprint(label.Name, " ", label.Count))
	}
	require.ElementsMatch(t, []string{"charge 2", "fraud 1", "score 1"}, remaining)
	require.Empty(t, whole.SubtractLabels(whole))
}
