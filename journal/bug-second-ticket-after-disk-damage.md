# A validator reveals a second ticket after it loses its replaced secrets

**Found** by the simulator during the mutation check, with seeds 5822 and 6095 and `--unlimited-disk-loss`. It is open.

**Cause,** by reading. After a change of its voting key, a validator's committed tickets derive from the file `ticket-secrets`. If that is
lost or damaged, it derives them from the new key, and so reveals another ticket for the same term. Peers that hold its commitment refuse
that one. The file was introduced so that a key rotation keeps the tickets. That fix stays, because without it two of seven validators led every term.

**State.** The checker's rule is unchanged, so a campaign stops at such a seed. The mutation check continues after it, and does not count it as a detection.
A fix must keep a validator without those secrets from revealing tickets of the committed periods.

**Tests.** The expected failure `damaged_disk_after_a_key_change_causes_no_second_ticket`.
