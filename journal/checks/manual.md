# The manual, as a newcomer

A model that had read only the README and the tutorial followed the tutorial on `a8166ca7`, with the JavaScript SDK on Node.js 20.
It then ran the guides' other commands. The machine was busy, and all servers had other ports than the defaults, so the default ports were not exercised.

## The tutorial

Every step worked: a flow, the new failing flow, a dropped trace by ID, a pin, the masked card number, a keep rule and a search.

| Confusion | Change |
|---|---|
| The page said that a search misses order 240. In this run, 240 was the representative and was found. | It no longer names an order, and says what to do if the chosen ID is the stored one. |
| `changes` prints seven sections, and the page showed a table without its heading. Nothing said where the argument of `diff` comes from. | The heading is shown, and `EXAMPLE` is called a fingerprint. |
| "Representative" and "fingerprint" were used without an explanation. | Both are introduced at the first output. |
| An agent that starts with the cluster logs `cannot connect to a node`. | Wait for `Ready`. |
| It was not said where to run `npm install`. | In an empty directory |
| The last line of `trace` had changed. | Updated |

## Commands of the guides

| Pages | Run |
|---|---|
| exploring, api, cli, keeping, traffic, filters, personal-data, service-limits, link-groups, assembly | All commands, against `up --demo` or generated links. `cardinality` on Elastic's capture gives the page's 221 flows and its table. |
| new-flows | The five traces of the example get the five listed verdicts. |
| running, cluster, security, agent | Four `serve` processes with credentials: `init`, drain, undrain, remove, a killed node, `restore`, and an agent with `spool list` and `spool drop` |
| archive, export, ingest | Five nodes with a `file://` archive and an export to a second cluster; `dump`, `send`, `trace --time` on a stored trace |
| load-testing | `gen --verify` as printed, and at lower rates two shards with `--merge`, `bench` with `--binary` and with `--pid`, `bench/failover`, `bench/reads` and `timing.js` |
| testing | One simulation seed, `TestRandomFaults` with two faults |
| production, configuration | `serve` parses both files, and prints the shown error |
| operations, traffic | `promtool check config` accepts both scrape configurations |

Tests run the blocks of the runbook and of the rotations, which are unchanged.
Not run: `useradd`, `systemctl`, `docker`, `kubectl`, `helm install`, an S3 archive, `bench` at its full size or with `--reference`, and the whole test suites.

One command disagreed with a page: `gen` ignores `FLOWDEDUP_API`, and without `--api` calls port 4380. It now reads the variable.

## Commit `fd4f5e2d`, which shortened eleven guides

| Page | Finding |
|---|---|
| cluster | "Later changes of settings are kept" after the loss of all metadata replicas was false. `RestoreLaterSettings` restores limits, flow identity, drains and service limits, but no erasure, masking or keep rule after the newest copy. This was read in the code, not run. |
| cluster | Restarted replicas do not wait if a majority has kept running. Another incarnation stops only a node that starts or has lost its lease. Flapping counts only if no other node flaps. Lost: `declare-lost` needs every survivor, and a drain survives restarts. |
| ingest | Empty parent and link IDs are valid, and a bad JSON value can reject all spans of a resource or scope. |
| exploring | `new` excludes subsets. Lost: *unjudged*, *excess*, the marks of `late`, and the 24 hours of Grafana's name lists. |
| api | Lost: the default window of an ID, ambiguous prefixes, the 503 of an oversized read, and what a 409 of `declare-lost` means. |
| export | Lost: a node without the endpoint exports nothing from its shards. |
| overload, service-limits | Lost: the limit of 1,024 periods, torn traces that are complete flows, the four cores that count, no credit for idle time, and what `SPANS REFUSED` covers. |
| load-testing, replication, new-flows, web-page, cli | Nothing false |

## Size

`wc -w` of docs/ without benchmarks.md and scale.md fell from 52,926 to about 44,800. About 4,200 of those words were on the format pages: tables of peer methods whose
CBOR messages are Go types, and mechanisms that the code's comments describe. The simulation's checks moved to its package comment.
The figures of the remaining text were compared with the constants of their packages, and the metric names with a running node. Measured sizes and times were not measured again.
