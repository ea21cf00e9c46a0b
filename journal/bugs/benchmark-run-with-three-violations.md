# A benchmark without faults had three violations, one of them of P1

The [run](../earlier-benchmarks.md#a-run-with-violations) of `0fed834` lost its seed and its messages. The suspected cause was an ID that the agent [masked](masking-rule.md).

**The mechanism is confirmed.** A capture with the ID `5715278700727d8470207148727579` went through an agent of b00fde79, with the strict verifier. That gave exactly three kinds of violation:
P4 for the changed span, P2 because its flow then has no valid record, and P1 ("the records count 266 traces, but 300 were saved") because an invalid record's count is left out.
One changed representative in the final read thus gives one of each. The same capture through the current agent gave none. That this happened in the lost run stays an inference.

**The load was repeated** after the fixes of the masker and the verifier: 21 runs, seven at a time on 32 cores with their data on tmpfs, had no violation.

```sh
bench --agents --rate 300000 --flows 20000 --window 5s --bucket 20s --lookback 4s --warmup 30s --duration 40s --max-p99 10s --seed SEED
```

Seeds: 496284664853, 657377115644, 243467301936, 242464163824, 1047009961600, 126442724420, 453264743801, 743762351153, 867024404066, 515734841837, 1054157640083,
200114114936, 935120181586, 119230850641, 135287647127, 324118183846, 649181609039, 894225752469, 649395487580, 219508708220, 443740209760.

At the estimated rate of one run in a hundred, 21 clean runs alone would prove little.
