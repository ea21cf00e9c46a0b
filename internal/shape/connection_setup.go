package shape

import (
	"regexp"
	"slices"
	"strings"

	"flowdedup/internal/platform/model"
)

// connectionSpanNames are the spans that OpenTelemetry's instrumentations for Node.js create when a client opens a
// connection. Any request may be the one that does, so each possible parent doubles the flows.
var connectionSpanNames = [...]string{"dns.lookup", "ipc.connect", "pg.connect", "tcp.connect", "tls.connect"}

// ConnectionSetup describes the flows that have a span of connection setup that succeeds.
type ConnectionSetup struct {
	FlowCount int
	// Names is in ascending order.
	Names []string
}

// GetRule returns a rule that ignores all such spans, whether or not the analysed flows have them.
func (*ConnectionSetup) GetRule() model.NameRule {
	patterns := make([]string, len(connectionSpanNames))
	for index, name := range connectionSpanNames {
		patterns[index] = regexp.QuoteMeta(name)
	}
	return model.NameRule{Pattern: "^(" + strings.Join(patterns, "|") + ")$", IsIgnored: true}
}

func (c *ConnectionSetup) addFlow(flow *Shape) {
	hasSetup := false
	var hasChild []bool
	for index, node := range flow.Nodes {
		label := flow.getLabel(index)
		nameIndex := slices.Index(connectionSpanNames[:], label.Name)
		if nameIndex < 0 || node.Parent < 0 || label.isFailing() {
			continue
		}
		if hasChild == nil {
			hasChild = markParents(flow)
		}
		// A rule would leave a span with children.
		if hasChild[index] {
			continue
		}
		hasSetup = true
		if position, isKnown := slices.BinarySearch(c.Names, label.Name); !isKnown {
			c.Names = slices.Insert(c.Names, position, connectionSpanNames[nameIndex])
		}
	}
	if hasSetup {
		c.FlowCount++
	}
}

func markParents(flow *Shape) []bool {
	hasChild := make([]bool, len(flow.Nodes))
	for _, node := range flow.Nodes {
		if node.Parent >= 0 {
			hasChild[node.Parent] = true
		}
	}
	return hasChild
}
