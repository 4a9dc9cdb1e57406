# Feed consumers that resumed together never caught up

**Cause.** A page ended only at a work limit. With 200 consumers on one scan thread, each page took longer than the SDK's
hedge delay, and then longer than its timeout. The SDK discarded the work and requested the same page again.

**Rule.** A feed page ends once its request has waited for 250 ms and it has read 512 KiB. The scan's own work does not count as
waiting. A page ends only where it could before: after a visible block, or at a bound of the index. It is not cut within the last 8 blocks.

The SDK needed no change. It continues at the highest cursor that f + 1 pages have reached, and the outbox and the witness follow `next_cursor`.

| Option | Result |
|---|---|
| Limit the elapsed time | Not built. A lone consumer's pages would end at different cursors, so the SDK would ask a third validator for each. |
| Divide the work limit by the number of scans | Not built. With 100 scans, a proven page would have one block on any hardware. |
| Limit the waiting time | Chosen |

**Measurement.** 200 consumers paused for 30 to 70 s at 10,000 transfers/s, with four validators of the dev profile. The machine had a load
average above 100 on 32 cores, so each scan thread got only 1 to 74% of a core.

| Within 55 s | Before | After |
|---|---|---|
| Pages per second | 0 | 16 to 104 |
| Timeouts | 600 | 20 |
| Growth of the median lag | 142 blocks, as much as the chain | 102 of the chain's 137 blocks |

That run shows only progress. In a second one, each scan thread got over 90% of a core most of the time. All 200 consumers were at
the tip 50 s after they resumed, without an error. HTTP consumers with pages of 400 entries took 15 s on release 0.4.0. The likely cause of the
difference is that the SDK asks a third validator when two pages end at different cursors.

Statements and the wait for hidden blocks of an account keep their work limits alone.

Test: `delayed_page_ends_early_without_omitting_an_entry_or_revealing_a_rejection`.
