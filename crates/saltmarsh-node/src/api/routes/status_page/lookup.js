// Looks up a reference, a batch or a block. The API limits each result to the token's scope.

import { fetchJson, HttpError } from "./api.js";
import { createElement, formatNumber, getElement } from "./dom.js";

/**
 * @typedef {{summary: string, records: Record<string, string | number>[]}} LookupResult
 * @typedef {{cursor: string, timestamp_ms: number, participant: number, batch_id: string,
 *   transfer_index: number, payer: number, payee: number, amount: string, outcome: string}} Entry
 */

const MAX_ENTRY_COUNT = 50;
const UUID_PATTERN = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{32}";
const USAGE =
  "Enter a UUID reference, PARTICIPANT:BATCH_ID or a block height. " +
  "For a text reference, use the command saltmarsh find.";
let lookupCount = 0;

/** @param {number} timestampMs */
function formatTimestamp(timestampMs) {
  return new Date(timestampMs).toISOString().replace("T", " ").replace("Z", " UTC");
}

/**
 * Amounts exceed the precision of a JavaScript number.
 * @param {string} minorUnits @param {{currency: string, currency_scale: number}} network
 */
function formatAmount(minorUnits, { currency, currency_scale: scale }) {
  const majorUnits = BigInt(minorUnits) / 10n ** BigInt(scale);
  const fraction = scale > 0 ? `.${minorUnits.padStart(scale, "0").slice(-scale)}` : "";
  return `${majorUnits.toLocaleString("en-US")}${fraction} ${currency}`;
}

/** @param {string} outcome */
function formatOutcome(outcome) {
  return outcome === "settled" ? outcome : `rejected (${outcome.replaceAll("_", " ")})`;
}

/** @param {string} reference @param {() => boolean} isCurrent @returns {Promise<LookupResult>} */
async function findReference(reference, isCurrent) {
  const [status, network] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/network")]);
  /** @type {Entry[]} */
  const entries = [];
  const query = `reference=${reference}&include_rejected=true&limit=${MAX_ENTRY_COUNT + 1}`;
  const firstHeight = status.first_available_height;
  let cursor = String(firstHeight);
  const hasNextPage = () => Number.parseInt(cursor, 10) <= status.finalized_height;
  while (hasNextPage() && entries.length <= MAX_ENTRY_COUNT && isCurrent()) {
    const page = await fetchJson(`v1/feed?${query}&cursor=${cursor}`);
    entries.push(...page.entries);
    cursor = page.next_cursor;
  }
  const count = entries.length > MAX_ENTRY_COUNT ? `more than ${MAX_ENTRY_COUNT}` : entries.length;
  const pruneNotice = firstHeight
    ? ` Blocks below ${formatNumber(firstHeight)} are not stored here and were not searched.`
    : "";
  return {
    summary: `Final transfers with this reference that your token may see: ${count}.${pruneNotice}`,
    records: entries.slice(0, MAX_ENTRY_COUNT).map((entry) => ({
      Outcome: formatOutcome(entry.outcome),
      Amount: formatAmount(entry.amount, network),
      Accounts: `from ${entry.payer} to ${entry.payee}`,
      Block: `${Number.parseInt(entry.cursor, 10)} at ${formatTimestamp(entry.timestamp_ms)}`,
      Batch: `${entry.participant}:${entry.batch_id}`,
      "Index in batch": entry.transfer_index,
    })),
  };
}

/** @param {string} key @returns {Promise<LookupResult>} */
async function findBatch(key) {
  const batch = await fetchJson(`v1/batches/${key.replace(":", "/")}`);
  const summary = `Status of the batch: ${batch.status.replaceAll("_", " ")}.`;
  /** @type {string[] | undefined} */
  const outcomes = batch.outcomes;
  if (!outcomes) return { summary, records: [] };
  const counts = [...new Set(outcomes)].map((outcome) => {
    const count = outcomes.filter((other) => other === outcome).length;
    return `${formatNumber(count)} ${formatOutcome(outcome)}`;
  });
  const record = {
    Outcomes: counts.join(", "),
    Block: `${batch.height} at ${formatTimestamp(batch.timestamp_ms)}`,
    Digest: batch.digest,
  };
  return { summary, records: [record] };
}

/** @param {string} height @returns {Promise<LookupResult>} */
async function findBlock(height) {
  const { digest, header } = await fetchJson(`v1/blocks/${height}`);
  const record = {
    Time: formatTimestamp(header.timestamp_ms),
    Epoch: header.epoch,
    Receipts: formatNumber(header.receipt_count),
    Digest: digest,
  };
  return { summary: `Block ${formatNumber(header.height)} is final.`, records: [record] };
}

/** @param {string} text @param {() => boolean} isCurrent @returns {Promise<LookupResult>} */
async function runLookup(text, isCurrent) {
  try {
    if (new RegExp(`^(${UUID_PATTERN})$`, "i").test(text)) {
      return await findReference(text, isCurrent);
    }
    if (new RegExp(`^\\d+:(${UUID_PATTERN})$`, "i").test(text)) return await findBatch(text);
    if (/^\d+(,\d{3})*$/.test(text)) return await findBlock(text.replaceAll(",", ""));
    return { summary: USAGE, records: [] };
  } catch (error) {
    if (error instanceof HttpError && error.status === 401) {
      getElement("sign-in").hidden = false;
      return { summary: "Sign in with an access token to look up payments.", records: [] };
    }
    const reason = error instanceof HttpError ? error.message : "the validator does not answer";
    return { summary: `The lookup failed: ${reason}`, records: [] };
  }
}

/** @param {LookupResult} result */
function renderLookup({ summary, records }) {
  const lists = records.map((record) => {
    const items = Object.entries(record).flatMap(([name, value]) => [
      createElement("dt", name),
      createElement("dd", String(value)),
    ]);
    return createElement("dl", ...items);
  });
  getElement("lookup-result").replaceChildren(createElement("p", summary), ...lists);
}

/** @param {Event} event */
export async function submitLookup(event) {
  event.preventDefault();
  const lookupNumber = ++lookupCount;
  const isCurrent = () => lookupNumber === lookupCount;
  renderLookup({ summary: "Searching…", records: [] });
  const input = /** @type {HTMLInputElement} */ (getElement("lookup-text"));
  const result = await runLookup(input.value.trim(), isCurrent);
  if (isCurrent()) renderLookup(result);
}
