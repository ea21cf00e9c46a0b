package records

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

// A list of traces has the newest first. A page ends with the position "next", which the parameter "after" takes.

func parsePosition(text string) (position model.TraceKey, err error) {
	startText, idText, _ := strings.Cut(text, "-")
	start, err := strconv.ParseUint(startText, 10, 62)
	position.Start = model.Time(start)
	return position, cmp.Or(err, position.ID.UnmarshalText([]byte(idText)))
}

// GetPageEnd returns the key before which the traces of a page are, given the end of their window starts.
func GetPageEnd(p *query.Parameters, end model.Time) model.TraceKey {
	rangeEnd := model.TraceKey{Start: end}
	if after := query.ParseParameter(p, "after", rangeEnd, "a value of next", parsePosition); after.Start < end {
		return after
	}
	return rangeEnd
}

// CutPage returns the first limit of traces, and the position of the next page if there are more.
func CutPage(traces []model.TraceKey, limit int) (page []model.TraceKey, next string) {
	if len(traces) <= limit {
		return traces, ""
	}
	return traces[:limit], fmt.Sprintf("%d-%s", traces[limit-1].Start, traces[limit-1].ID)
}
