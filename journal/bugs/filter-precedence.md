# `a || b && c` selected other traces than in Tempo

Found by a model tester before b00fde79, and only documented then. The same filter could search, keep or erase other traces than its author had seen in Tempo.

**Cause.** Tempo's grammar (`pkg/traceql/expr.y`) gives `&&` and `||` one precedence, from left to right. The parser gave `&&` the higher one.

**Fix.** The two differ only if `&&` follows `||` inside the same parentheses, and a new filter of that form is refused. Adopting Tempo's meaning would have
changed existing queries silently. Stored keep rules and erasures go through `ParseStored` and `ParseConcealed`, and keep their meaning.

**Tests.** `TestErrorNamesConstruct`, `TestStoredFilterKeepsItsPrecedence`.
