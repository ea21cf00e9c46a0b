package display

import (
	"flowdedup/internal/query/api"
)

// PrintKeepRules prints a table of rules.
func (p *Printer) PrintKeepRules(list *api.KeepRuleList) {
	if len(list.Rules) == 0 {
		p.Printf("There are no keep rules. `flowdedup keep add` creates one.")
		return
	}
	p.PrintRow("NAME", "EFFECTIVE AT", "ENDS AT", "MAX/S", "MATCHED", "KEPT", "OVER LIMIT", "FILTER")
	for _, rule := range list.Rules {
		end := "-"
		if !rule.EndsAt.IsZero() {
			end = api.FormatTime(rule.EndsAt)
		}
		p.PrintRow(rule.Name, api.FormatTime(rule.EffectiveAt), end, rule.MaxPerSecond,
			rule.Matched, rule.Kept, rule.OverLimit, rule.Where)
	}
	if list.IsPaused {
		p.PrintRow()
		p.Printf("Every match counts as over the limit, because the disks or the store are nearly full.")
	}
}

// PrintKeptTraces prints a table of traces.
func (p *Printer) PrintKeptTraces(list *api.KeptTraceList) {
	p.PrintRow("TRACE", "WINDOW START", "SPANS", "LINKED TRACES")
	for _, trace := range list.Traces {
		if group := trace.Group; group != nil {
			p.PrintRow(trace.TraceID, api.FormatTime(trace.WindowStart), group.SpanCount, group.MemberCount-1)
		} else {
			p.PrintRow(trace.TraceID, api.FormatTime(trace.WindowStart), "-", "-")
		}
	}
	if list.Next != "" {
		p.PrintRow()
		p.Printf("For older traces, add --after %s", list.Next)
	}
}

// PrintPin prints the outcome of a pin.
func (p *Printer) PrintPin(pin *api.Pin) {
	switch pin.State {
	case api.OpenTrace:
		p.Printf("Trace %s is pinned, and will be stored when its window has closed.", pin.TraceID)
	case api.RecoverableTrace:
		p.Printf("Trace %s is pinned, and is being stored.", pin.TraceID)
	default:
		p.Printf("Trace %s is pinned and stored.", pin.TraceID)
	}
	if pin.LateSpanCount > 0 {
		p.Printf("Late spans kept apart from it: %d", pin.LateSpanCount)
	}
}
