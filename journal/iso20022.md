# ISO 20022

## Problem

Banks exchange payments as ISO 20022 messages, and each had to translate them into CSV. A translation can lose what prevents a double payment: the message's ID, its totals and its UETRs.

A message now becomes an ordinary payment file. The run, its registration and the duplicate check are unchanged.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| The parser | `quick-xml`, one transaction's tree at a time | A tree of the whole file: by estimate several GB for 512 MiB. Types generated from the schemas: one set for each of 35 versions, and unknown elements are dropped silently. |
| Unknown elements | A list of those that cannot change a payment. Any other refuses the message. | A list of the dangerous ones, which each new version outdates. |
| The digest | One salt and digest for the whole file | A salt per transfer hashes the file once for each: 53 TB for the large file below. A digest of each transaction's own bytes hides the other payments better, but nobody has those bytes as a file. |
| Account numbers other than IBANs | The key includes the agent. | The number alone would pay one bank's customer for another's. |
| A listed account behind another bank | Refused | Either choice can credit the customer twice or not at all. |
| pacs.002 | Written beside the CSV results, and replaced whenever it exists | Written instead of them: the other file would keep a rejection that a retry has paid. |

The registration's transfer has the message's digest. It was first part of the payments' digest, but then a message and its copy with another `MsgId` were no equal runs, and both paid if they started together.
A message that was saved again with other line breaks cannot resume its run. It is refused, and pays nothing.

A shared digest shows a payee which of its receipts came from one message. Proving a payment's text discloses the whole message.

## Returns

A return has no UETR of its own, so its reference is derived. An independent review paid one twice by listing it twice in one message. Such a message is now refused.

Commit de42e96e instead derived the reference from `OrgnlUETR`, so that a payment was returned at most once. That also stopped a corrected return with another amount.
But no message could then pay a second partial return, which ISO 20022 allows, and its report called that return a duplicate. It was removed.
Only the new `MsgId` tells a further return from a correction, as only the run ID does for any row without a reference.

## Checks

Thirteen public Fedwire samples were each paid on a USD network. So were, in EUR, eight files of `sepaxml`, in versions 03, 09, 10 and 11.
Every pacs.002, camt.053 and camt.054 output of those runs validated against its public schema. The element lists were compared with the schemas of those versions, pacs.008.001.08 and pacs.004.001.10.
The other accepted versions were not tested.

100,000 payments, in a development build on a machine with a load average of 90, three runs each:

| Input | Size | `--check` | Paying |
|---|---|---|---|
| CSV | 4.8 MB | 0.7 to 0.9 s | 2.1 to 2.9 s |
| pacs.008 with postal addresses and indentation | 265 MB | 6.4 to 6.9 s | 7.7 to 8.5 s |

The aim was twice the time of the CSV file, and that message misses it. Its profile is flat: a third is the tokenizer, a sixth allocation, and 5% the digest.
Skipping addresses and remittance information without building their trees gave 4.4 to 4.9 s of CPU time for `--check`, against 4.8 to 5.3 s. That change was dropped.
A `sepaxml` file of 33 MB took 3.2 s to pay, and the same payments as CSV 1.8 s, in one run.

## Parsing faster

The message repeats the transaction of Fedwire's first sample 100,000 times, with random accounts, amounts and UETRs. These are release builds, on 32 cores with a load average of 80 to 220.
Each row adds one change. Cachegrind counted the instructions for 5,000 transactions, including SHA-256 without the processor's extension. The times are those of `parse_message`, in three alternating runs.

| Change | Instructions, millions | CPU time, s |
|---|---|---|
| None | 2,996 | 3.5 to 4.9 |
| Names and values borrow from the text | 2,938 | 3.7 to 4.5 |
| The tokenizer skips indentation | 2,805 | 3.3 to 4.8 |
| `memchr` counts the lines | 2,746 | 3.3 to 3.5 |
| The permitted elements are slices, not strings that each check splits | 2,599 | 3.1 to 3.4 |
| A second thread computes the salt and the digest, which are 11% of the profile | 2,604 | 3.0 to 3.5 |

Allocation was the wrong first guess: with jemalloc, borrowing saves only 2% of the instructions.

Commit f59b8158 also ran the tokenizer on its own thread, without borrowing. It needed 2,874 million instructions, and 4.0 to 4.4 s of CPU time.
Parsing took 2.3 to 2.7 s instead of 2.9 to 3.0 s in one series, but 2.8 to 4.2 s instead of 2.5 to 3.3 s in another. The next change to the parser removed it.

Paying, with four local validators and the default block interval, six runs each:

| Input | Wall time, s | CPU time, s |
|---|---|---|
| CSV | 1.7 to 3.2 | 1.2 to 1.7 |
| The message, before | 5.6 to 11.6 | 4.5 to 6.0 |
| The message, after | 5.3 to 12.3 | 3.9 to 4.9 |

**The message still misses the aim.** It took 2.1 to 3.9 times as long as the CSV run before it.
On an idle machine, it took 4.7, 4.9 and 4.1 s with 11e3b3d6, and the CSV file 1.7, 1.7 and 2.4 s.
The tokenizer is now about 40% of the profile. A larger gain needs transactions that are parsed in parallel, from offsets that are guessed and then confirmed. That was not built.

Both parsers read 10,000 randomly edited messages, of which 1,963 were accepted. Their results and errors were equal, except for one file that both refused.
It had an element with an empty name, which used to match an empty list of permitted elements.
