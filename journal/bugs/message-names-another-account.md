# Messages moved the wrong accounts

**Found.** An independent test of payment files, by a model. A return without `RtrChain` moved the banks' accounts. An account at another branch matched a customer's entry.

**Cause.** `OrgnlTxRef` and `BrnchId` were not read, and any one ID of a bank matched. Only the children of a transaction were checked against a list, and not deeper elements.

**Fix.** A return takes a missing account from the opposite party of `OrgnlTxRef`. An account's key has every qualifier, and a less specific entry refuses the message.
The schemas of pacs.008, pacs.004 and head.001 were then read for every other element:

| Element | Rule |
|---|---|
| `SchmeNm`, `Issr`, `Tp`, a bank with only `Nm` | Part of the key |
| An unknown child of an account, an agent, `PmtId` or `AppHdr` | Refused, because a misspelled IBAN fell through to `[agents]` |
| `InstgAgt` or `InstdAgt` that differs from the header's; a second intermediary or previous agent without the first | Refused |
| `SttlmTmIndctn`, `BizPrcgDt` | Must have begun. They are not in the run's digest, which would change. |
| `PmtTpInf`, `SttlmPrty`, `ClrSys`, `AccptncDtTm`, `Prxy`, charges, exchange rates, ultimate parties, tax and remittance data | They describe the payment, and change no account, settlement amount or time. |

No schema of pain.001 was at hand. A return that names no account at all still uses `[agents]`.

**Cost.** A mapping with a less specific key needs the full one, which `--check` prints.

**Tests.** `return_takes_the_accounts_that_its_chain_lacks_from_the_original_payment`, `account_number_is_scoped_by_everything_that_qualifies_it`, `refuses_an_element_that_could_hide_or_contradict_a_party`, `refuses_a_time_of_settlement_in_the_future`.
