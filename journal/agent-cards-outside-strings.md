# The agent kept card numbers in keys, arrays and escaped text

A tester found it (`agent_keeps_cards_outside_strings`).

- Cause: no statement covered keys, arrays got one pass, and escapes such as `\x1c` and `\f` looked like part of a hexadecimal ID.
  A UUID whose last four groups are decimal was masked as well.
- Fix: a statement for keys, a second pass, the escapes in the pattern, and no group of 12 digits.
- Tests: `TestCollectorAgentMasksCardNumbersInKeysAndArrays`, `TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse`.
- Cost: more passes, not measured. Of keys that become equal, one remains.
- Open, not attempted: the redaction processor sees bytes as base64, and has no text for a collection with a NaN. The script shows both.
