# With `--timeout-s`, a single payment cannot accept a lost archive

**Finder.** An independent test of timeouts and lost archives, by a model.

**Symptom.** With 5, 8, 20 and 60 s, every repetition exits with 4 and names no cause, although nothing was sent. Without the option, the payment settled after 51 s.
With pruned history and one paused validator, `--timeout-s 3 --accept-pruned-history` also exited with 4 twice, where release 0.5.0 paid after 5.1 s.
Without the acceptance, exit code 4 then replaces the error that names the gap's height.

**Cause.** The outbox skips lost blocks only after whole read timeouts, and saves no progress before. The option sets the read timeout to N, and the [command's deadline](commands-outlast-their-timeout.md) to N + 2 s.

**Status.** Open; no fix was attempted, and it has no test. Omit `--timeout-s` for that payment.
