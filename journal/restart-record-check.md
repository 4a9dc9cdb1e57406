# An independent check of the restart record

A model that had not written the [restart record](restart-record.md) read it, and followed the operations manual on real processes.

## A view decided for pruned headers

A validator that had pruned the header of an old restart block kept its chain if its tip had reached the record's view. Release 0.3.0 restarted only 100 terms
above the backup. With terms of 250 ms, a real survivor had passed that view. It kept the reversed chain, suspended two honest peers and exited with code 76.

| Option | Result |
|---|---|
| Require the header | Rejected. Every pruning validator would lose its history at once. |
| Read the header from the archive | Rejected. All validators adopt the record together, so an outage of the archive would stop the network. |
| Let each signer remember that it has checked its chain | Rejected. The other validators and all earlier backups would still be truncated. |
| **Sign the history root of the block's window** | Chosen. Pruning already keeps that root, and it covers the restart block. |

An incomplete window has no root, and nobody can have pruned it. But days can pass between signing and adoption. So `adopt-earlier` refuses a record without a root
once the window is complete.

## `sign-earlier` signed any height

With a height one too low, the survivor had the named block, so the record vouched for its reversed chain. It exited with code 76, and the record could not be withdrawn.
The command now requires the gap of 100 terms that every release has put before a restart block. For the last block of an epoch, that gap is in its finalization.
Both chains can contain such a block, so its child gets a record too.

## Retired keys could plant a record in a client

The client checked signers against the set of genesis. One faulty validator with a quorum of retired keys could therefore stop an outbox, and make `verify --restarts` reject final blocks.

Checking against the latest set alone fails too: a true record from years ago has only retired signers. Requiring f + 1 validators for every record fails open, because a quorum of answers can include just one signer.
The client now accepts a record on either ground. The first version decided from the first quorum of answers. A test with rotations on both chains showed that it then missed a true record, so it now waits for the others.

## What held

Each case ran once, with four validators. In most, a thread polled every validator for a reversed balance, and never got one.

| Case | Result |
|---|---|
| Two restarts from one backup; old disks and reversed backups, with and without their keys | Each survivor was ready in 3 to 4 s. No reference was paid twice. |
| A reversed key rotation, and a reversed membership change | The survivor rejoined. After three rotations it needed the documented copy of two files. |
| Competing restarts | Validators and the outbox refused. The manual lacked the participant's step. |
| SIGKILL at each `fsync` of `report`, `sign`, `finish` and of moving data aside | Each repetition succeeded, and `reversed/1` passed its audit. |
| Reports with clocks 400 days ahead and behind | The restart block had the right time. |
| An archive in a directory and in MinIO, with pruning validators | Audits passed with the current chain. |
| Restarts by 0.3.0 and 0.4.0, then the upgrade | Without a record, only the survivor exited. With one, it rejoined, and no pruning validator was truncated. |
| A restart directly after an epoch's end | The survivor rejoined. |
| A rolling upgrade from 0.4.0 with two payers | No payment failed. The slowest took 0.6 s. |
| Time until ready after SIGKILL, 5 runs each on a loaded machine | One validator: 0.13 to 0.33 s with 0.4.0, 0.24 to 0.34 s now. One of four down: 0.21 to 0.24 s, and 0.14 to 0.36 s. The polling interval was 0.1 s. |
| `backup` during backfill, and during catch-up while block time is ahead | It exited with 1 until the backup was complete. |
| The fuzz target `proof`, with restart histories, without a sanitizer | 2.26 million inputs in 91 s found nothing. |

One archive that release 0.3.0 had restarted kept a reversed certificate, and failed its audit. Such an object must be deleted by hand.

Only the simulator has restarted at a block that ends an epoch.
