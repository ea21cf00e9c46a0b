# `changes` missed a deploy with 3% slow requests

Its alert fired, but two minutes of it are 0.3% of the default range, which has up to 20. No percentile up to the 99th moves, and the confidence interval
of a higher one needs 11,000 traces in the baseline.

The number of slow traces is certain much sooner than a percentile. So the p99 and the p99.9 also count as risen if the share of the traces near or above them
passes the test for surges: in the range, or in the newest bucket against all earlier ones. The first trial lacked the latter, and missed the deploy because its
baseline had only 72 s. A rise at any percentile now takes precedence over a fall at a lower one, which a noisy baseline produces. The list is ordered
by added time, because by traces a busy flow with a slight shift came first.

Test: `TestRecentSlowTracesAreFoundInALongRange`.
