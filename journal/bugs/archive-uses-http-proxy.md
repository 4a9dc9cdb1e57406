# `HTTP_PROXY` received a loopback archive's payments

- **Found by** an independent code review, by a model.
- **Symptom.** With `HTTP_PROXY` set, the objects for an `http` endpoint went to the proxy in cleartext.
- **Cause.** The S3 library leaves the proxies of the environment enabled.
- **Fix.** For `http`, an explicit proxy that excludes all loopback hosts disables them.
- **Tests.** `loopback_archive_ignores_the_proxies_of_the_environment`.
