# Profile-guided optimization

Go can inline and devirtualize from a CPU profile in `cmd/flowdedup/default.pgo`. I merged nine profiles from
`bench --cpu-profiles`, for uncompressed, gzip and JSON loads.

| Comparison | Without | With |
|---|---|---|
| `BenchmarkScan` on generated spans, both on one core at once, ns a span (an earlier profile) | 536, 469, 480 | 485, 441, 436 |
| `BenchmarkSteadyState`, likewise | 205, 193 | 193, 192 |
| Two clusters on the same five cores, 400,000 uncompressed spans/s, thousand spans per CPU-second | 422, 372, 350, 361 | 424, 375, 345, 369 |
| The same with 300,000 spans/s and gzip | 334, 297, 271, 284 | 327, 293, 276, 276 |
| Alternating on an idle machine, 700,000 spans/s with gzip | 307, 360, 443 | 389, 406, 442 |
| At the same time on that machine, 800,000 uncompressed spans/s | 421, 466, no result | no result, 544, 592 |

The last two rows suggest a gain, but both builds got faster from run to run as the host's steal time fell from hundreds
of CPU-seconds to none. Two runs had no violation but failed another check of the benchmark, whose message I did not keep.

The clusters that shared their cores differ by -3 to +2%. A profile is also a binary file that goes stale with the code,
and it makes the tests compile every package twice. It is not used.
