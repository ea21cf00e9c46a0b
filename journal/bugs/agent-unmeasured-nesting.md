# The agent discarded nesting that no processor sees, and overwrote attributes

**Found by** a review of the [removal of the loopback port](agent-loopback-port.md). Each lead was tried on the real Collector.

## Nesting in a link or under a duplicate key

**How it showed.** The agent acknowledged 40 requests with deep nesting. It delivered 28 if that was in a link, and 25 if it was under a duplicate key.

**Cause.** Processors cannot read a link's attributes, and their JSON of a map has only the last value of a key. The queue discards what it cannot decode.

**Failed attempt.** e2a62ff passed each request through an abstract socket, which decoded it before the client got its answer. That stopped the loss.
But the agent then refused requests for a second after every start, needed Linux, and took 10% more CPU time. Three scripts of earlier bugs failed on that
refusal, and the commit had made tests wait or retry for it. The socket and those changes of the tests were undone.

**Open.** `agent_discards_deep_link_attribute` is expected to fail.

## Overwritten attributes

**How it showed.** Beside an attribute of over 30 levels, `a.b` got the value of the key `b` in the map `a`.

**Cause.** `flatten` selected the scalars to restore, and gives both of those one key.

**Fix.** The dots of the keys are escaped first. A case of `TestCollectorAgentRewritesOnlyCollectionsThatItCannotQueueOrMask` failed without that.

**Open.** Attributes with a NaN are really flattened, so equal keys still lose a value (`agent_flattening_overwrites_attribute`). The argument
`resolveConflicts` renames array elements, and overwrites such a key too. A card number under a duplicate key is not masked, because the redaction
processor reads the same JSON (`agent_keeps_cards_outside_strings`). Only lambda expressions could visit each value, and they are an alpha feature.

## Slow processing

An OTLP/HTTP client does get its answer, because the OTLP receiver has no `write_timeout` by default.
`TestCollectorAgentAnswersAnHTTPRequestAfterSlowProcessing` checks that again.

**Cost.** Two more statements for a span with over 30 levels of nesting.
