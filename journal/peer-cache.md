# The peer cache

## Problem

Validator sets after genesis were stored only in the data directory. Once every running peer had
rotated its transport key, a validator with a replaced disk refused every handshake, and so could not
download the transitions that name the new keys. The [witness](independent-checker.md) found this. The
simulator could not, because it does not model transport keys, and the process test rotated only some peers.

## Options

Only the last one was built.

| Option | Assessment |
|---|---|
| Add `transition_chain_file` to the disk replacement procedure | It needs another operator's API during an incident, and the failure appears only years after the launch. |
| Serve the transition chain to unauthenticated peers | It also covers a long absence, but lets anyone request 72 KB per epoch, and does not help if addresses changed. |
| Save the whole chain beside the keys | It can be verified at startup, but grows without bound on a disk that nobody sizes. |
| Save the latest set beside the keys (chosen) | Its size is constant. It is unverified at startup, so it configures only the transport; whoever can write it can also replace the keys. |

The archive thread writes the file within one of its 330 ms steps. A failed write only logs a warning,
because no vote or acknowledgement depends on it. The cost is that the systemd unit must allow writes
to `keys/`.

## Result

`tools/check_guarantees.sh 2 7 10000` timed out before the change. Afterwards, one run passed P1 to P9.
A validator that is down while every peer rotates still needs
`transition_chain_file`, which its readiness reason now names.
