# A copy with an unqualified header was paid

**Found.** An independent test of payment files, by a model. Its `AppHdr` had no namespace.

**Cause.** The header matched by its local name, but its children did not.

**Fix.** The children match by local name too, and an unknown one refuses the message.

**Tests.** `application_header_is_checked_in_any_namespace`.
