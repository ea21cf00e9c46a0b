# The agent's connections: a proxy's reload, the authority, certificates and an upgrade

Model testers and a model reviewer found these.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| After a load balancer's GOAWAY, the agent had no connection for up to 8 s, and an SDK dropped 5% of its spans. | Both slots were dialing the unreachable learned addresses, or pausing, with the long limits that apply while a connection exists. | The loss of the last connection ends those waits, and the slots begin with the kind of address that was working. That alone left 4 of 24 reconnections above 3 s, so one slot also keeps to the endpoints. An endpoint that has served requests is not backed off, however short its connection was. | `TestAgentReconnectsAtOnceWhenItsLoadBalancerEndsTheConnections` |
| A proxy that routes by name answered 404. With TLS, the authority lacked the port and an IPv6 address's brackets. | The authority was the resolved address, or the bare server name. | It is the endpoint's name with the port. | `TestAuthorityHasTheNameAndThePortOfTheEndpoint`, `TestTLSSessionSendsAValidAuthorityAndNoticesNewCredentials` |
| "Replace the authority" denied each connection once. | Credentials were read only at a dial, up to 12 minutes apart. | A probe compares the files with the connection's, at most once a minute. A shorter connection age would triple every fleet's handshakes. | `TestAgentUsesRenewedCredentialsWithinFourMinutes` |
| In an upgrade from format version 5, the first new node got up to 100% of the spans. | It listed only itself, and a learned node outranks an endpoint. | No node is listed until all can be. Meanwhile the agent ends its connections after the old nodes' 3 minutes. | `TestTopologyListsNoNodesWhileSomeSendNoReports` |

**Not changed.** RFC 9113 requires that a TLS server chooses `h2`, and the agent does not insist on it. A load balancer that ends TLS without ALPN works with released agents, and would stop
working. A failed probe now names the missing choice.

**Cost.** A connection reads its credential files about once in 2 minutes. During an upgrade from version 5, an agent has only the nodes in `--endpoint`, as it had before the upgrade.
