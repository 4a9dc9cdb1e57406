# A command that signed with a token could crash as it exited

**Found by** CI, as an intermittent failure of `tools/check_signers.sh`.

**Symptom.** `participant rotate-key` with a PKCS#11 key ended with `SIGSEGV` in `libcrypto` instead of an exit code.
On a busy machine, 8 of 60 runs of the token's test failed.

**Cause.** Signatures ran on a thread of Tokio's blocking pool, where the module's OpenSSL registered a thread-local destructor.
The program does not wait for that pool, so the destructor ran at the same time as OpenSSL's exit handler. The Python SDK ends its pool in the same way.

**Fix.** `Pkcs11Signer` signs on a thread that it joins before it returns. None of 120 runs failed.

**Rejected.** Waiting for the pool: a pending name lookup would delay the exit, and it would not protect programs that use the SDK.

**Cost.** One thread is created per signature.

**Tests.** `signs_with_participant_authority_and_administration_keys_in_a_token`, repeated as above, and
`temporary_thread_runs_its_destructors_before_the_result_is_returned`.
