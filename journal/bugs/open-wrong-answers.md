# Reports, traffic metrics and searches that mislead

Found by model testers on b00fde79. All are open, and no fix has been tried. Their expected failures are in `test/open_answers_test.go` and `test/open_limits_test.go`.

| Symptom | Cause, below `internal/` |
|---|---|
| `changes` omits an outage that has ended. | `query/analysis/change_trends.go` takes the newest three buckets of each range. |
| A second dependency's first outage is "a new combination". | `query/analysis/change_causes.go` takes a failing label for known wherever the baseline has it. |
| `changes` shows nothing for timeouts beyond the window. | It reads no late counts, and counts the omitted shapes but not their traces. |
| `diff` marks unchanged spans after an erasure. | `shape/builder.go` takes the labels' identities from the erased spans. |
| `increase()` misses a series' first counts. | No sample of 0 precedes them. |
| Tag values exhaust the series. | The limits count labels with their tag values. |
| The service graph omits late calls. | Edges are counted only when a window closes. |
| Counts are lost or overflow after a long stop. | Counters age during the stop, unlike buckets, and expire while the nodes still refer to them. The fix changes the shards' state machine. |
| Jaeger's dependencies are a sawtooth. | `query/jaeger/grafana.go` multiplies the newest bucket. |
| A search names a child as the root. | `query/search/describe.go` has a rule of its own for the root. |
| A filter misses attributes that the routes add, and Jaeger's search a name that a rule rewrites. | The routes show one value and compare another. |
| A torn trace is `new`. | `store/subset/search.go` compares the representative's start, and not the flow's first arrival. |
| `--tag otel.status_code=error` matches nothing. | The comparison has the letter case of the shape. |
| A delayed change undoes a later one. | Only a deletion requires the base version. |
| A keep rule's evaluation causes refusals, and its matches delay decisions. | Rules run in a request's scan without a budget, and admission does not look at the decision lag. |

A tester also found twelve bugs of the web page, which docs/known-issues.md lists. `test/interop/browser/open_bugs.js` shows six of them.
