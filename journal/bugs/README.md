# Bug records

Each record describes a defect, its cause and its fix. [Known issues](../../docs/known-issues.md) lists the open ones, and the [journal](../README.md) the design decisions.

- [The confirmation of an address counts the wrong endpoints](address-confirmation-counts-wrongly.md)
- [A previous address counts toward its own confirmation](address-confirms-itself.md)
- [`11:13:00PM` was paid 12 hours early](afternoon-time-paid-early.md)
- [The wait for a resumed payment with an alias had no bound](alias-wait-at-constant-block-time.md)
- [One participant's requests exhausted a validator's memory](api-jobs-exhaust-memory.md)
- [A moved archive kept a gap, and a reversed chain stayed in it](archive-differs-from-catalogs.md)
- [Four storage faults had the wrong effect](archive-errors-misreported.md)
- [A restore deleted an archive inside the data directory](archive-inside-data-directory.md)
- [The outbox took an outage of an archive for pruned history](archive-outage-becomes-gap.md)
- [`HTTP_PROXY` received a loopback archive's payments](archive-uses-http-proxy.md)
- [Operators with different archives signed different restart blocks](archive-warning-splits-signers.md)
- [The audit reported a block of a later protocol version as `invalid`](audit-accuses-a-later-protocol.md)
- [The audit did not distinguish a pruned backup from a damaged one](audit-of-pruned-backups.md)
- [The audit passed an unreadable archive](audit-passes-unreadable-archive.md)
- [The audit passed a backup with a false snapshot](audit-skips-snapshots.md)
- [An unsigned record made the audit pass a reversed chain](audit-trusts-stored-restart-record.md)
- [A participant could find another bank's issuance](authority-route-reveals-issuances.md)
- [`authority submit` missed the result of an expired or cancelled proposal](authority-submit-misses-the-result.md)
- [Backfill filled the disk of an archiving validator](backfill-fills-disk.md)
- [Backfill ignored a returning peer that held part of a gap](backfill-ignores-partial-holder.md)
- [Backfill spread a reversed chain to honest validators](backfill-spreads-reversed-chain.md)
- [A backlog and late batch threads end an honest leader's term](backlog-with-late-batch-threads.md)
- [A backup kept half of a snapshot, or failed on a repaired sector](backup-copies-unusable-files.md)
- [A backup counted a truncated object as archived](backup-counts-truncated-object.md)
- [`backup --previous` dropped blocks of the previous backup](backup-drops-previous-blocks.md)
- [A backup succeeded during two kinds of download](backup-of-unfinished-download.md)
- [A backup omitted windows that were pruned while it ran](backup-races-with-pruning.md)
- [A backup reported blocks that it lacked](backup-reports-damaged-blocks.md)
- [A backup succeeds while the only supplier of its history is down](backup-succeeds-while-supplier-is-down.md)
- [A backup counted blocks that the archive had lost](backup-trusts-archive.md)
- [An earlier batch executed after a restart at an epoch's end](batch-executes-after-restart-at-epoch-end.md)
- [The batch lane ignored a change of the capacity until a restart](batch-lane-keeps-its-initial-rate.md)
- [Four status requests occupied all API workers](batch-search-blocks-workers.md)
- [An open batch stream ignored a replaced CA or token file](batch-stream-outlives-credentials.md)
- [Faulty peers with the best ranks stalled catch-up for a time that grew with f](best-ranked-peers-stall-catch-up.md)
- [Clients of release 0.4.0 skipped entries after a reversal](binary-pages-skip-entries.md)
- [A clock behind block time turned the service rule off](block-time-ahead-disables-service-rule.md)
- [A row was paid before its date while block time was ahead](block-time-ahead-pays-early.md)
- [A blocked signer had no timeout, or stopped all later signatures](blocked-signer.md)
- [A token that blocked at the start of a payment file stalled every file of the host](blocked-token-stalls-payment-files.md)
- [A clearing ID bypasses a branch's mapping](branch-entry-is-bypassed.md)
- [One server could not prove the expiry of a busy participant's batch](busy-feed-prevents-expiry.md)
- [A peer that always answered `Busy` kept backfill from ending](busy-peer-blocks-backfill.md)
- [Twelve stalls in a million seeds](campaign-liveness.md)
- [A forgotten vote in a later epoch](campaign-recovery.md)
- [Storage failures of the million-seed campaign](campaign-storage.md)
- [Catch-up kept a needed slow disk from voting for up to 10 s](catch-up-blocks-slow-disk.md)
- [Catch-up consumed the disk reserve, and the validator could no longer start](catch-up-fills-disk.md)
- [On a limited link, a lagging validator never caught up, or downloaded five times the data](catch-up-on-a-slow-link.md)
- [Catch-up without credit got a fraction of the shared rate](catch-up-without-credit.md)
- [A chained backup dropped an older one that it could not account for](chained-backup-drops-older-backup.md)
- [A chained backup wrote nothing during an outage of the archive](chained-backup-fails-during-outage.md)
- [Chained backups inherited a damaged header](chained-backups-inherit-damaged-header.md)
- [A read of a constantly changing balance timed out](changing-balance-times-out.md)
- [A client without a connection budget stays with faulty validators](client-stays-with-faulty-validators.md)
- [A new client took f from genesis](client-takes-f-from-genesis.md)
- [`hold` and `transfer` outlasted `--timeout-s`](commands-outlast-their-timeout.md)
- [A peer that concealed a restart caused the exit for a fork](concealed-restart-causes-fork-exit.md)
- [`governance submit` reported a final change as expired](concurrent-governance-submissions.md)
- [A conflicting finalization can cause a panic](conflicting-finalization-panics.md)
- [One address kept every new client from connecting](connection-flood-excludes-new-clients.md)
- [A stalled handshake or a SOCKS proxy failed reads at their timeout](connection-hangs-before-its-first-request.md)
- [Constant block time stopped checkpoints and pruning](constant-time-stops-checkpoints.md)
- [Copies were paid again, and an old run was finished silently](copies-without-references-are-paid.md)
- [An edited or moved copy without references was paid again](copy-without-references-paid-twice.md)
- [An invoice with a corrected payee was paid twice](corrected-payee-is-paid-twice.md)
- [A corrected payee is still paid twice in three orders](corrected-payee-is-still-paid-twice.md)
- [Another invoice causes the refusal of a correction](correction-is-refused-by-another-invoice.md)
- [A corrected row lost its payee check and its options](correction-loses-columns.md)
- [A correction repeats a payment from before its rejection](correction-repeats-earlier-payment.md)
- [The test of a corrupted record sometimes corrupted another connection](corruption-test-hits-control-frame.md)
- [A CSV file with another UETR is refused](csv-with-other-uetr-is-refused.md)
- [The daily audit failed once the restart block was pruned](daily-audit-needs-pruned-restart-block.md)
- [One flipped bit in a backup discarded every block since a restart](damaged-restart-record-discards-backup.md)
- [A damaged `retained/` was dropped, or failed every later backup](damaged-retained-backup.md)
- [A dated row is paid again from results, or with a later time of day](dated-row-escapes-the-check.md)
- [Dates made a retried invoice new, and never made an undated payment old](dates-misjudge-retries.md)
- [A key without read access stopped pruning silently](denied-reads-raise-no-alert.md)
- [Indexes of a reversed chain outlived a restart with data loss](derived-files-outlive-reversed-chain.md)
- [The return of a direct debit pays in the wrong direction](direct-debit-return-pays-wrong-direction.md)
- [A caller's lock on the directory blocked payment files](directory-lock-blocks-files.md)
- [A closed data directory could still be locked](directory-lock-outlives-its-owner.md)
- [Documented repetitions of a payment file were refused](documented-reruns-refused.md)
- [Nothing enforces the record of a restart by an earlier release](earlier-restart-has-no-record.md)
- [Earlier versions of a file were forgotten](earlier-results-not-read.md)
- [An earlier key rotation blocks the history copy of a restart](earlier-rotation-blocks-history-copy.md)
- [Tests had been eased or excluded](eased-tests.md)
- [A small edit made a copy new, or a new payroll old](edited-file-misjudged.md)
- [A replaced disk adopted a restart record that its signers file disproved](empty-disk-adopts-damaged-record.md)
- [A kill during the creation of a journal refused the file](empty-journal-refuses-file.md)
- [A node with an empty disk is sized for genesis](empty-node-is-sized-for-genesis.md)
- [The check of encodings misjudges some references](encoding-check-misjudges-references.md)
- [A message with the amount of an earlier one is refused](equal-amount-with-other-uetr-is-refused.md)
- [A new payment that equals an earlier one was taken for a copy](equal-row-taken-for-copy.md)
- [`--expect-total` let a cut payee be paid](expected-total-hides-cut-payee.md)
- [The proof of an expired hold reveals its bank's other receipts](expired-hold-proof-reveals-receipts.md)
- [`export` fails while at most f listed validators run](export-fails-in-an-outage.md)
- [One failed read destroyed an archived object of a reversed chain](failed-read-destroys-reversed-object.md)
- [Failed reads left a reversed certificate in the archive](failed-read-keeps-reversed-certificate.md)
- [One false answer kept a validator recovering after the peer was repaired](false-answer-outlasts-repair.md)
- [One slow clock held block time back while f validators were down or advertised its time](false-clocks-hold-block-time.md)
- [Honest leaders were named for equivocation, and a silent validator appeared to vote](false-equivocation-and-participation.md)
- [`verify` called a settled batch expired](false-expiry-under-version-1.md)
- [A false claim of pruning hid the transfers of release 0.2.0](false-pruning-hides-old-transfers.md)
- [One false reference count damaged the payment record](false-reference-count-damages-record.md)
- [Faulty validators with starved threads, floods or ground tickets (open)](faults-during-overload.md)
- [`saltmarsh feed` refused a follower](feed-command-refuses-follower.md)
- [A feed ended while only one validator answered](feed-ends-in-partial-outage.md)
- [Feed consumers that resumed together never caught up](feed-followers-never-catch-up.md)
- [A feed of one follower hung after a reversal](feed-hangs-after-reversal.md)
- [One validator could add others' transfers to a participant's feed](feed-includes-unrelated-transfers.md)
- [Up to f validators could hang a client](few-validators-hang-client.md)
- [A client of few validators accepted reversed payments without a time bound](few-validators-prove-reversed-payments.md)
- [The cache of old transfers outlasted a reversal](file-caches-outlast-reversal.md)
- [A resumed or concurrent file reported another file's payment as its own](file-claims-other-payment.md)
- [`find` succeeded for another participant's payment](find-describes-another-payment.md)
- [`find` reported an outage of the only archive as pruned history](find-hides-archive-outage.md)
- [A follower with a new disk took an empty mount point for its archive](follower-adopts-empty-mount-point.md)
- [A follower with all blocks did not close a gap](follower-closes-no-gap.md)
- [One participant's backlog at a follower delays the others](follower-forwards-in-arrival-order.md)
- [A follower accepts batches that its source refuses](follower-hides-refusals.md)
- [A follower that omits a restart record makes a reversed hold look settled](follower-hides-reversed-hold.md)
- [A follower proved a reversed payment with an old chain that advanced](follower-replays-advancing-chain.md)
- [A follower with an old disk served a lower height](follower-serves-a-lower-height.md)
- [One peer of another incarnation delayed each start by over 10 s](foreign-peer-delays-start.md)
- [Another network's restart records truncated a history](foreign-restart-records-discard-history.md)
- [One vote for a distant view hid a validator's omitted votes](future-vote-hides-omitted-votes.md)
- [Outboxes that share a record closed a gap that was still open](gap-closed-against-stale-position.md)
- [A file that was still being written was paid in part](growing-file-paid-in-part.md)
- [Idle HTTP/2 connections retain memory beyond the limit](header-table-retains-read-buffers.md)
- [After all members were replaced, the next epoch cut the network off from its history](history-unreachable-after-replacing-members.md)
- [A hold's cursor was tagged before the records were fetched](hold-cursor-is-tagged-without-records.md)
- [Holds stop while the validators' APIs are unreachable, although a follower serves](holds-need-validator-apis.md)
- [Several readers of outcomes did not know holds](holds-reported-as-rejections.md)
- [A batch over HTTP/1.1 timed out while other clients were reading](http1-body-read-in-small-pieces.md)
- [An idle network's headers were never pruned](idle-network-keeps-headers.md)
- [An import of old journals omitted references](import-omits-references.md)
- [After an import, a slow archive kept a host from paying](import-times-out-on-slow-archive.md)
- [Blocks imported without their finalization stopped the network](import-without-finalization.md)
- [A second host paid references that release 0.2.0 had ignored](imported-references-on-second-host.md)
- [Imported references were lost with the payment record](imports-lost-with-record.md)
- [Three incident procedures were incomplete](incident-procedures-incomplete.md)
- [A build of the account index filled a small disk again and again](index-build-fills-disk.md)
- [An invalid tokens file raises the alert of a stopped validator](invalid-tokens-file-raises-wrong-alert.md)
- [`governance submit` admitted needed members that could not vote](joiner-without-wal.md)
- [A joining validator saves the current set as reversed](joining-validator-saves-current-set-as-reversed.md)
- [JSON output omitted the tag of a hold's cursor](json-feed-omits-hold-tag.md)
- [A briefly missing key file ends a feed](key-file-gap-ends-feed.md)
- [A key rotation invalidated the validator's lottery tickets](key-rotation-invalidates-tickets.md)
- [The test of killed payment runs could start before the first block](killed-runs-test-precedes-first-block.md)
- [A lagging peer failed every backup](lagging-peer-fails-backups.md)
- [A reversed transfer was not after the printed timestamp](last-timestamp-omits-reversed-transfers.md)
- [Late batch threads let a censor delay batches by 22 s](late-batch-threads-protect-censor.md)
- [A leader with a late block time stops all followers](late-block-time-stops-followers.md)
- [A daily file that is paid a day late is refused](late-daily-file-is-refused.md)
- [Late shards still delay votes](late-shards-have-no-grant.md)
- [A member that joined after genesis disables the confirmation of addresses](later-member-disables-address-confirmation.md)
- [A later payment hides the payment of a dated row](later-payment-hides-dated-payment.md)
- [False delays raised T for blocks that honest validators could not vote for](leader-uses-awaited-timeout.md)
- [A mapping key with a less specific bank ID is bypassed](less-specific-bank-id-is-bypassed.md)
- [Long IDs, large messages and ordinary files failed](limits-of-reports-and-ordinary-files.md)
- [A linked group was sent although one of its references was paid](linked-group-sent-despite-paid-member.md)
- [A validator cannot catch up on a loaded link](loaded-link-prevents-catch-up.md)
- [Submissions and local reads waited for an unresponsive archive](local-reads-wait-for-archive.md)
- [A payment outlasted `--timeout-s` while its record was locked](locked-record-outlasts-timeout.md)
- [With validators of release 0.5.0, a restart without data loss ends running feeds](lossless-restart-ends-running-feed.md)
- [The first call after a lost archive takes over two minutes](lost-anchor-is-proven-repeatedly.md)
- [The gap of a lost archive could not be accepted](lost-archive-gap-cannot-be-accepted.md)
- [No alert showed archived blocks that were known to be lost](lost-archived-blocks-raise-no-alert.md)
- [One reference in a lost archive failed the new payments of its batch](lost-reference-fails-its-batch.md)
- [Sizing ignored the memory limit of cgroup v1](memory-limit-of-cgroup-v1-ignored.md)
- [The test of retained ledger states needed a slow machine](memory-test-needs-slow-machine.md)
- [Messages moved the wrong accounts](message-names-another-account.md)
- [A repeated transaction without a UETR was paid twice](message-repeats-a-transaction.md)
- [`migrate` dropped the unknown payments of a queue](migration-drops-unknown-queued-payments.md)
- [A misread encoding changed references and IDs](misread-encoding-changes-references.md)
- [A misread reference beside valid text is paid again](misread-reference-beside-valid-text.md)
- [A running validator that missed its own key rotation never rejoined](missed-rotation-locks-out-validator.md)
- [Missing epoch files raised no alert](missing-epoch-files-raise-no-alert.md)
- [A missing part of a reference skips the next payment](missing-part-skips-next-payment.md)
- [A missing value in a reference part skips the next payment](missing-value-in-a-reference-part.md)
- [Alerts, the dashboard and a follower's page were wrong](monitoring-misleads.md)
- [Two references that differed in the position of a separator were taken for one](moved-separator-matches-reference.md)
- [A validator's previous address counted as that validator](moved-validator.md)
- [One slow disk stopped finality while f validators were down](needed-slow-disk.md)
- [A new client could read a state from before an acknowledged transfer](new-client-reads-old-state.md)
- [A new client took the time, height or epoch of a reversed chain](new-client-takes-reversed-chain.md)
- [`feed --format camt.054` failed with a bank's credentials](notifications-need-an-operator-token.md)
- [`NULL` became a reference](null-is-a-reference.md)
- [A number of 32 digits has another reference than in release 0.5.0](number-of-32-digits-changes-its-reference.md)
- [A number of 32 digits with `.0` had another reference](number-of-32-digits-has-two-references.md)
- [Obsolete votes stalled finality after a slow link was restored](obsolete-votes-after-a-slow-link.md)
- [A claim could not name an offline signer](offline-signer-claim-refused.md)
- [A past epoch's wrong `api_url` made every new client fail](old-api-url-strands-clients.md)
- [An audit state of release 0.5.0 needs a pruned restart block](old-audit-state-needs-restart-block.md)
- [One validator's old certificate blocked a proof of expiry](old-certificate-blocks-expiry-proof.md)
- [One old certificate made a client dial every validator](old-certificate-dials-every-validator.md)
- [An old hold blocked the outcomes of new ones](old-hold-blocks-new-holds.md)
- [An old journal reported reversed batches as settled](old-journal-after-reversal.md)
- [A journal of release 0.2.0 reported reversed rows as settled](old-journal-of-two-chains.md)
- [Batches without a result in the record of 0.2.0 were dropped, or blocked everything](old-record-batches-without-result.md)
- [Results of release 0.5.0 pay a corrected invoice again](old-results-pay-corrected-invoice-again.md)
- [Shards of failed terms displaced an honest leader's proposals](old-shards-displace-proposals.md)
- [A dated row repeats an old single transfer](old-single-transfer-is-paid-again.md)
- [One bad object hid its window and stopped later work](one-bad-object-blocks-the-archive.md)
- [A client with one endpoint refused its own cursors](one-endpoint-refuses-own-cursor.md)
- [One follower's refusal stopped payments, although another one worked](one-follower-refusal-is-final.md)
- [One follower stalled a feed](one-follower-stalls-feed.md)
- [One server's false restart record blocked a client, or ended its feed](one-server-falsifies-restart-records.md)
- [One server forged a statement by avoiding its proof](one-server-forges-statement.md)
- [One validator could fail `saltmarsh status`](one-validator-fails-status.md)
- [One faulty validator could omit feed entries and falsify reads](one-validator-falsifies-reads.md)
- [One wrong clock stopped payments or ended most terms](one-wrong-clock.md)
- [Operations with an unknown outcome named no safe way to retry](operation-retry-advice.md)
- [Five faults in ordinary deployments](ordinary-deployments.md)
- [Cut and shifted amounts were paid in currencies without two decimals](other-currency-scales-misread.md)
- [A copy was paid during an outage of the only validator that retained its first payments](outage-hides-copy.md)
- [Intact blocks counted as lost long after an outage of reads](outage-keeps-lost-blocks.md)
- [An outage pruned blocks within the retention](outage-prunes-retained-blocks.md)
- [The outbox attributed rejections to the wrong payment](outbox-attributes-wrong-rejection.md)
- [A fork or a copy of the state directory lost stored payments](outbox-loses-payments-after-fork.md)
- [A panic in an outbox's task left its callers waiting](outbox-panic-hangs-callers.md)
- [The outbox paid an altered row of its queue](outbox-pays-altered-queue-row.md)
- [The queue's file and its outbox diverged](outbox-queue-diverges-from-memory.md)
- [The outbox stopped paying or answering](outbox-stalls-without-error.md)
- [One false report let a wrong clock set the restart's time](outdated-reports-leave-wrong-clocks.md)
- [An output path replaced a secret key](output-replaces-secret-key.md)
- [Two hosts paid a row without a reference twice](overlapping-hosts-pay-twice.md)
- [An overload replaces honest leaders](overload-replaces-honest-leaders.md)
- [An overload of 10% ended honest terms for censorship](overload-resets-the-queueing-time.md)
- [A panic of a read could stop a quorum](panics-stop-too-much.md)
- [A key with some of an account's qualifiers was bypassed](partial-key-is-bypassed.md)
- [One participant made a validator close every health check](participant-fails-health-checks.md)
- [The manual told payees to run a forbidden command](payee-batch-command-forbidden.md)
- [Payee confirmation accepted either of two participants with one name](payee-name-is-ambiguous.md)
- [The payee's bank read the payer's `insufficient_funds`](payee-reads-rejection.md)
- [The cache of peers blocks a restart from old backups](peer-cache-blocks-restart.md)
- [A retry with a reference overlooked a pending attempt](pending-attempt-overlooked.md)
- [`--validator` failed after that validator had moved](pinned-read-after-move.md)
- [One peer stopped all pruning](pinned-snapshot-stops-pruning.md)
- [`governance submit --validator` missed its own transition](pinned-submission-misses-its-transition.md)
- [The advice for `NULL` pays a row again](placeholder-advice-pays-twice.md)
- [`proof hold` failed instead of waiting](proof-of-hold-does-not-wait.md)
- [Proposals of a replaced authority executed in the block of its replacement](proposal-after-set-keys.md)
- [Requests ignored the `Retry-After` of a proxy](proxy-retry-after-is-ignored.md)
- [A damaged certificate of a pruned window was never repaired](pruned-certificate-is-never-repaired.md)
- [A restored backup left a permanent gap](pruned-gap-never-backfilled.md)
- [An error said that `--accept-pruned-history` is needed once](pruned-history-error-says-once.md)
- [Accepting pruned history paid a killed run's rows again](pruned-run-paid-twice.md)
- [Pruning after a stale verification](pruning-after-stale-verification.md)
- [Pruning against an empty mount point](pruning-against-empty-mount-point.md)
- [With pruning, a silent validator or unequal retention stopped searches and outboxes](pruning-stops-searches.md)
- [Python reported a replaced chain as `unresolved`](python-hides-replaced-chain.md)
- [Python aborted at exit while its own signer was running](python-signer-aborts-at-exit.md)
- [Ctrl-C in a Python signer became SignerError](python-signer-swallows-interrupt.md)
- [`verify_proof.py` exited with 0 for a rejected transfer](python-verifier-accepts-rejection.md)
- [`verify_proof.py` ignored all but the last `--pin`](python-verifier-ignores-repeated-option.md)
- [The feed of a quiet participant timed out](quiet-feed-times-out.md)
- [A timeout that was raised during an outage outlasted it](raised-timeout-after-outage.md)
- [`proof statement` wrote a file that no verifier accepts](range-proof-exceeds-file-limit.md)
- [Repeated shards delayed the votes that end a stall](read-budget-prolongs-a-stall.md)
- [A temporary read error hid blocks permanently](read-error-is-permanent.md)
- [A chained backup dropped intact blocks after read errors](read-errors-drop-previous-backup.md)
- [The payment record reported reversed payments as settled](record-reports-reversed-payments.md)
- [A `recover` step overwrote the loss time](recover-overwrites-loss-time.md)
- [A payment that waited for the chain's time failed without a cause](refresh-error-without-cause.md)
- [A follower that refused a block proof hid a reversal from a running feed](refused-link-hides-reversed-tip.md)
- [A server that refused a block proof proved a reversed payment](refused-link-proves-reversed-payment.md)
- [A payment was resumed after its terminal error](refused-payment-resumed.md)
- [A refused payment was reported as failed, and settled later](refused-payment-settles-later.md)
- [Under a size limit, the download of pruned history stalled and looked complete](regained-history-stalls-under-a-size-limit.md)
- [A file retried a row that it had reported as rejected](rejected-row-retried.md)
- [`transfer` reported a rejection as already paid](rejection-reported-as-paid.md)
- [The relay stayed on its slow path after a fault](relay-stays-on-its-slow-path.md)
- [A retry and an export that lists its row again were compared in only one order](relisted-rows-paid-twice.md)
- [A removed validator counted toward the f + 1 claims of catch-up](removed-validator-confirms-lag.md)
- [A removed validator counted toward f + 1](removed-validator-confirms-reads.md)
- [Removed validators stopped a healthy network](removed-validators-stop-the-network.md)
- [One peer used up the shared repair budget](repair-budget-starvation.md)
- [Repeating a reversed addition stopped finality](repeated-addition-stops-finality.md)
- [Batches that were posted to every validator starved other participants](repeated-submissions-starve-others.md)
- [The repetition of an open or settled payment exits with 1 during an outage](repetition-exits-with-failure.md)
- [A replaced client advised a retry that always failed](replaced-client-advises-retry.md)
- [A client of one validator times out after a reversal and a key rotation](replaced-client-times-out-after-rotation.md)
- [A member with a replaced disk joins the chain of removed validators](replaced-disk-joins-removed-validators.md)
- [A node could not replay blocks that it had pruned before a reversal](replay-lacks-pruned-blocks.md)
- [A file was paid again after its references were rewritten](resaved-file-paid-twice.md)
- [A successful response lacked the finalized height](response-lacks-height.md)
- [After any restart, an archive outage stopped new clients](restart-block-needs-the-archive.md)
- [Equal restart digests could stand for different votes](restart-digest-omits-view.md)
- [A restarted validator no longer answered with its previous transport key](restart-forgets-previous-transport-key.md)
- [A restart did not report the archived blocks that it reversed](restart-ignores-archive.md)
- [`recover plan` failed if the only survivor was catching up](restart-plan-fails-during-catch-up.md)
- [A restart with data loss reinstated stolen keys without a warning](restart-reinstates-stolen-keys.md)
- [A restored backup wrote an unsigned record into the keys](restore-adopts-unsigned-restart-record.md)
- [Files that differ in their extension shared a results file](results-file-shared.md)
- [A running payment file reported reversed rows as settled](results-keep-reversed-rows.md)
- [Results misreported payments of other commands](results-misreport-other-payments.md)
- [`retire-keys` deleted the current keys after a reversed rotation](retire-keys-accepts-reversed-backup.md)
- [`retire-keys` could delete current keys after a disputed restart](retire-keys-after-disputed-restart.md)
- [After `retire-keys`, the latest backup could not restart the network](retired-keys-block-restart.md)
- [One validator's record of retired keys disabled new clients](retired-keys-record-disables-client.md)
- [A retired machine counts as a member that states a restart](retired-machine-counts-as-member.md)
- [A pending `retire-keys` deleted the current keys](retirement-deletes-current-keys.md)
- [Comparing retries through their sources paid some rows twice and refused others](retry-comparison-regressions.md)
- [A retry derived another reference, and the invoice was paid twice](retry-derives-another-reference.md)
- [A retry was compared without the file that it was copied from](retry-detached-from-source.md)
- [After a retry, the next payroll was settled without being paid](retry-matches-any-title.md)
- [The retry of a mapped export was refused](retry-of-mapped-export-refused.md)
- [The results of a retry had two status columns](retry-results-repeat-status.md)
- [A return with only the payment type of a direct debit was paid](return-with-sequence-type-is-paid.md)
- [Approvals of a reversed chain executed again](reversed-approvals-execute-again.md)
- [A client accepted a reversed block just after the restart](reversed-block-is-still-recent.md)
- [A validator that returned with a reversed chain stopped the others](reversed-chain-returns.md)
- [A finalization of a reversed chain survived in a restored backup](reversed-finalization-survives-restore.md)
- [After a restart with data loss, a resumed payment ignored its own rejection](reversed-height-hides-rejection.md)
- [A listed cursor accepted another bank's hold](reversed-hold-cursor.md)
- [Members whose admission a restart had reversed continued their own chain](reversed-members-continue-their-chain.md)
- [Reversed members continue their chain after a key rotation](reversed-members-fork-after-key-rotation.md)
- [A restart that reverses a move to new machines forks the chain](reversed-move-forks-the-chain.md)
- [A client confirmed the owner of a reversed account](reversed-owner-confirms-wrong-payee.md)
- [A reversed epoch change survived a restart with data loss](reversed-transition-survives-restart.md)
- [A revoked token kept a long poll open](revoked-token-keeps-long-poll.md)
- [A rollback removes valid imported payments](rollback-forgets-undecided-payments.md)
- [A row of the same day is paid again](same-day-copy-is-paid-again.md)
- [A feed that resumed from a saved cursor skipped entries after a restart with data loss](saved-cursor-skips-entries.md)
- [A pending scheme change reinstated stolen keys](scheme-change-reinstates-retired-keys.md)
- [The scrub and backups skipped the epoch files of pruned windows](scrub-skips-pruned-epochs.md)
- [Under load, the scrub never completed a pass](scrub-slower-than-chain.md)
- [A second proposal repeated an issuance, and a repeated submission looked refused](second-proposal-repeats-issuance.md)
- [A second restart with data loss could have a lower view than the first](second-restart-below-first.md)
- [A second restart from a newer backup lost that backup's archived blocks](second-restart-loses-archived-blocks.md)
- [A validator revealed a second ticket after it lost its replaced secrets](second-ticket-after-disk-damage.md)
- [A session opened over a classical key exchange](session-over-classical-key-exchange.md)
- [With sessions, a signer gets 15 s instead of 60 s](session-signature-counts-toward-read-timeout.md)
- [A session survived a rotation to another key and back](session-survives-two-rotations.md)
- [A settled batch was reported as refused or rejected](settled-batch-reported-as-refused.md)
- [An operation that settled exited with 1](settled-operation-exits-with-1.md)
- [Blocked calls of a signer stopped the outbox](signer-outage-exhausts-threads.md)
- [Reads timed out on silent connections](silent-connections-fail-reads.md)
- [Pruning one segment discarded all backfilled history](size-limit-drops-backfilled-history.md)
- [A slow clock protected a leader that held block time back](slow-clock-protects-stale-leader.md)
- [Slow connections exclude a client with tokens](slow-connections-exclude-token-client.md)
- [A slow follower starves the other followers of its source](slow-follower-starves-others.md)
- [Slow responses of faulty peers disabled hedging in catch-up](slow-peers-disable-hedging.md)
- [One slow peer kept a validator on the reversed chain](slow-restart-exchange.md)
- [Clients without a token exhausted a node's memory](slow-session-bodies-exhaust-memory.md)
- [A slow, faulty source keeps its follower](slow-source-keeps-follower.md)
- [A validator with slow syncs cannot catch up](slow-syncs-prevent-catch-up.md)
- [Any stall let a snapshot replace a forked chain](snapshot-on-forked-chain.md)
- [A guard window of sparse blocks took about 900 bytes per entry](sparse-guard-window-memory.md)
- [The backup of a validator that was behind looked current](stale-backup-is-silent.md)
- [A report of an abandoned restart counted as an intact WAL](stale-restart-report.md)
- [The backup of a stalled validator succeeded when constant block time ended](stalled-backup-in-constant-block-time.md)
- [A benchmark test fails if its leader loses the term before the attack (open)](starved-leader-skips-its-attack.md)
- [Statements of a large network failed during a stall](statement-fails-during-stall.md)
- [`status` showed nothing in an outage](status-fails-in-outage.md)
- [`status` shows nothing during an outage if the configuration has no URLs](status-hides-outage-without-urls.md)
- [The status page's test of a failed term raced with the term](status-page-test-races.md)
- [A status request hides a reversal from a running feed](status-replaces-reversed-tip.md)
- [A stolen key blocked its own suspension](stolen-key-blocks-suspension.md)
- [With `accept_pruned_history`, a stored payment was paid twice](stored-payment-repeated-in-pruned-blocks.md)
- [A surplus field paid another payee another amount](surplus-field-shifts-payment.md)
- [A client of one current validator and one survivor of a reversed key rotation cannot pay](survivor-of-reversed-rotation-blocks-client.md)
- [A validator that ran through a restart serves the reversed chain](survivor-serves-reversed-chain.md)
- [A suspended key still reads](suspended-key-still-reads.md)
- [Temporary failures of a key ended feeds or disabled a client](temporary-key-failures-are-final.md)
- [Tests of real processes failed under CPU contention](tests-under-cpu-contention.md)
- [With `--timeout-s`, a single payment cannot accept a lost archive](timeout-prevents-accepted-gap.md)
- [A payroll whose month was in a title was settled without being paid](title-date-ignored.md)
- [A title hid a payment, and a count joined a total](titles-with-several-numbers.md)
- [A token's calls crashed the exit, repeated a rejected PIN, and ignored Ctrl-C](token-calls-outlive-their-callers.md)
- [A command that signed with a token could crash as it exited](token-crashes-at-exit.md)
- [A participant's token went to an address that no other validator had confirmed](token-sent-after-probe-timeout.md)
- [A total row was paid](total-row-paid.md)
- [A transition without its block stopped the network during a removal](transition-without-block.md)
- [A customer's UETR blocked another run](uetr-takes-a-derived-reference.md)
- [An unchanged row from results is refused after another row's correction](unchanged-row-from-results-is-refused.md)
- [A file that release 0.2.0 did not finish was paid again](unfinished-old-file-paid-twice.md)
- [`--batch-id` with `--reference` trusted the status `unknown`](unknown-batch-can-still-execute.md)
- [A copy with an unqualified header was paid](unqualified-header-hides-a-copy.md)
- [Two temporary states of the history got a final answer](unreadable-history-answered-as-final.md)
- [A copy was paid again beside an unreadable journal](unreadable-journal-ignored.md)
- [An unreadable next key file disabled the current key](unreadable-next-key.md)
- [Accepted timing parameters failed on an idle network](unusable-timing-parameters.md)
- [An unfinished file of an earlier release was resumed after its copy was paid](upgraded-file-paid-twice.md)
- [With four validators, one false delay and one slow disk protect a censor](upper-median-protects-censor.md)
- [Valid payment files were refused with a wrong cause](valid-cells-and-headers-refused.md)
- [Valid references were refused as misread UTF-8](valid-reference-is-refused-as-misread.md)
- [The verifiers disagreed on malformed trust anchors](verifiers-disagree-on-anchors.md)
- [`verify` does not accept the proof of a paid hold](verify-rejects-paid-hold.md)
- [One server forges a statement by withholding the upgrade to version 5](withheld-upgrade-forges-statement.md)
- [A wrong clock pruned retained history](wrong-clock-prunes-history.md)
- [A year-first date with dots was paid early](year-first-date-is-paid-early.md)
- [The SDKs and the program derived different references from one text](zero-padded-reference-has-two-uuids.md)
