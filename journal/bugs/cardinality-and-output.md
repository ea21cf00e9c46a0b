# Errors in `cardinality`, `dump` and the Late spans view

An independent test of the clients found all four.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The suggested rule merged `CapturePaymentV2` with `RefundPaymentV2` (`suggested_rule_merges_versioned_methods`). | Since the [fix for random IDs](displayed-values.md), any long word with a digit was an identifier. | See below. | `TestLongWordsWithADigitAreNoIdentifiersWithoutRandomTokens`, `TestRuleForRandomTokensMergesAllThatHaveADigit` |
| The excess was 0 for a rule that merged 29 flows (`cardinality_ignores_sibling_limit`). | The variants were hashed without `max_sibling_count`. | They use the bucket's value. | `TestExcessOfATemplateFollowsTheSiblingLimit` |
| 0.5 MB of XML gave a line of 1.16 MB (`dump_escapes_exceed_line_limit`). | The command escaped `<`, `>` and `&` after the node had sized the line. Non-graphic characters had the same effect. | It escapes only the latter, and in a file or pipe not if that takes the line above 1 MiB. | `TestEscapesTakeNoLineOfADumpAboveTheLimit` |
| The page showed `≥` for an exact window, and a local time as UTC (`late_view_wrong_bounds_and_time`). | Two earlier fixes had missed this view. | It follows the command line, and converts the time. | `TestWebPage/late_spans` |

Two single expressions for identifiers had failed in turn, one too narrow and one too broad. The analysis now measures each template under
both. It reports the broad one only if at least two of its names, and a fifth of them, have a long token that is not hexadecimal and
that the strict one accepts too. The strict one no longer matches `ParseISO8583Message`. A versioned name that shares a template with random
tokens is still merged.

Cost: the analysis does twice the work for a name with identifiers and keeps more for it, so it samples earlier. Suggested patterns are longer.

## Smaller errors from the same test

| Symptom | Fix | Test |
|---|---|---|
| A GET of an unknown path below `/api/v1` had a plain-text error. | It is JSON. A GET of a route for POST now gets that 404 too, instead of 405. | The invalid requests in `test/inspection_test.go` |
| A Jaeger search took an `end` below 1 ms for absent. | It tests the value before it divides it. | The searches in `test/explore_test.go` |
| `trace` printed `+-2562047h` for an extreme start time. | The conversion from seconds no longer overflows. | `TestLongestIntervalDoesNotOverflow` |
| A rule derived from a name that the shape had truncated could match no span. | Such a name gets only the rule for URL queries. | `TestTruncatedNameGetsNoRuleThatRequiresItsEnd` |

The filter `tag` is unchanged: it compares text, so it matches the double 1234567.5 only as a flow shows it, `1.2345675e+06`.
