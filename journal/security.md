# Credentials and TLS

## Writing peer frames over TLS

The transport writes a frame as `net.Buffers`: one `writev` on a socket. On a `tls.Conn` the same call makes one record
per part and one system call per record.

CPU microseconds per message, both ends, over loopback. `BenchmarkPeerWrite` with `-cpu 2`, user plus system time of the
process divided by the message count (100,000 or 500), so start-up is included. Three alternating runs on a machine with
a load of about 50 on 32 cores; only the ratios mean anything.

| Writer | 2 x 50 B | 1,000 x 200 B | 5 x 200 kB |
|---|---|---|---|
| `net.Buffers.WriteTo` | 28, 19, 15 | 8,802, 6,680, 6,800 | 1,822, 2,046, 2,020 |
| Small parts copied into full records | 15, 11, 7 | 498, 470, 470 | 1,948, 2,002, 1,962 |
| Also 256 KiB of records per system call | 13, 12, 8 | 394, 454, 456 | 1,728, 1,660, 1,706 |
| Also 64 KiB per system call (chosen) | 9, 11, 8 | 338, 394, 388 | 1,590, 1,472, 1,508 |

Full records gain 14x for many small parts. Batching gains a further 20% on large messages, despite its copy. I guessed
that the larger batch would win; it lost, perhaps to cache misses. A `bufio.Writer` per connection was not tried: a node
has hundreds of mostly idle connections, so the buffers come from the pool for one write. Reads are not batched, since
that needs a buffer while the connection waits. That was not measured either.

Whole nodes: three on one overloaded machine, `gen --verify --rate 200000 --flows 500 --duration 12s`, alternating. Server
CPU-seconds, including the verifier's reads: plaintext 15.4, 12.7, 13.3; TLS 14.4, 15.7, 15.7. That suggests about 1 µs per
span of 360 bytes, but the ranges overlap.

## Identity of nodes

| Option | Result |
|---|---|
| A certificate per node, verified by host name | Every new node needs the authority's key, and a StatefulSet cannot mount one Secret per pod. It protects nothing, since any member can change the metadata. |
| Any certificate of the authority | A client certificate would be a peer. |
| One DNS name, `flowdedup-peer`, checked in both directions (chosen) | Standard verification, and other authorities can issue it. Revoking a node means replacing the authority. |

## Rights

Rights in the certificate's subject would need revocation lists. One file that maps token hashes and common names to
rights revokes both kinds by deleting an entry, and is consulted on each request, so it covers the long-lived gRPC
connections. `metrics` is separate from `read`, because otherwise Prometheus could read every trace.

The web page uses Basic authentication with the token as the password. A token in `sessionStorage` would not cover plain
links to the API, and a cookie would need a login route. The cross-origin check on changes covers the ambient credential.

## Reloading

The directory is read every 2 s. SIGHUP does not arrive when Kubernetes updates a Secret, and inotify needs special cases
for its symbolic links. A node verifies its own certificate against its own authorities before it accepts a set, which
rejects half-copied files and a rotation in the wrong order.

The authority was replaced under `gen --verify` at 30,000 spans/s. Three runs had no violation, with 0, 1 and 1,755 refused
requests. The last of these had a stall of 8 s whose cause was not found; the machine was overloaded. During a fourth run
the nodes and unrelated processes stalled for up to 8 minutes, and the verifier reported one violation of P2, the deadline.

## Stopping a pod

A `node drain` in the pre-stop hook was rejected: it needs three other nodes, persists after the restart, and would move
every replica twice in a rolling upgrade. SIGTERM already hands over the work.
