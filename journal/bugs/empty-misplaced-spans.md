# An empty array at a wrong level got a warning

A tester of the [warning for misplaced spans](misplaced-spans.md) found it: a request with a stray `"spans": []` was saved in full, but
its `partial_success` said that spans were not saved.

- Cause: both warnings for ignored JSON keys looked only at the first byte of the value.
- Fix: an empty array, object or string under a misplaced key counts like `null`.
- Test: `TestEmptyValueAtAWrongLevelGetsNoWarning`.
- Cost: a copy of each ignored key.
