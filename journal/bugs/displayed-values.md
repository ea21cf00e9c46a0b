# Wrong values in views and reports

Found by independent tests of the clients, the web page and the Jaeger routes.

| How it showed | Cause | Fix | Test that failed without it |
|---|---|---|---|
| A root with an unset time lasted decades, or 500 ns (`unset_timestamp_duration`). | The scan and four views subtracted the times unchecked. | All use `otlp.GetSpanDuration`, and such a trace has no duration. | `TestRootWithInvalidTimesHasNoDuration` |
| Spans that repeat a span ID were under the wrong parent (`repeated_span_ids_wrong_tree`). | A parent in another service was chosen without its start time, and all copies of a child went to one copy of the parent. | The start time always decides, and copies pair off in order. The web page has the same rule. | `TestRepeatedSpanIDsGiveSeparateChains` |
| JavaScript rounded an integer above 2^53 (`jaeger_large_integer_rounded`). | It was a JSON number. | It is a string of type `int64`. | `TestJaegerSearchFindsEveryTagThatATraceShows` |
| A down node had "0 MiB", and without a quorum every node had no partitions. | Unknown figures were zeros. | The status says which figures are known, and the views print a dash for the others. | `TestStatusShowsNoFiguresThatAreUnknown` |
| `explain` called a trace dropped, and then unknown, while its link waited (`explain_denies_waiting_linked_trace`). | It ignored provisional groups, and links that were not followed yet. | Such a trace is `pending`. | `TestExplanationCoversWaitingLinksAndFurtherGroups` |
| `explain` listed 20 of 30 groups as if they were all (`explain_omits_groups`). | The limit was not reported. | It is. | The same |
| The rule that `cardinality` suggested for `/payments/{id}` also merged `/payments/3ds-challenge` (`suggested_rule_merges_other_flows`). | The analysis and the rule had different definitions of an identifier. | Both use one expression. Its first version needed three digits, and missed a quarter of random IDs (`suggested_rule_misses_random_ids`). | `TestSuggestedRuleMatchesOnlyTheNamesOfItsTemplate` |
| The page showed a time with an offset as UTC, the root for a link to a span that is not stored, and no new flows if all had an external parent. | It cut the text of the time, fell back to the first span, and looked only at complete flows. | It converts the time, says that the span is absent, and counts all records. | `TestWebPage/current_values` |
| The page kept a service's old limit, and the first figures of a repeat's flow. | Neither was read again. | Both refresh. | The same |

A flow of a cluster's first bucket leaves the overview when that bucket ends. The heading names the start of its range, so this is no wrong
answer, and it is unchanged.

The first fix does not wait for format version 5. With `duration_thresholds`, old and new nodes therefore put a root without a start time
into different bands during an upgrade, and its flow can have a record in each.

**Cost.** None beyond the bands during an upgrade.
