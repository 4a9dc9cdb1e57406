# Journal

Each entry records one design decision: the problem, the options with their measurements, and the wrong guesses.
An entry describes the code of its time. The [manual](../docs/README.md) describes the present.

[Bug records](bugs/README.md) have their own list.

## Consensus

- [How votes spread](vote-spreading.md): direct votes instead of certificate broadcasts
- [Dispersal of payloads](dispersal.md): the erasure code for blocks
- [Shards: f + 1 of n, sent on subscription](shard-subscriptions.md): making every notarized block decodable
- [Pipelined proposals](pipelining.md): proposing before the previous block is complete
- [A payload window that assumes no capacity](payload-window.md): how much a leader may have in flight
- [Repair without a spare vote, and the onset of a request flood](repair-requests.md): fetching missing votes and shards
- [What sends more under stress](amplification.md): traffic that grew when validators were late
- [Steps of the wall clock](clock-steps.md): keeping a wrong clock out of block time
- [Ending an epoch](epochs.md): why an epoch's last block is proposed again

## Leaders and timeouts

- [Leader terms](leader-terms.md): one leader for many blocks
- [Suspicions and a lottery instead of demotions](leader-lottery.md): how the next leader is chosen
- [The planned change of leader](planned-handover.md): the latency at the end of a term
- [Four timeout rules instead of a dozen](timeout-rules.md): the current rule L7
- [A slow quorum at the peak](slow-quorum.md): recovering the goodput after a failed term
- [The slowest resumptions](resumption-tail.md): how fast a bare quorum resumes
- [A timeout that follows the validators' lateness](adaptive-timeout.md): the first timeout that adapted to load
- [Substitutes for failed leaders](substitute-leaders.md): skipping crashed leaders under the earlier rotation
- [Leaders that go silent](silent-leaders.md): skipping paused leaders under the earlier rotation

## Censorship and overload

- [Flow control and the service rule without an assumed capacity](flow-control.md): the current rules, and the latency under attack
- [Only queues between validators excuse a slow leader](queue-delay.md): telling narrow links from a slow leader
- [One latency budget, and witnesses instead of relays](latency-budget.md): letting a majority see a censored batch
- [One service rule](service-rule.md): the first form of the current rule
- [A term limit against leaders that imitate narrow links](term-limit.md): replaced by the queue delay
- [Censorship detection and forwarding to a stable leader](censorship.md): the first detector, since replaced
- [Mempool under overload](mempool-overload.md): the first admission rules, since replaced
- [Usage ranking under overload](usage-ranking.md): the first fairness rule, since replaced

## Transport

- [Peer transport](transport.md): TLS over TCP, in three lanes
- [Floods without an offense](inbound-capacity.md): the read budget
- [A thread for the consensus lane](transport-thread.md): moving encryption off the consensus thread
- [TCP windows after a change of the load or the leader](cold-connections.md): congestion control on idle connections
- [Connecting 601 validators](large-mesh.md): dialing in a large network
- [One budget of file descriptors](descriptor-budget.md): keeping connections from starving storage
- [The peer cache](peer-cache.md): finding peers after a lost disk

## Catch-up and followers

- [Catch-up](catch-up.md): downloading the chain from untrusted peers
- [Catch-up with 151 validators](catch-up-at-scale.md): outrunning the chain at the peak
- [Catch-up at the links' spare capacity](spare-capacity.md): measured rates instead of fixed ones
- [Pacing the downloads of returning validators](catch-up-pacing.md): attempts to shorten the tail after an outage
- [One budget for serving peers](serving-budget.md): bounding what faulty peers can request
- [Separating the chain from the voter](chain-and-voter.md): the split that makes followers possible
- [Followers](followers.md): nodes that serve without voting

## Storage and archive

- [Durability of the WAL and the block store](storage-durability.md): telling a torn write from damage
- [Certificate compaction](certificate-compaction.md): which certificates are kept
- [Archive](archive.md): history in an untrusted object store
- [Finding an account's entries and past balances](account-history.md): the account index
- [Finding a payment by its reference](reference-index.md): the reference index
- [Data of a later release](newer-formats.md): making an old release refuse a newer directory

## Restarts

- [Restarting after more than f lost disks](coordinated-restart.md): the operators' procedure
- [The restart record](restart-record.md): stating which chain is current
- [Storing the restart record](restart-record-storage.md): keeping reversed data apart
- [Reversed certificates](reversed-certificates.md): how clients learn of a restart
- [One incarnation per client](one-incarnation-per-client.md): failing every call instead of repairing each cache
- [An independent check of the restart record](restart-record-check.md): what a review of the record found

## Ledger and governance

- [Ledger state and snapshots](ledger-state.md): executing forks while others read
- [Transfer authorization](transfer-authorization.md): one signature per batch
- [Holds](holds.md): reserving funds until the payee answers
- [Authority by quorum, and suspension](authority-and-suspension.md): limiting what one stolen key can do
- [Authorizing validator changes](validator-changes.md): updates and approvals
- [Protocol versions and parameters per epoch](protocol-versions.md): changing the rules of a running network
- [One value for the rules of a protocol version](protocol-rules.md): one type instead of version comparisons
- [Protocol version 5](protocol-5.md): its features and formats
- [Releasing protocol version 5](protocol-5-release.md): testing and freezing it
- [Protocol version 6](protocol-6.md): binding approvals to their incarnation
- [Upgrading a running 0.1.0 network](upgrade-from-0.1.0.md): keeping journaled votes valid

## Cryptography and proofs

- [Signature libraries](signature-library.md): formats that independent verifiers implement
- [Vectorized Falcon verification](falcon-batch-verifier.md): verifying many signatures at once
- [Multi-buffer SHA-256](multi-buffer-sha256.md): hashing many leaves at once
- [Keys outside plain files](external-signers.md): tokens, callbacks and encrypted files
- [Proof size](proof-size.md): fitting a proof into 70,000 bytes
- [Order of a bundle's claims](bundle-order.md): the speed of large bundles
- [Salted Merkle leaves](leaf-salts.md): hiding a proof's neighbors
- [Linking a proof to a pinned checkpoint](pinned-checkpoints.md): a defense against retired keys
- [Feed entries and range proofs](feed-entries.md): proving that a feed omits nothing
- [Statements and expiries from one server](proven-statements.md): reads without f + 1 confirmations
- [Auditing a history](audit.md): replaying a million transfers per second

## API and monitoring

- [Three leaks that remain](remaining-leaks.md): what a fix of each would need
- [What the API reads, and how it is woken](node-runtime.md): consistent reads beside consensus
- [Memory and fairness of the API](api-resources.md): limits against hostile clients
- [API connections per token](connection-shares.md): limiting one token's connections
- [Batch streams: the validator's side](batch-streams.md): admitting single transfers cheaply
- [API sessions](api-sessions.md): access without installing tokens on each validator
- [A validator proves its address before it gets a token](token-address-proof.md): keeping tokens from former addresses
- [Monitoring with leader terms](leader-monitoring.md): what the status page shows

## Client

- [What the client accepts from one validator](client-trust.md): which answers need a proof or confirmations
- [Confirming a bad signature](bad-signature-confirmations.md): why a refusal needs f + 1 validators
- [The time in a batch ID](batch-id-time.md): following the chain's time
- [The client's dispatcher, and validators that return together](client-dispatch.md): choosing a validator
- [The client's streams and retry budget](client-streams.md): the current retry rules
- [The client's connection budget](client-connections.md): bounding connections per client
- [Moving batches in an overload](moves-in-an-overload.md): avoiding duplicates and late refusals
- [Several connections behind a proxy with few streams](proxy-stream-limit.md): working behind nginx
- [Clients of suspended validators](suspended-validators.md): leaving a validator that its peers ignore
- [Speed of the SDKs](sdk-speed.md): Rust and Python, sending and reading
- [Client failover](client-failover.md): the client of release 0.1.0
- [Getting past malicious ingress validators](ingress-redundancy.md): the client of release 0.2.0
- [Requests of many clients under overload](client-overload.md): that client's collapse

## Paying once

- [Payment identity](payment-identity.md): declaring identity instead of inferring it
- [Paying a reference once](pay-once.md): guarding a reference on the chain
- [The outbox without a queue](outbox-without-a-queue.md): why callers repeat their payments
- [The outbox with one untrusted server](outbox-with-one-server.md): proving the record's completeness
- [Holds in the outbox](outbox-holds.md): protecting a hold's reference
- [How the outbox repairs its payment record](record-repair.md): one mechanism instead of five patches
- [Paying a file exactly once](payment-files.md): the first design
- [What a payment file knows about earlier ones](payment-file-history.md): the inference that run IDs replaced
- [Control totals, and rows copied from results](control-total.md): detecting a total row or a cut file
- [ISO 20022](iso20022.md): translating messages without losing their identity
- [Migration of journals and queues](migration.md): keeping the payments of earlier releases

## Performance

- [Baseline](baseline.md): the first runs with 151 validators
- [CPU time of the consensus thread](consensus-thread.md): the cost per block
- [Fault-free cost after the service rule](fault-free-cost.md): the distance to the minimal implementation
- [CPU time per transfer](cost-per-transfer.md): profiles, and the gain of each change
- [The block path at 300,000 transfers per second](block-path.md): verification and execution in parallel
- [Single transfers on the WAN](single-transfers.md): blocks of several megabytes
- [Latency at the peak](peak-latency.md): the tail at 25,000 single transfers per second
- [The latency of the hold flow](hold-flow.md): from a hold to both banks' proofs
- [Where the time goes](where-the-time-goes.md): each stage, on real machines
- [The remaining targets on one machine](one-machine-runs.md): full peaks, overload and the soak test
- [Runs on real machines for release 0.3.0](wan-runs.md): 151 validators in four regions
- [What the fixes after release 0.3.0 cost on the main path](cost-of-fixes.md): a comparison of two commits
- [Checking release 0.5.0 for regressions](regression-check.md): a comparison with release 0.4.0

## Testing

- [The deterministic simulator](simulator.md): seeded faults on one thread
- [Fault campaigns](fault-campaigns.md): the results of a million seeds
- [Simulating attacks on a WAN](attack-simulation.md): long runs with bandwidth and CPU limits
- [Adversarial review of leader changes](adversarial-review.md): attacks on the leader rules
- [Model checking](model-checking.md): exhaustive checks of the protocol
- [Fuzzing](fuzzing.md): getting past checksums and signatures
- [Testing payment runs against a model](payment-sequences.md): random sequences of runs and crashes
- [An independent checker](independent-checker.md): the witness
- [Workload runner](workload-runner.md): the benchmark, with its fields and figures
- [The load generator at 2,000 participants](load-generator.md): one client per participant
- [The benchmark's adversary under leader terms](benchmark-adversary.md): Byzantine behaviors on real processes
- [Emulated WAN](emulated-wan.md): delay and loss under real TCP
- [Review against libraries and the design guide](library-review.md): the code's assumptions against their sources
- [Known failures of other BFT engines](known-failures.md): 54 defects, mapped to tests
- [Failure reports from users of other systems](user-failure-reports.md): 13 reports, mapped to tests
- [The faults of release 0.2.0](faults-of-0.2.0.md): regression tests, seen to fail
- [Release checks of 0.5.0](release-checks-0.5.0.md): reproductions, upgrades, campaigns, fuzzers and installation
- [The duration of the tests](test-binaries.md): fewer binaries, and two phases in CI
