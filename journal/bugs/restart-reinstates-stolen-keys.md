# A restart with data loss reinstated stolen keys without a warning

**Found by** an independent test of the promises, by a model.

**Symptom.** A participant's stolen key was suspended and replaced after the last backup. After the loss of all disks and the documented
restart from that backup, a transfer signed with the stolen key settled.

**Cause.** The restart reverses every block after the backup, as it must: no record of them remains. The warning of `recover plan` and the
procedure named only transfers and validator set changes, so nobody was told to repeat the incident procedure.

**Fix.** The warning names suspensions, key rotations and authority changes. The procedure keeps clients from the API until they are repeated.
The reversal itself remains, and a faulty validator can include the stolen key's batch before the repeated suspension.

**Test.** `restart_from_a_backup_alone_requires_accepting_data_loss` checks the warning.
