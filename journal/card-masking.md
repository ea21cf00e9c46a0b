# Masking card numbers

## Problem

The Collector configuration masked with six copies of a 400-character regular expression. It cost about 45 µs a span, took
23 s for six 2 MB prompts with a date in them, could not compute a checksum, and missed bytes values, links and duplicate keys.

## Choice

`otlp.TextReplacer` walks the wire format by the schema, so a new field of text is covered once the schema lists it, and
unknown fields are searched as bytes. It copies the request as it goes, from the first match on, and corrects length prefixes in the copy.
`mask.ReplaceCardNumbers` is the text rule, which a template encoder can call on constants and slots.

| Option | Result |
|---|---|
| Rebuild each message on the way up | Not built. It copies a value once for each enclosing message, which is about 190 times at the nesting limit. |
| Collect the edits, and apply them at the end | The first version. It took 200 bytes for each masked value: 570 MB for a 30 MiB request of numbers. |
| Search the raw request for digits, and parse only on a hit | Not built. Integers and doubles are not text, so the walk is needed anyway. |
| Any grouping for any part of a sequence | Rejected. A list of 100 small numbers has hundreds of parts with 13 to 19 digits, and a tenth pass the Luhn check. A whole sequence may have any grouping; a part needs groups of three or more. |
| Try `%224111…` both with and without its escape | The first version. With 22 in front, Visa's test number is a valid Mastercard number, so the escape was masked too. The reading with the escape now has precedence. |
| Check for a hexadecimal ID only around an ungrouped number | The first version. One of 200,000 random `traceparent` values lost digits: the span ID's last 11 and the flags `01`. |
| Take letters on one side for a word, unless they complete a span ID | The first version. It changed the generator's 18-digit IDs in six of eight verified runs. Every hexadecimal word is now an ID. |
| Require 14 characters of such a word | The second version. It masked the pod name `refund-317-677770-8673d170f3`, whose last group starts a shorter ID. |

The rule for groupings, escapes and exceptions was later [replaced](bugs/masking-rule.md).

## What cannot be decided

A number that touches only hexadecimal letters equals an ID and is kept. Encoded text, such as Base64 or UTF-16, is not searched.
