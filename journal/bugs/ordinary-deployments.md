# Five faults in ordinary deployments

| Symptom | Fix | Rejected option |
|---|---|---|
| A client that closed its sending side after a request, as `nc -N` does, got no response. | The end of the input is reported 2 s late while an HTTP/1.1 request is in progress. | hyper's `half_close` was tried first. The server then missed departed clients, whose long polls kept their share: a test of that took over 60 s. |
| After a rotation of its token or CA, a running client failed until its restart. | A request reads those files again if the last read is a second old. New CA certificates replace the connections. | Reloading only after a 401 would fail one request, and would never remove a CA. |
| With two of four listed validators stopped behind HAProxy, reads failed. They worked behind nginx, which answers 502. | HAProxy's default 503 page also means a stopped validator. | Counting every 503 is unsafe. nginx uses it for rate limits, and two honest validators counted as stopped would let two liars confirm a read. |
| A validator served the default certificate of `openssl req -x509`, which has `CA:TRUE`. Every SDK refused it. | The validator refuses it, and names the option to add. | Accepting it in the SDK needs our own certificate verifier, and would not help released clients. |
| Without free inodes, a validator was ready, and then exited. | Readiness reports `low_disk_space`, and batches are refused, below 1,024 free inodes or an eighth of a small file system's. | |

**Limits.** A half-closed client loses a response that takes more than 2 s. Behind HAProxy with a custom error page, a stopped validator counts as unreachable.
A validator whose last inodes another program takes still exits with code 73.
