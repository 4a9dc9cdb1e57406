// The table of validators, the leader, failed terms, and the warning about the quorum.

import { createElement, formatNumber, getElement, NO_VALUE, renderTile, setText } from "./dom.js";

/**
 * @typedef {{id: number, name: string, peer_address: string, api_url: string,
 *   is_connected: boolean, is_voting: boolean, build: string | null,
 *   protocol_versions: {min: number, max: number} | null, clock_offset_ms: number | null}} Validator
 * @typedef {{ended_at_ms: number, description: string}} FailedTerm
 * @typedef {{validator: number, quorum: number, protocol_version: number, max_clock_skew_ms: number,
 *   term: number | null, leader: number | null, failed_terms: FailedTerm[],
 *   validators: Validator[], finalized_height?: number}} Participation
 * @typedef {{title: string, format: (validator: Validator, participation: Participation) => string,
 *   hasWarning?: (validator: Validator, participation: Participation) => boolean}} Column
 */

/** In the order of the table's rows. */
const STATES = ["disconnected", "not voting", "voting"];
const FIRST_FOLLOWER_ID = 2 ** 31;
const MAX_NAMED_VALIDATORS = 5;
const MAX_LISTED_FAILURES = 5;

/** @type {Column[]} */
const COLUMNS = [
  {
    title: "Name",
    format: ({ id, name }, { validator }) => (id === validator ? `${name} (this validator)` : name),
  },
  { title: "ID", format: (validator) => String(validator.id) },
  { title: "State", format: formatState },
  { title: "Role", format: (validator, { leader }) => (validator.id === leader ? "leader" : "") },
  { title: "Peer address", format: (validator) => validator.peer_address },
  { title: "API URL", format: (validator) => validator.api_url },
  { title: "Build", format: (validator) => validator.build ?? NO_VALUE },
  { title: "Protocols", format: formatVersions },
  {
    title: "Clock offset",
    format: ({ clock_offset_ms: offsetMs }) =>
      offsetMs == null ? NO_VALUE : `${offsetMs > 0 ? "+" : ""}${formatNumber(offsetMs)} ms`,
    hasWarning: (validator, participation) =>
      Math.abs(validator.clock_offset_ms ?? 0) > participation.max_clock_skew_ms,
  },
];

/** @param {Validator} validator */
function getState(validator) {
  if (!validator.is_connected) return "disconnected";
  return validator.is_voting ? "voting" : "not voting";
}

/**
 * A follower has no connection to the validators' consensus, so it sees neither votes nor leaders.
 * @param {Participation} participation
 */
function isFollower({ validator }) {
  return validator >= FIRST_FOLLOWER_ID;
}

/** @param {Validator} validator @param {Participation} participation */
function formatState(validator, participation) {
  return isFollower(participation) ? NO_VALUE : getState(validator);
}

/** @param {Validator} validator */
function formatVersions({ protocol_versions: versions }) {
  if (!versions) return NO_VALUE;
  return versions.min === versions.max ? `${versions.min}` : `${versions.min} to ${versions.max}`;
}

/**
 * Returns a warning if more than half of the tolerated number of validators do not vote.
 * @param {Participation} participation
 */
export function describeQuorumRisk(participation) {
  if (isFollower(participation)) return undefined;
  const { quorum, validators } = participation;
  const absent = validators.filter((validator) => getState(validator) !== "voting");
  const spareCount = validators.length - absent.length - quorum;
  if (2 * absent.length <= validators.length - quorum) return undefined;
  const names = absent.slice(0, MAX_NAMED_VALIDATORS).map(({ name }) => name);
  if (absent.length > names.length) names.push(`and ${absent.length - names.length} more`);
  const failures = spareCount === 0 ? "one more failure" : `${spareCount + 1} more failures`;
  const risk = spareCount < 0 ? "" : `The quorum is at risk: ${failures} would stop finality. `;
  return `${risk}Not voting: ${names.join(", ")}.`;
}

/**
 * Changes only the cells that differ, so that selected text stays selected.
 * @param {Validator[]} validators @param {Participation} participation
 */
function renderRows(validators, participation) {
  const body = /** @type {HTMLTableSectionElement} */ (getElement("validators"));
  const headings = getElement("validator-columns");
  if (!headings.firstChild) {
    headings.append(...COLUMNS.map(({ title }) => createElement("th", title)));
  }
  while (body.rows.length > validators.length) body.deleteRow(-1);
  for (const [rowIndex, validator] of validators.entries()) {
    const row = body.rows[rowIndex] ?? body.insertRow();
    row.dataset.state = formatState(validator, participation);
    for (const [columnIndex, column] of COLUMNS.entries()) {
      const cell = row.cells[columnIndex] ?? row.insertCell();
      cell.dataset.title = column.title;
      cell.classList.toggle("warning", column.hasWarning?.(validator, participation) ?? false);
      setText(cell, column.format(validator, participation));
    }
  }
}

/** @param {Participation} participation */
function renderLeader({ term, leader: id, protocol_version: version, quorum, validators }) {
  const leader = validators.find((validator) => validator.id === id);
  const hasQuorum = validators.filter((validator) => validator.is_voting).length >= quorum;
  const details = [
    leader && !leader.is_voting && getState(leader),
    leader?.is_voting && !hasQuorum && "lacks a quorum",
    term != null && `term ${formatNumber(term)}`,
    `protocol version ${version}`,
  ];
  renderTile("leader", leader?.name ?? NO_VALUE, details.filter(Boolean).join(", "));
}

/**
 * Names no successor: a term also ends without a failure, so the current leader need not be one.
 * @param {Participation} participation
 */
function renderFailedTerms(participation) {
  const failures = participation.failed_terms.slice(0, MAX_LISTED_FAILURES);
  const sentences = failures.map(({ ended_at_ms: endedAtMs, description }) => {
    const time = new Date(endedAtMs).toISOString().slice(0, 19).replace("T", " ");
    return `${time} UTC: ${description}`;
  });
  if (participation.finalized_height == null) sentences.push("Not available during recovery.");
  if (sentences.length === 0) sentences.push("None since this node started.");
  const list = getElement("failures");
  if (list.textContent !== sentences.join("")) {
    list.replaceChildren(...sentences.map((sentence) => createElement("li", sentence)));
  }
}

/** @param {Participation} participation @param {Validator[][]} groups By state. */
function renderVotes({ quorum, validators }, groups) {
  const legend = STATES.map((state, index) => {
    const label = createElement("span", `${groups[index].length} ${state}`);
    label.dataset.state = state;
    return label;
  });
  getElement("legend").replaceChildren(...legend.reverse());
  const connectedCount = validators.length - groups[0].length;
  renderTile(
    "voting",
    `${groups[2].length} of ${validators.length}`,
    `${connectedCount} of ${validators.length} connected, ${quorum} needed`,
  );
}

/** @param {Participation} participation */
export function renderValidators(participation) {
  const { validators } = participation;
  const groups = STATES.map((state) => validators.filter((other) => getState(other) === state));
  renderRows(groups.flat(), participation);
  renderLeader(participation);
  renderFailedTerms(participation);
  let name = "Follower";
  if (isFollower(participation)) {
    renderTile("voting", NO_VALUE, "a follower sees no votes");
  } else {
    renderVotes(participation, groups);
    name =
      validators.find(({ id }) => id === participation.validator)?.name ??
      `Validator ${participation.validator}`;
  }
  document.title = `${name} · Saltmarsh`;
  setText(getElement("validator-name"), name);
}
