# JSON spans at a wrong level got a plain success

A tester found it (`misplaced_spans_get_plain_success`): five layouts got `200 {}`, and nothing was saved.

- Cause: an unknown key caused a warning only directly in a container without children, and only for an array or object.
- Fix: `spans`, `scopeSpans`, `resourceSpans` and `spanId` cause a `partial_success` in any container, resource or scope that lacks them.
- Test: `TestSpansAtAWrongLevelGetAWarning`.
- Cost: one comparison for each unknown key.

The fix caused a [false warning](empty-misplaced-spans.md).
