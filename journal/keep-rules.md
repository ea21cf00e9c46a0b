# Pins and keep rules

**Problem.** A repeat could be read for five minutes, but not kept. Keeping must be exact through faults, must not touch the records of flows, and ten
rules may cost 5% of the main job: under 100 ns a span, where one walk over a span's fields costs about that much.

## Where a kept trace lives

| Option | Consequence | Result |
|---|---|---|
| A table of its own | A second link traversal, index, export and expiry | Not built |
| A synthetic fingerprint in the flows' bucket | Every read of a bucket must skip it, and one that forgets gives a wrong answer | Not built |
| The bucket's start plus 1 ms in the key | Reads of a bucket miss it, range deletions cover it, and the budget of linked traces is separate | Chosen |

## The limit

Dividing 100 traces a second among 16 shards would drop matches of a rule that is within its limit. One shard for each rule would store a trace
of two rules twice. So all matches that opened in one second go to one shard. It applies each report once, and the count, the decision and the task are one
command. A report has only the first matches up to the limit, and the number of the rest.

The first version paused the rules when any node's store was 70% full. One full disk would then have dropped matches, so it takes a majority of a shard.

## When a rule starts

No node confirms a rule. The rules are part of an epoch's rules version, so the index of a node that learned too late is derived again from its log. The version
is a sum over all starts and ends so far, because a holder is asked only about the last epoch of a range. The price is a new dictionary at each change.

## Evaluation

A filter has no negation above its comparisons. So setting all unknown comparisons to true gives the rules that a resource or a template can still match,
and most spans need one AND of two masks.

1. The first design walked to the variable fields of the span. A frame's span would have had to be rebuilt for that, so it was replaced before it was measured.
2. The second reads the digits and slots directly. Templates with equal results share one, which stays in the cache.
3. One byte of the packed digits excludes a rule that requires another ID. The machine was too noisy to show what this gains alone.

The rules are in `experiments/keep/rules.txt`. Two of them read a variable value of every span. Each pair of runs was simultaneous, on four cores of a
**busy machine**, and verified:

```sh
bench --window 3s --bucket 20s --lookback 5s --no-align --hosts 100 --flows 1000 --encoder collector --rate 250000 --agents --keep FILTER ...
```

| Server CPU in ns a span | Input | No rules | Ten rules | Increase |
|---|---|---|---|---|
| Constants changed so that nothing matches | Agents | 1,884; 1,867 | 1,923; 1,882 | 2.1%; 0.8% |
| | OTLP with zstd | 2,284 | 2,320 | 1.6% |
| As listed, with their matches stored | Agents | 1,771; 1,638; 2,059; 2,062 | 1,886; 1,780; 2,338; 2,217 | **6.5%; 8.7%; 13.6%; 7.5%** |
| | OTLP with zstd | 2,328; 2,582 | 2,508; 2,756 | **7.7%; 6.7%** |

The last two runs with agents were profiled, the first of them only with rules. A run beside that one, in which fewer rules matched, cost 11.6% more than none.
In the profiles, evaluation takes 1 to 2%. The rest is 0.03 to 0.06 cores for fetching and committing the kept traces, which the limits bound whatever the
span rate. So the target should hold from about a million spans a second on. That is not measured.

## Faults

Three nodes took 100,000 spans a second for a minute, with links and late spans, while two were killed and one was paused in turn. `gen --verify --keep-rules`
checked 160,026 kept traces and found no violation. With `{}` and no practical limit, the same load kept all 298,562 traces, and its last representative was stored 3.5 s after its bucket closed.
The simulation's verifier caught a lost rule bit and a wrongly truncated group within ten seeds each.

A pin takes 0.5 to 2.3 s, also for 300,000 spans with 50,000 late ones. Most of that is the wait for the spans that were acknowledged before it.
Listing 100 kept traces takes 11 ms, and 10,000 take 0.2 s.
