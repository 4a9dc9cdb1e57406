# A restore deleted an archive inside the data directory

**Found by** an independent test of the operating procedures, by a model.

**Symptom.** With `location = "data/archive"`, the only place that the systemd unit permits, the restore procedure deleted the only copy of pruned transfers.

**Cause.** Only `key_directory` had to be outside `data_directory`, and that check compared unresolved text.

**Fix.** The archive, the key directory and a backup must resolve to locations outside it. The archive's page names the unit's drop-in.

**Tests.** `invalid_configuration_names_the_file_and_the_key`, and `restarts_after_the_retired_keys_are_deleted` for a backup.
