// Polls the validator's API. Each source has its own loop, so a failure dims only its figures.

import { fetchJson, fetchText, HttpError, REQUEST_TIMEOUT_MS, TOKEN_KEY } from "./api.js";
import { formatDuration, getElement } from "./dom.js";
import { restoreLookup, runLookup, saveLookup } from "./lookup.js";
import {
  renderBlocks,
  renderReadiness,
  renderResources,
  renderStaleness,
  renderStatus,
} from "./render.js";
import { describeQuorumRisk, renderValidators } from "./validators.js";

const POLL_INTERVAL_MS = 1000;
const METRICS_INTERVAL_MS = 5000;
/** The figures cover this period, or the last MIN_BLOCK_COUNT blocks if those take longer. */
const BLOCK_WINDOW_MS = 40_000;
const MIN_BLOCK_COUNT = 100;

/** @type {import("./render.js").Status | undefined} */
let status;
/** @type {import("./validators.js").Participation | undefined} */
let participation;
/** @type {import("./render.js").Block[]} */
let blocks = [];
/** @type {import("./render.js").Resources | undefined} */
let previousResources;
/** @type {Map<string, {updatedAtMs?: number, hasFailed: boolean}>} */
const sources = new Map();

/**
 * Returns the sum of all series of the metric `name` in the OpenMetrics `text`.
 * @param {string} text @param {string} name
 */
function sumMetric(text, name) {
  const samples = [...text.matchAll(new RegExp(`^saltmarsh_${name}(?:\\{.*\\})? (\\S+)`, "gm"))];
  if (samples.length === 0) throw new Error(`the metric ${name} is missing`);
  return samples.reduce((sum, sample) => sum + Number(sample[1]), 0);
}

async function refreshResources() {
  try {
    const text = await fetchText("metrics");
    const resources = {
      timeMs: performance.now(),
      sentBytes: sumMetric(text, "socket_sent_bytes_total"),
      receivedBytes: sumMetric(text, "socket_received_bytes_total"),
      usedBytes: sumMetric(text, "disk_used_bytes"),
      freeBytes: sumMetric(text, "disk_free_bytes"),
    };
    renderResources(resources, previousResources);
    previousResources = resources;
  } catch (error) {
    previousResources = undefined;
    if (!(error instanceof HttpError && error.status === 403)) throw error;
    renderResources();
  }
}

function getQuorumRisk() {
  const isCurrent = !sources.get("validators")?.hasFailed;
  return participation && isCurrent ? describeQuorumRisk(participation) : undefined;
}

async function refreshStatus() {
  try {
    status = /** @type {import("./render.js").Status} */ (await fetchJson("v1/status"));
  } catch (error) {
    await reportFailure(error);
    throw error;
  }
  renderStatus(status);
  const risk = getQuorumRisk();
  const readiness = risk && status.readiness === "ready" ? "quorum_at_risk" : status.readiness;
  renderReadiness(readiness, [status.reason, risk]);
  getElement("dashboard").hidden = false;
  if (sessionStorage.getItem(TOKEN_KEY)) getElement("sign-in").hidden = true;
}

async function refreshValidators() {
  participation = /** @type {import("./validators.js").Participation} */ (
    await fetchJson("v1/status/validators?allow_unconfirmed=true")
  );
  renderValidators(participation);
  getElement("dashboard").hidden = false;
}

async function refreshBlocks() {
  // The response repeats the last known block, unless the validator has restarted or dropped it.
  const lastHeight = blocks.at(-1)?.height ?? 0;
  /** @type {{blocks: typeof blocks}} */
  const response = await fetchJson(`v1/status/blocks?from_height=${lastHeight}`);
  const isContinuation = response.blocks[0]?.height === lastHeight;
  blocks = [...(isContinuation ? blocks.slice(0, -1) : []), ...response.blocks];
  const startMs = (blocks.at(-1)?.finalized_at_ms ?? 0) - BLOCK_WINDOW_MS;
  blocks = blocks.filter(
    (block, index) => block.finalized_at_ms >= startMs || index >= blocks.length - MIN_BLOCK_COUNT,
  );
  if (status) renderBlocks(status, blocks);
}

/** @param {unknown} error */
async function reportFailure(error) {
  if (error instanceof HttpError && error.status === 401) {
    getElement("dashboard").hidden = true;
    getElement("sign-in").hidden = false;
    renderReadiness("signed_out", [sessionStorage.getItem(TOKEN_KEY) && error.message]);
  } else if (error instanceof HttpError) {
    const health = await fetchJson("health/live").catch(() => undefined);
    const readiness = health?.readiness === "ready" ? "no_status" : health?.readiness;
    renderReadiness(readiness ?? "unreachable", [health?.reason ?? error.message, getQuorumRisk()]);
  } else {
    renderReadiness("unreachable", ["The node does not answer."]);
  }
}

/**
 * Calls `refresh` now and after each `intervalMs`, and returns after the first call.
 * @param {string} name The `data-source` of the sections that `refresh` renders.
 * @param {() => Promise<void>} refresh @param {number} intervalMs
 */
async function pollSource(name, refresh, intervalMs) {
  try {
    if (document.hidden) return;
    await refresh();
    sources.set(name, { updatedAtMs: Date.now(), hasFailed: false });
  } catch {
    sources.set(name, { ...sources.get(name), hasFailed: true });
  } finally {
    renderAges();
    const delayMs = sources.get(name)?.hasFailed ? POLL_INTERVAL_MS : intervalMs;
    setTimeout(pollSource, delayMs, name, refresh, intervalMs);
  }
}

/**
 * Returns why the figures of the source `name` are not current, or undefined if they are.
 * @param {string} name
 */
function describeStaleness(name) {
  const { updatedAtMs, hasFailed } = sources.get(name) ?? {};
  if (updatedAtMs === undefined) return hasFailed ? "Not available" : undefined;
  const ageMs = Date.now() - updatedAtMs;
  const isStale = hasFailed || ageMs > METRICS_INTERVAL_MS + REQUEST_TIMEOUT_MS;
  return isStale ? `Last updated ${formatDuration(ageMs)} ago` : undefined;
}

function renderAges() {
  for (const name of ["status", "validators", "metrics"]) {
    renderStaleness(name, describeStaleness(name));
  }
  // During a stall the request for blocks succeeds, but only the throughput of 0 is current.
  const stallReason =
    status?.readiness === "stalled"
      ? `From before the stall, ${formatDuration(status.finalization_age_ms)} ago`
      : undefined;
  renderStaleness("throughput", describeStaleness("blocks"));
  renderStaleness("blocks", describeStaleness("blocks") ?? stallReason);
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  runLookup();
});
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  sessionStorage.setItem(TOKEN_KEY, input.value.trim());
  saveLookup();
  location.reload();
});
getElement("sign-out").hidden = !sessionStorage.getItem(TOKEN_KEY);
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});

setInterval(renderAges, POLL_INTERVAL_MS);
await pollSource("status", refreshStatus, POLL_INTERVAL_MS);
restoreLookup();
pollSource("validators", refreshValidators, POLL_INTERVAL_MS);
pollSource("blocks", refreshBlocks, POLL_INTERVAL_MS);
pollSource("metrics", refreshResources, METRICS_INTERVAL_MS);
