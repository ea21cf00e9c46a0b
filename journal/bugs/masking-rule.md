# The masker destroyed other values, and missed card numbers

Found by model testers on b00fde79, and by a verified benchmark that failed on a masked ID.

| Kind | Examples |
|---|---|
| Destroyed | The ID `5715278700727d8470…`, IDs that start with `cc`, `EUR89.82000000000001`, `27-03-2026 06-04-28`, and parts of grouped IBANs |
| Leaked | Groups with `/`, `,`, line breaks, invisible or escaped separators; digits of other scripts; a protobuf string before the tags `0`, `2`, `8`, `B` or `b`; octal escapes; ISO 8583's length prefix |
| Unstable | Masking a masked text could change it again, so an agent and a masking node gave another fingerprint than the agent alone. |

## Cause

The rule worked on bytes, with a list of byte sequences for each separator and escape. It allowed every length for every issuer and every grouping
for a whole sequence. Its exceptions to "a hexadecimal word is an ID" were never measured.

## Fix

- A text is decoded to one symbol for each character (`symbols.go`, `escape.go`), and the rule sees only symbols. Plain ASCII is its own decoding.
  An escape such as `%41` in `LIKE '%4111…'` is ambiguous, so such a text is read both ways.
- Each issuer has its lengths (`number.go`), and the groupings are a list (`groups.go`).
- The search repeats until it finds nothing. After eight passes it masks every digit, which keeps the time linear.
- The exceptions in `card_data.go` validate their other fields.

| Option | Result |
|---|---|
| Idempotence by treating `*` as an unknown digit | Rejected: `**4111111111111111**` would leak. |
| Read an ambiguous escape as an escape first | `\6205500000000000004` kept `620`, because its last 16 digits are valid too. The literal reading now comes first. |
| A two-digit length inside any hexadecimal word | By calculation about 1 in 10 million IDs. It now needs ISO 8583's next two fields. |
| A length, the number and `F`, for 15 and 19 digits | 2.7 and 1.9 in a billion IDs of that length. It now needs an American Express prefix. |
| A length in a run of 19 digits that starts with 1 | By calculation a tenth of the nanosecond times of some months. Such a run is spared. |
| Any escape lifts the rule on hexadecimal IDs | By calculation 5 in 100,000 IDs after `%22`. Only the number's own length does. |

Two choices go beyond the specification. A part of an IBAN with valid check digits is spared, because every grouped IBAN has groups of four. An
unknown protobuf group with a card number is omitted, because a shorter replacement would break the lengths inside it.

`cc4111111111111111` is no longer masked: it is a hexadecimal ID of 18 characters, and sparing no such ID would destroy 1 in 10 million.

## Regressions of the first version

An independent tester found three, which are fixed.

| Regression | Cause | Fix |
|---|---|---|
| Half of all SQL lists of 20 four-digit IDs lost digits, and so did the generator's. | Commas joined any four neighbours. | Groups with commas or line breaks are spared if the list goes on. The error rates had no such row. |
| `PO100044 4012…` leaked for 1 reference in 75. | Only the checksum identified an IBAN. | It needs its country's length and a regular grouping. |
| A number after `\\`, or after a digit and `\` or `%`, leaked. | The literal reading knew one backslash, and was off after a digit. | It is off only between two groups. |

A list of exactly four four-digit numbers, such as `5001,5002,5003,5004`, cannot be told from a card number with commas. About one in twenty is now masked, and none was before.

## Tests

`internal/otlp/mask`: `TestCardNumbersAreMaskedInEverySpellingAndContext`, `TestOtherNumbersAreKept`, `TestNumberAfterItsLengthOrAnEscapeIsMaskedWhateverFollows`,
`TestMaskingIsIdempotentAndFiltersChangeNoResult`, and the error rates of `error_rates_test.go`, whose results are in docs/personal-data.md.
