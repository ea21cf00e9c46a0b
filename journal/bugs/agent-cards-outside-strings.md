# The agent kept card numbers in keys, arrays and escaped text

A tester found it (`agent_keeps_cards_outside_strings`).

- Cause: no statement covered keys, arrays got one pass, and escapes such as `\x1c` and `\f` looked like part of a hexadecimal ID.
  A UUID whose last four groups are decimal was masked as well.
- Fix: a statement for keys, a second pass, the escapes in the pattern, and no group of 12 digits.
- Tests: `TestCollectorAgentMasksCardNumbersInKeysAndArrays`, `TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse`.
- Cost: more passes, not measured. Of keys that become equal, one remains.
- The redaction processor has no text for an array or map with a NaN or an infinity. Such attributes are now flattened if they have a card number.
  Test: `TestCollectorAgentRewritesOnlyCollectionsThatItCannotQueueOrMask`. Cost: the other arrays and maps of that span are flattened too.
- Open: the redaction processor sees bytes as base64. The script shows it.

## A preceding number hid the end of a card number

The same tester saw `45000000 41111111 11111111` keep its last 8 digits.

- Cause: the first two groups matched as 8-8, and matches cannot overlap. 4-6-4 and 4-7-4 could take a card number's first group in the same way.
- Fix: those groupings include the further groups that could continue a card number.
- Test: two cases of `TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse`, which failed without the fix.
- Cost: such groups are also masked if they are other numbers.
