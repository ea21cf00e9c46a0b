# What the fixes after b00fde79 cost

b00fde79 and e281a692 ran alternately on a 32-vCPU AMD EPYC, four times each, with fresh seeds, TLS and verification. Four loads ran side by side, each with its three nodes on four cores,
a 5 s window and 20 s buckets, as in `experiments/replay/all_loads.sh`. No run had a violation. The figures are thousands of acknowledged spans per server CPU-second.

| Load | b00fde79 | e281a692 | Ratio of the medians |
|---|---|---|---|
| Agents, 512 spans a request, 600,000 spans/s | 415, 630, 575, 652 | 577, 616, 596, 627 | 1.01 |
| Gzip, 512 spans, 600,000 spans/s | 343, 469, 451, 517 | 432, 456, 449, 499 | 0.98 |
| Agents, 32 spans, 300,000 spans/s | 168, 274, 260, 288 | 256, 269, 285, 290 | 1.04 |
| `--profile target --flows 5000` with links, agents, 150,000 spans/s | 126, 193, 180, 221 | 187, 213, 194, 200 | 1.06 |
| `BenchmarkMaskRequest`, in ns a span | 426, 393, 417, 381 | 391, 388, 489, 399 | 0.97 |

Every ratio is inside the spread of the runs, so this shows no cost, and cannot exclude one of a few percent. The first run on the machine was the slowest in this and in an earlier benchmark,
which favours the new code. Without the first pair the ratios are 0.98, 0.97, 1.04 and 1.04. Peak RSS was equal within its spread.

The earlier benchmark, of c9575f28, had three pairs. In its last run of the new code the host withheld 758 CPU-seconds: one load timed out, and the others had a sixth to a half of their usual rate. Its other two runs were in the range above.

Each commit ran its own generator, and the new one makes no ID that an agent masks. These loads have no erasure, archive, keep rule, export or spool, whose costs are in the entries of [bugs/](bugs/README.md).
