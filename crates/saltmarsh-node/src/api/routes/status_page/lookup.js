// Looks up every reading of a query: `1042` can be a height and a reference, and a UUID can be a
// reference and a batch ID. The API limits each result to the token's scope.

import { fetchJson, HttpError } from "./api.js";
import { createElement, formatNumber, getElement } from "./dom.js";
import { parseReference, parseUuid, UUID_PATTERN } from "./reference.js";

/**
 * @typedef {{summary: string, records: Record<string, string | number>[]}} LookupResult
 * @typedef {{cursor: string, timestamp_ms: number, participant: number, batch_id: string,
 *   transfer_index: number, payer: number, payee: number, amount: string, outcome: string,
 *   deadline_ms?: number, hold_cursor?: string, rejection_reason?: string}} Entry
 */

const MAX_ENTRY_COUNT = 50;
/** A bare batch ID takes one request for each possible signer. */
const MAX_SIGNER_COUNT = 1000;
const MAX_CONCURRENT_REQUESTS = 8;
const AUTHORITY = 2 ** 32 - 1;
const QUERY_KEY = "saltmarsh-lookup-text";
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

/** @param {number} signer */
function formatSigner(signer) {
  return signer === AUTHORITY ? "the authority" : `participant ${signer}`;
}

/** @param {string} outcome */
function formatOutcome(outcome) {
  switch (outcome) {
    case "settled":
      return outcome;
    case "held":
      return "held (a lookup of the reference shows whether it is paid)";
    case "hold_rejected":
      return "rejection of a hold";
    case "hold_not_open":
      return "not executed (the hold is not open, and may have been paid)";
    default:
      return `rejected (${outcome.replaceAll("_", " ")})`;
  }
}

/**
 * An expiry has no receipt, so only a search up to a block after the deadline shows it.
 * @param {Entry} hold @param {Entry[]} entries
 * @param {number | undefined} searchedUntilMs Absent if `entries` can lack a resolution.
 */
function formatHold(hold, entries, searchedUntilMs) {
  const resolutions = entries.filter((entry) => entry.hold_cursor === hold.cursor);
  if (resolutions.some(({ outcome }) => outcome === "settled")) return "hold, accepted and paid";
  const rejection = resolutions.find(({ outcome }) => outcome === "hold_rejected");
  if (rejection) return `hold, rejected by the payee (${rejection.rejection_reason})`;
  if (searchedUntilMs === undefined) return "hold, whose result can be in an omitted transfer";
  const deadlineMs = hold.deadline_ms ?? 0;
  return searchedUntilMs > deadlineMs
    ? "hold, expired unpaid"
    : `hold, open until ${formatTimestamp(deadlineMs)}`;
}

/** @param {Entry} entry @param {Entry[]} entries @param {number | undefined} searchedUntilMs */
function formatEntryOutcome(entry, entries, searchedUntilMs) {
  if (entry.outcome === "held") return formatHold(entry, entries, searchedUntilMs);
  if (!entry.hold_cursor) return formatOutcome(entry.outcome);
  const hold = `the hold in block ${Number.parseInt(entry.hold_cursor, 10)}`;
  if (entry.outcome === "settled") return `settled, as the acceptance of ${hold}`;
  if (entry.outcome === "hold_rejected") return `rejection of ${hold}`;
  return `not executed (${entry.outcome.replaceAll("_", " ")}), which leaves ${hold} unchanged`;
}

/** @param {string} text @param {() => boolean} isCurrent @returns {Promise<LookupResult>} */
async function findReference(text, isCurrent) {
  const reference = await parseReference(text);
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
  const searchedUntilMs = hasNextPage() ? undefined : status.finalized_timestamp_ms;
  const count = entries.length > MAX_ENTRY_COUNT ? `more than ${MAX_ENTRY_COUNT}` : entries.length;
  const pruneNotice = firstHeight
    ? ` Blocks below ${formatNumber(firstHeight)} are not stored here and were not searched.`
    : "";
  return {
    summary: `Final transfers with this reference that your token may see: ${count}.${pruneNotice}`,
    records: entries.slice(0, MAX_ENTRY_COUNT).map((entry) => ({
      Outcome: formatEntryOutcome(entry, entries, searchedUntilMs),
      Signer: formatSigner(entry.participant),
      Amount: formatAmount(entry.amount, network),
      Accounts: `from ${entry.payer} to ${entry.payee}`,
      Block: `${Number.parseInt(entry.cursor, 10)} at ${formatTimestamp(entry.timestamp_ms)}`,
      Batch: `${entry.participant}:${entry.batch_id}`,
      "Index in batch": entry.transfer_index,
    })),
  };
}

/**
 * @param {number} signer @param {string} id
 * @returns {Promise<{status: string, record: Record<string, string>}>}
 */
async function fetchBatch(signer, id) {
  const batch = await fetchJson(`v1/batches/${signer}/${id}`);
  const record = { Status: batch.status.replaceAll("_", " "), Signer: formatSigner(signer) };
  /** @type {string[] | undefined} */
  const outcomes = batch.outcomes;
  if (!outcomes) return { status: batch.status, record };
  const counts = [...new Set(outcomes)].map((outcome) => {
    const count = outcomes.filter((other) => other === outcome).length;
    return `${formatNumber(count)} ${formatOutcome(outcome)}`;
  });
  const execution = {
    Outcomes: counts.join(", "),
    Block: `${batch.height} at ${formatTimestamp(batch.timestamp_ms)}`,
    Digest: batch.digest,
  };
  return { status: batch.status, record: { ...record, ...execution } };
}

