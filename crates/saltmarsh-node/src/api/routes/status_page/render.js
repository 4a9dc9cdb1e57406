// Writes the status, blocks and metrics into the page.

import {
  createElement,
  formatDuration,
  formatNumber,
  getElement,
  NO_VALUE,
  renderTile,
  setText,
} from "./dom.js";

/**
 * @typedef {{height: number, term: number, failed_term_count: number, timestamp_ms: number,
 *   finalized_at_ms: number, is_catch_up: boolean, receipt_count: number, payload_size: number}} Block
 * @typedef {{validator: number, network_id: string, software_version: string, epoch: number,
 *   finalized_height: number, total_transfer_count: number, pending_transfer_count: number,
 *   readiness: string, reason: string | null, finalization_age_ms: number}} Status
 * @typedef {{timeMs: number, sentBytes: number, receivedBytes: number, usedBytes: number,
 *   freeBytes: number}} Resources
 */

const TABLE_ROW_COUNT = 6;
const TARGET_BAR_COUNT = 100;
/** The plot area within a chart's viewBox. */
const PLOT = { left: 42, right: 600, top: 8, bottom: 130 };

/** @param {string} tag @param {Record<string, string | number>} attributes @param {...(Node | string)} children */
function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatNumber(byteCount / 1000 ** exponent, 1)} ${units[exponent]}`;
}

/**
 * Keeps two significant digits of a rate below 10.
 * @param {number} rate
 */
function formatRate(rate) {
  return rate < 10
    ? rate.toLocaleString("en-US", { maximumSignificantDigits: 2 })
    : formatNumber(rate);
}

/** @param {Block} block */
function getLatencyMs(block) {
  return Math.max(0, block.finalized_at_ms - block.timestamp_ms);
}

/** @param {Block[]} blocks @param {(block: Block) => number} getValue */
function sumBlocks(blocks, getValue) {
  return blocks.reduce((sum, block) => sum + getValue(block), 0);
}

/** @param {Block[]} blocks */
function countFailedTerms(blocks) {
  return sumBlocks(blocks, (block) => block.failed_term_count);
}

/**
 * Splits `blocks` into about TARGET_BAR_COUNT groups. A block keeps its group when others are added.
 * @param {Block[]} blocks
 */
function groupBlocks(blocks) {
  const groupSize = Math.max(1, Math.round(blocks.length / TARGET_BAR_COUNT));
  /** @type {Block[][]} */
  const groups = [];
  for (const block of blocks) {
    if (groups.length === 0 || block.height % groupSize === 0) groups.push([]);
    groups[groups.length - 1].push(block);
  }
  return groups;
}

/** @param {string} id @param {Block[]} blocks @param {(group: Block[]) => number} getValue */
function renderChart(id, blocks, getValue) {
  const groups = groupBlocks(blocks);
  const maxValue = Math.max(2, ...groups.map(getValue));
  const magnitude = 10 ** Math.floor(Math.log10(maxValue / 2));
  const axisLimit = 2 * magnitude * Math.ceil(maxValue / 2 / magnitude);
  /** @param {number} value */
  const scaleValue = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / axisLimit;
  const gridLines = [0, axisLimit / 2, axisLimit].flatMap((value) => {
    const y = scaleValue(value);
    return [
      createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createSvgElement(
        "text",
        { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" },
        formatNumber(value),
      ),
    ];
  });
  const step = (PLOT.right - PLOT.left) / groups.length;
  const bars = groups.map((group, index) => {
    const y = scaleValue(getValue(group));
    const start = formatNumber(group[0].height);
    const name = group.length > 1 ? `${group.length} blocks from ${start}` : `Block ${start}`;
    const bar = createSvgElement(
      "rect",
      { x: PLOT.left + index * step, y, width: step * 0.72, height: PLOT.bottom - y },
      createSvgElement("title", {}, `${name}: ${formatNumber(getValue(group))}`),
    );
    bar.classList.toggle("after-failure", countFailedTerms(group) > 0);
    return bar;
  });
  const labels = [
    { block: blocks.at(0), x: PLOT.left, anchor: "start" },
    { block: blocks.at(-1), x: PLOT.right, anchor: "end" },
  ].map(({ block, x, anchor }) =>
    createSvgElement(
      "text",
      { x, y: PLOT.bottom + 17, "text-anchor": anchor },
      block ? `Block ${formatNumber(block.height)}` : "",
    ),
  );
  getElement(id).replaceChildren(...gridLines, ...bars, ...labels);
}

/** @param {Status} status @param {Block[]} blocks */
function renderThroughput(status, blocks) {
  const durationS =
    (blocks[blocks.length - 1]?.finalized_at_ms - blocks[0]?.finalized_at_ms) / 1000;
  const receiptCount = sumBlocks(blocks.slice(1), (block) => block.receipt_count);
  if (status.readiness === "stalled") {
    renderTile("throughput", "0", `no block for ${formatDuration(status.finalization_age_ms)}`);
  } else if (durationS > 0) {
    const blockRate = formatRate((blocks.length - 1) / durationS);
    renderTile(
      "throughput",
      formatRate(receiptCount / durationS),
      `${blockRate} blocks per second`,
    );
  } else {
    renderTile("throughput", NO_VALUE, "measuring");
  }
}

/** @param {Status} status @param {Block[]} blocks */
export function renderBlocks(status, blocks) {
  const liveBlocks = blocks.slice(blocks.map((block) => block.is_catch_up).lastIndexOf(true) + 1);
  renderThroughput(status, liveBlocks);

  const latencies = liveBlocks.map(getLatencyMs).sort((left, right) => left - right);
  const [median, p99] = [0.5, 0.99].map((quantile) =>
    formatNumber(latencies[Math.ceil(quantile * latencies.length) - 1]),
  );
  renderTile("latency", `${median} ms`, `p99 ${p99} ms over ${liveBlocks.length} blocks`);

  const durationMs = (blocks.at(-1)?.timestamp_ms ?? 0) - (blocks[0]?.timestamp_ms ?? 0);
  renderTile(
    "failed",
    formatNumber(countFailedTerms(blocks)),
    `in the last ${formatDuration(durationMs)}`,
  );

  renderChart("latency-chart", liveBlocks, (group) => Math.max(...group.map(getLatencyMs)));
  renderChart(
    "receipt-chart",
    blocks,
    (group) => sumBlocks(group, (block) => block.receipt_count) / group.length,
  );
  const rows = blocks.slice(-TABLE_ROW_COUNT).map((block) => {
    const cells = [
      formatNumber(block.height),
      formatNumber(block.term),
      new Date(block.timestamp_ms).toISOString().slice(11, 23),
      formatNumber(block.receipt_count),
      formatBytes(block.payload_size),
      block.is_catch_up ? "catch-up" : `${formatNumber(getLatencyMs(block))} ms`,
    ];
    return createElement("tr", ...cells.map((text) => createElement("td", text)));
  });
  getElement("blocks").replaceChildren(...rows.reverse());
}

/** @param {Status} status */
export function renderStatus(status) {
  setText(
    getElement("network"),
    `Saltmarsh ${status.software_version} · network ${status.network_id.slice(0, 16)}`,
  );
  const transferCount = formatNumber(status.total_transfer_count);
  const detail = `epoch ${status.epoch}, transfers in total: ${transferCount}`;
  renderTile("height", formatNumber(status.finalized_height), detail);
  renderTile("pending", formatNumber(status.pending_transfer_count), "in this node's mempool");
}

/**
 * @param {Resources} [current] Absent if the access token may not read metrics.
 * @param {Resources} [previous]
 */
export function renderResources(current, previous) {
  if (!current) {
    for (const id of ["traffic", "disk"])
      renderTile(id, NO_VALUE, "needs a metrics or operator's token");
    return;
  }
  renderTile("disk", formatBytes(current.usedBytes), `${formatBytes(current.freeBytes)} free`);
  if (!previous || current.sentBytes < previous.sentBytes) {
    renderTile("traffic", NO_VALUE, "measuring");
    return;
  }
  const durationS = (current.timeMs - previous.timeMs) / 1000;
  const sentRate = formatBytes((current.sentBytes - previous.sentBytes) / durationS);
  const receivedRate = formatBytes((current.receivedBytes - previous.receivedBytes) / durationS);
  renderTile("traffic", `${sentRate}/s`, `${receivedRate}/s received`);
}

/**
 * Dims the sections of `source`, and shows `staleReason` in each. Without a reason, restores them.
 * @param {string} source @param {string} [staleReason]
 */
export function renderStaleness(source, staleReason = "") {
  for (const section of document.querySelectorAll(`[data-source="${source}"]`)) {
    section.classList.toggle("stale", staleReason !== "");
    const label = section.querySelector(".age") ?? section.appendChild(createElement("p"));
    label.className = "age";
    setText(label, staleReason);
  }
}

/** @param {string} readiness @param {(string | null | undefined)[]} reasons */
export function renderReadiness(readiness, reasons) {
  const text = reasons.filter(Boolean).join("\n");
  getElement("readiness").className = readiness;
  setText(getElement("readiness"), readiness.replaceAll("_", " "));
  getElement("notice").hidden = !text;
  setText(getElement("notice"), text);
}
