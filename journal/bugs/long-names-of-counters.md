# Long names took the traffic counters to five times their limit

A counter is admitted before its names are read, and counted 120 bytes until then. So one report could fill the table, and the names then added up to 520 bytes each.
`TestLongNamesStayWithinTheSizeLimit` measured 4.2 MB at a limit of 1 MiB.

An unnamed counter now reserves 48 bytes for its names. Longer ones must fit when they arrive, or else become `__overflow__` and then `(other services)`. That counter is
detached, so its ID gets its own name once there is room. Idle counters of `(other services)` expire, except one for each series.

Reserving the longest names was rejected: the first report of a new cluster would overflow at a quarter of the capacity.
