# A token's calls crashed the exit, repeated a rejected PIN, and ignored Ctrl-C

**Found by** an independent test of the clients with a mock token, by a model.

**A crash at the exit.** `balance` died of `SIGSEGV` in 21 of 50 runs with a module that uses OpenSSL. A command opens sessions at all validators but needs only some,
so a background signature ran while OpenSSL's exit handler freed its data. The [earlier fix](token-crashes-at-exit.md) covered only the destructors of finished calls.
The SDK now registers its own exit handler after the module's, which waits up to 2 s for running calls and refuses later ones. Registering it only when the key is opened fixed nothing: OpenSSL registers its own at the first signature, so the SDK registers again after that.
Waiting in the command line would not have protected Python or other programs.
`exit_handler_of_a_module_runs_after_its_last_call` tests that handler.

**A locked token.** A signer replaces a session that blocks for 10 s. With a login of 35 s, each replacement sent the same outdated PIN, and the third locked the token.
A login now holds the PIN's lock. The cost is that a login that never returns also blocks the later ones, until the process restarts.

**No timeout in Python.** `sign_transfers` called the token on the caller's thread, where no signal handler can run. It now uses the signer's thread and its timeout of 60 s.

The last two were checked only with that mock, because the token of `tools/check_signers.sh` cannot be made to block.
