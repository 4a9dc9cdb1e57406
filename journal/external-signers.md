# Keys outside plain files

| Decision | Alternatives | Reason |
|---|---|---|
| A blocking `Signer` on its own threads | An asynchronous trait | PKCS#11 and Python callables block, and `sign_transfers` stays synchronous. |
| Verify every signature | Trust the signer | A wrong key or ML-DSA mode would otherwise appear as a refusal by the validators, which forbids a new batch ID. |
| PKCS#11 in the SDK | In the program only | The same code then serves the program, Rust and Python. |
| Encrypted PKCS#8 (`pkcs8`) | `age` | OpenSSL reads it. `age` 0.13 documents itself as for testing only. The cost is AES-CBC without authentication, and scrypt within the 32 MiB that OpenSSL permits. |
| Kryoptic as the test token | SoftHSM 2.6.1 and openCryptoki 3.8 of Debian 12 | Those releases predate ML-DSA. |

A durable outbox retries every second, so logging in again with a changed PIN would lock a token within seconds. The signer
forgets a PIN that was rejected.

A module shares the libraries of its process. Kryoptic, built for OpenSSL 3.6, failed to load into a Python that had loaded the
system's OpenSSL 3.0.
