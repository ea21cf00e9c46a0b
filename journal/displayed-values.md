# Wrong durations, trees and integers

Found by independent tests of the clients and of the Jaeger routes.

| How it showed | Cause | Fix | Test that failed without it |
|---|---|---|---|
| A root with an unset time lasted decades, or 500 ns (`unset_timestamp_duration`). | The scan and four views subtracted the times unchecked. | All use `otlp.GetSpanDuration`, and such a trace has no duration. | `TestRootWithInvalidTimesHasNoDuration` |
| Spans that repeat a span ID were under the wrong parent (`repeated_span_ids_wrong_tree`). | A parent in another service was chosen without its start time, and all copies of a child went to one copy of the parent. | The start time always decides, and copies pair off in order. The web page has the same rule. | `TestRepeatedSpanIDsGiveSeparateChains` |
| JavaScript rounded an integer above 2^53 (`jaeger_large_integer_rounded`). | It was a JSON number. | It is a string of type `int64`. | `TestJaegerSearchFindsEveryTagThatATraceShows` |

The first fix does not wait for format version 5. With `duration_thresholds`, old and new nodes therefore put a root without a start time
into different bands during an upgrade, and its flow can have a record in each.
