# Several connections behind a proxy with few streams

**Problem.** A submission holds its HTTP/2 stream until finality. nginx permits 128 streams per connection, and the HTTP library queues the rest.
With 1,000 concurrent transfers, the median took 2.35 s instead of 0.81 s.

| Option | Result |
|---|---|
| At most 100 requests on every connection | A busy client would take many of a validator's 1,024 connections, without any proxy. |
| Recognize the proxy by its `Server` header | HAProxy adds none, and the header does not state the limit. |
| Replace the pooling client by the library's single connections, which expose the limit | It would mean rewriting reconnection and the classification of unsent requests. |
| Read the limit from the server's first frame | Chosen. |

A lane uses its first connection that has a free stream, so the others become idle and close after a burst. Each one needs its own proof of address.

**Limits.** Requests that start before the first frame arrives all queue on the first connection. A later change of the setting is ignored.

**Test.** `opens_further_connections_only_for_a_low_limit_of_streams`.
