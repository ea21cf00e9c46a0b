# The agent and two clients lost or damaged spans

Found by independent tests of the connectors, with the scripts named below. The last bug was found by reading the manual.

## A refused credential emptied the agent's queue

`agent_discards_queue_on_credential_error`, `agent_rotation_drops_spans` and `wrong_clock_makes_agent_drop` lost up to all queued
requests. The Collector does not retry UNAUTHENTICATED, and an open connection keeps its old certificate.

The OTLP ports now answer with UNAVAILABLE or 503 and end the connection. The outcomes stay `unauthenticated` and `forbidden`, so such
a client cannot get records marked. The Collector never reloads `ca_file`, so the runbook now restarts the agents.
`agent_rotation_drops_spans` passes with that restart; without it, it loses nothing but delivers late.
Cost: an exporter with a wrong credential retries, with a handshake each time.
Tests: `TestCollectorAgentKeepsItsQueueWhileItsCredentialIsUnknown`, `TestAuthorizationOverTLS`, `TestDenialAsksTheClientToReconnect`.

## A silent node stalled every agent

In `agent_stalls_on_silent_node`, round robin kept sending to a paused node, and each request waited 30 s. The agent now has gRPC
keepalive. It can still stall for 13 s, because gRPC's shortest interval is 10 s.
Test: `TestCollectorAgentLeavesASilentNodeBeforeItsRequestTimesOut`.

## A limited service blocked its host

In `agent_limited_service_blocks_host`, ten retried requests occupied all consumers of the queue. Batching was considered and not built:
ten batches with only the limited service block it in the same way, and one malformed request would cost a whole batch.
The agent now sends `flowdedup-on-limit: reject`, and gets `partial_success` for such a request.
Cost: spans above a limit are dropped instead of delayed. Test: `TestLimitedServiceDoesNotBlockTheCollectorAgent`.

## The agent acknowledged a request that its queue could not read

In `agent_drops_deeply_nested_request`, one value of 40 nested maps in OTLP/JSON cost all 20 traces of its request. The Collector's
protobuf decoder has a depth limit, and its JSON decoder has none. HTTP requests now pass through the agent's own gRPC port, so the client
gets an error. Cost: one more encoding and decoding for HTTP. Test: `TestCollectorAgentAcknowledgesOnlyNestingThatItDelivers`.

## The card pattern missed numbers and masked fractions

`agent_card_mask_misses` and `agent_masks_fractions` have one cause: `\b` does not match between a letter and a digit, but does after a
decimal point. RE2 has no lookaround, and the redaction processor replaces a whole match. So the pattern now captures its context,
and the transform processor restores that in strings. Allowing any letter as context would damage hexadecimal IDs.
Cost: a string is scanned up to three times, and a card number that looks like a fraction, as in `7.4111111111111111`, is kept.
Test: `TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse`.

## `send` ignored warnings

In `send_hides_unsaved_content`, it kept the message of `partial_success` only with a count above zero. It now prints any message and
fails. Test: `TestSendFailsIfContentIsNotSaved`.

## `send` could not read a rotated file after its compression

In `send_rejects_compressed_rotated_file`, leading NUL bytes were skipped only before decompression, and not before an array or if there
were fewer than four. Now they are. Test: `TestNULBytesBeforeJSONAreSkippedInsideCompression`.

## A GOAWAY made the JavaScript exporter drop batches

In `js_reconnect_drops_batch`, 8 of 1,053 concurrent exports failed. A GOAWAY fails calls that have not reached the wire, and grpc-js
repeats only those of up to 1 MiB. The server cannot see such calls, so no moment is safe. Connections of grpc-js now have no maximum age.
Cost: they are not rebalanced. Test: `TestConnectionOfGRPCJSDoesNotExpire`.

## Client certificates expired unnoticed

"Renew certificates" did not say to distribute the clients' files, and the alert covered only the node's certificate. The runbook now
does, and a gauge with an alert gives the earliest expiry that each client still uses.
Tests: `TestClientExpiryIsThatOfTheOldestCertificateInUse`, `TestAlertRules`.
