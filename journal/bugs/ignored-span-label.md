# An ignored span that still counted lost its label

**Found by** an independent test of flow identity against a separate model.

**Symptom.** With `--ignore` on `^middleware `, the flows `pay > middleware auth > INSERT` and `pay > middleware fraud-review > INSERT` had one
fingerprint, so one was never stored. Orphans and spans with a shared ID merged too, even across services.

**Cause.** The scanner replaced the label of an ignored span with a constant. Only the fingerprint knows whether such a span has a child
that counts, is an orphan or shares its ID, and by then it had only the constant.

**Fix.** The span keeps its label, and the summary gets a flag for the current and one for the previous rules. A summary has no spare bit,
so the flags replace two bits of the time digest, which only recognizes copies. A trace in which every matching span counts has the fingerprint
that it has without the rule.

A marker inside the label was rejected. It shortens the hash, and equal labels would differ by whether their span may be ignored.

All nodes must change at once, so the behaviour is a field of the identity rules, `KeepsIgnoredLabels`. Once the format version is 5,
the metadata leader schedules a copy of rules that have `ignore`, like any other change of identity.

**Tests.** `TestIgnoredSpansThatCountDistinguishFlows`, `TestIgnoredSpanThatCountsHasItsOwnLabel`,
`TestIgnoredSpanKeepsItsLabelUnderEitherRules` and `TestIgnoredSpansKeepTheirLabelsFromABucketAfterTheUpgrade`.

**Cost.** In a cluster with an `ignore` rule, the affected flows get new fingerprints at one bucket boundary after the upgrade, and are listed as
new once. Other fingerprints stay. Summaries of ignored spans with varying names share fewer templates.