/** @param {number} signer @param {string} id @returns {Promise<LookupResult>} */
async function findBatch(signer, id) {
  return { summary: "Batch with this ID:", records: [(await fetchBatch(signer, id)).record] };
}

/** @param {string} id @param {() => boolean} isCurrent @returns {Promise<LookupResult>} */
async function findBatchOfAnySigner(id, isCurrent) {
  const { participant_count: participantCount } = await fetchJson("v1/supply");
  const signers = [...Array(Math.min(participantCount, MAX_SIGNER_COUNT)).keys(), AUTHORITY];
  /** @param {unknown} error */
  const ignoreForbidden = (error) => {
    if (!(error instanceof HttpError && error.status === 403)) throw error;
    return [];
  };
  const batches = [];
  while (signers.length > 0 && isCurrent()) {
    const requests = signers
      .splice(0, MAX_CONCURRENT_REQUESTS)
      .map((signer) => fetchBatch(signer, id).catch(ignoreForbidden));
    batches.push(...(await Promise.all(requests)).flat());
  }
  const found = batches.filter(({ status }) => ["final", "pending"].includes(status));
  const sentences = [
    `Final or pending batches with this ID that your token may see: ${found.length}.`,
    batches.some(({ status }) => status.startsWith("history_")) &&
      "This node lacks blocks that can contain one.",
    participantCount > MAX_SIGNER_COUNT &&
      `Participants from ${MAX_SIGNER_COUNT} on were not searched; enter PARTICIPANT:BATCH_ID.`,
  ];
  return {
    summary: sentences.filter(Boolean).join(" "),
    records: found.map(({ record }) => record),
  };
}

/** @param {string} height @returns {Promise<LookupResult>} */
async function findBlock(height) {
  const { digest, header } = await fetchJson(`v1/blocks/${height}`);
  const record = {
    Time: formatTimestamp(header.timestamp_ms),
    Epoch: header.epoch,
    Receipts: formatNumber(header.receipt_count),
    "Transfers so far": formatNumber(header.total_transfer_count),
    Digest: digest,
  };
  return { summary: `Block ${formatNumber(header.height)} is final.`, records: [record] };
}

/**
 * Starts one search for each reading of `text`, and returns them by its name.
 * @param {string} text @param {() => boolean} isCurrent
 */
function startSearches(text, isCurrent) {
  const searches = new Map([["reference", findReference(text, isCurrent)]]);
  const [, signer, id] = text.match(new RegExp(`^(\\d+):(${UUID_PATTERN})$`, "i")) ?? [];
  if (id) searches.set("batch", findBatch(Number(signer), id));
  const uuid = parseUuid(text);
  // A batch ID is a UUID of version 7.
  if (uuid?.match(/^.{12}7.{3}[89ab]/)) {
    searches.set("batch", findBatchOfAnySigner(uuid, isCurrent));
  }
  if (!uuid && /^\d+(,\d{3})*$/.test(text)) {
    searches.set("block", findBlock(text.replaceAll(",", "")));
  }
  return searches;
}

/** @param {string} reading @param {unknown} error @returns {LookupResult} */
function describeFailure(reading, error) {
  if (error instanceof HttpError && error.status === 401) {
    getElement("sign-in").hidden = false;
    getElement("token").focus();
    getElement("sign-in").scrollIntoView({ block: "center" });
    return { summary: `Sign in with an access token to look up a ${reading}.`, records: [] };
  }
  const hasReason = error instanceof HttpError || error instanceof RangeError;
  const reason = hasReason ? error.message : "the node does not answer";
  return { summary: `The lookup as a ${reading} failed: ${reason}`, records: [] };
}

/**
 * Shows the results with records first.
 * @param {LookupResult[]} results
 */
function renderLookup(results) {
  /** @param {LookupResult["records"][number]} record */
  const createList = (record) => {
    const items = Object.entries(record).flatMap(([name, value]) => [
      createElement("dt", name),
      createElement("dd", String(value)),
    ]);
    return createElement("dl", ...items);
  };
  const elements = [...results]
    .sort((left, right) => right.records.length - left.records.length)
    .flatMap(({ summary, records }) => [createElement("p", summary), ...records.map(createList)]);
  getElement("lookup-result").replaceChildren(...elements);
}

function getLookupInput() {
  return /** @type {HTMLInputElement} */ (getElement("lookup-text"));
}

/** Shows the result of each reading when it arrives, because a long history delays only one. */
export function runLookup() {
  const lookupNumber = ++lookupCount;
  const isCurrent = () => lookupNumber === lookupCount;
  const searches = [...startSearches(getLookupInput().value.trim(), isCurrent)];
  /** @type {LookupResult[]} */
  const results = searches.map(([reading]) => ({
    summary: `Searching for a ${reading}…`,
    records: [],
  }));
  renderLookup(results);
  searches.forEach(async ([reading, search], index) => {
    results[index] = await search.catch((error) => describeFailure(reading, error));
    if (isCurrent()) renderLookup(results);
  });
}

/** Keeps the query across the reload that follows a sign-in. */
export function saveLookup() {
  sessionStorage.setItem(QUERY_KEY, getLookupInput().value);
}

/** Repeats the query of `saveLookup`, if there is one. */
export function restoreLookup() {
  const text = sessionStorage.getItem(QUERY_KEY);
  sessionStorage.removeItem(QUERY_KEY);
  if (!text) return;
  getLookupInput().value = text;
  getElement("lookup").scrollIntoView();
  runLookup();
}
