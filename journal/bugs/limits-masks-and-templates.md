# Five bugs in the fixes of service limits, card masking and templates

**Found by** an independent test of those fixes. Each test below failed without its fix.

## A small service's growth exempted a flood

In `small_service_growth_hides_flood`, a service with under 1% of a new cluster's bytes tripled, and was refused while a flood of
large spans had no limit. This was a regression of [the exception for steady services](steady-service-limited.md), which applied
whenever the others had doubled. Their growth must now also be a tenth of the total, and the service alone must fit in the logs.

Cost: a steady service with large spans is limited in a cluster's first hour if a growth of under a tenth fills the logs.
Test: `TestGrowthOfAnotherServiceDoesNotExemptAFloodInANewCluster`.

## A new fixed limit rejected batches below its rate

In `new_fixed_limit_rejects_compliant_batches`, a service at 85% of its limit lost about 100 spans. A backlog was bounded by the spans
left unused since the limit was set, but the first batches have older spans. That bound is now at least 8 s of the rate. In a limit's
first 2 s, the offered rate alone starts no rejection, because it can be that of an earlier batch.

Cost: a flood is rejected up to 2 s later under a new limit, or once it is 8 s ahead if its spans are delayed.
Test: `TestNewFixedLimitAcceptsTheBatchesOfAServiceBelowIt`.

## A limited service's marks ended during its own Collector's backoff

In `own_queue_backoff_outlasts_marks`, a torn trace was announced between two retries. [The backoff](blocked-queue-backoff.md) was added
only for a queue with other services. It is now added for every blocked queue. The gaps that entry lists as open apply here too.

Cost: the marks of any limited service whose client retries end 45 s later. Before format version 5, they apply to every record.
Test: `TestMarksOfALimitedServiceLastForTheBackoffOfItsOwnQueue`.

## The agent kept card numbers in other groupings

In `agent_keeps_other_card_groupings`, groups of 6-13, 4-4-5 and 8-8 digits were stored, because the pattern did not list them. It now
has those, 4-5-6 and 4-7-4. A match could also start at preceding groups of 4 and end inside the card number, so it now covers the whole run.
Arbitrary groupings were not added, because they would match UUIDs and dates.

Cost: a range such as `40000000-49999999` is masked, and so is a number of up to 7 digits directly after a card number in groups of 4.
Test: `TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse`.

## Templates missed a number inside a word

In `cardinality_misses_ids_in_words`, 300 names such as `run Merchant10007919Payout` had no template. This was a regression of the fix
for versioned method names: one name does not show whether such a word is fixed, like `ParseISO8583Message`. A word with a number of three
digits or more now counts if the template has ten names for each that remains without digits. Its rule still keeps `CapturePaymentV2`.

Cost: the analysis tracks three candidates for each template instead of two, so it takes more time and samples a bucket sooner.
Test: `TestNumberInsideAWordIsAnIdentifierIfItVaries`.

An independent attempt to break these fixes found that a run of groups of 4 took the start of a second card number, and left its end
(`adjacent_card_partly_unmasked`). The run now takes groups of any length, so it also masks other numbers that directly follow a card number.
`TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse` has that case.
