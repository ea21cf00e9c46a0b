# Searches and reports missed what a shape omits

Found by independent tests of the read API and of the Jaeger routes.

- Filters and searches missed names and values of over 1 KiB (`filters_miss_long_names`).
- An `--ignore` rule removed a service from searches and dependencies (`ignore_rule_hides_dependency`).
- A Jaeger search missed tags on events, overridden resource tags, doubles, binary values and the record's own tags (`jaeger_search_misses_tags`).
  It also ignored `tag` and `traceID`.
- Name lists and dependencies lacked the lower levels of a large flow.

## Cause

Reads took the stored shape for the whole trace unless its node count said otherwise. A shape also cuts strings, drops ignored spans,
and has one value of each tag key for a span. Values were compared in Go's default formatting.

## Fix

One function, `omitsLabels`, says whether a shape may lack a label, and every such read then takes the labels from the representative.
A search keeps the flows that only an event, a resource or an ignored span can match as candidates. They have a limit of their own, so a
search that was answered before is not refused below 2 million of them. Doubles are compared as numbers.

Storing the ignored labels in the shape would not have helped the search: it selects by flow, and the records of one flow differ in
their ignored spans.

## Cost

A search for an identity tag reads the representatives of all flows of its service. With an `--ignore` rule for all services, a search
without an operation can read every representative of its range. Neither was measured.

## Tests

`TestSearchesFindWhatAShapeOmits` and `TestJaegerSearchFindsEveryTagThatATraceShows` failed without the fix.

## Rules for truncated services

A developer found by reading that `cardinality` suggested a rule for a service name that the shape had cut at 1 KiB, which could match no span.
It now suggests none, as for a cut span name (`TestTruncatedServiceGetsNoRule`). The cost is that the report lists no name templates of such a service.
