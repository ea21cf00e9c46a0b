# The gRPC receiver sends no PING and no GOAWAY to a healthy client

## Problem
Two mechanisms of the receiver made healthy clients lose spans that a Collector would have received.

| Mechanism | Purpose | Loss |
|---|---|---|
| A request waited for a PING round trip after 10 idle seconds | [No late copy of an abandoned request](abandoned-requests.md) | A serverless client that is frozen right after sending never answers. The request was discarded. |
| A GOAWAY after about 3 minutes, or 5 idle minutes | Clients spread to new nodes | It fails large concurrent exports of the Python SDK, which then closes its channel under the other threads. The JavaScript exporter had been exempted by its user agent for a similar reason. |

Every denied request also caused a GOAWAY, so 100 denied requests opened 100 connections.

## Options
| Option | Result |
|---|---|
| Exempt the Python exporter too | A list of user agents is never complete, and a proxy hides them. Not built. |
| Send the GOAWAY only on an idle connection | The server cannot see a request that the client has begun. Not built. |
| Save a request when its PING times out | That is also what an abandoned request looks like, so the PING would decide nothing. Not built. |
| Delete both | Chosen |

With Python SDK 1.40.0, grpcio 1.80.0, six threads and `--max-connection-age 200ms`, one run each:

| | Traces decided | Frozen client |
|---|---|---|
| 43a59d3 | 663 of 665, when the client stopped at its first error | Discarded |
| Now | 14,646 of 14,646 | Stored |

## Cost
- A direct gRPC client stays with its node. After a rolling restart, the last node has none of them until others reconnect.
  Agents choose their nodes themselves. HTTP keeps `--max-connection-age`, because `Connection: close` has no race.
- A gRPC request that TCP delivers before its cancellation is saved, and can count as late. The contract permits that, and the
  agent's requests have a deadline in cluster time. The earlier measurement had 118,097 late spans instead of 16,867 behind a TCP proxy.

A denial ends only a TLS connection that is over 30 s old, because a renewed certificate needs a handshake. 100 denied requests in 100 s
now open 1 connection, or 4 with TLS. Requiring that the client has presented a certificate was wrong: a Go client withholds one
whose authority the server does not list yet.
