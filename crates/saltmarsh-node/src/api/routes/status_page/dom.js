// Writes text into the page. Every string becomes a text node, never markup.

export const NO_VALUE = "–";

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {...(Node | string)} children */
export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

/** @param {number} value */
export function formatNumber(value, maximumFractionDigits = 0) {
  return Number.isFinite(value)
    ? value.toLocaleString("en-US", { maximumFractionDigits })
    : NO_VALUE;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const unitsMs = { day: 86_400_000, hour: 3_600_000, minute: 60_000, second: 1000 };
  const [unit, unitMs] = Object.entries(unitsMs).find(([, unitMs]) => durationMs >= 2 * unitMs) ?? [
    "second",
    1000,
  ];
  return Math.floor(durationMs / unitMs).toLocaleString("en-US", {
    style: "unit",
    unit,
    unitDisplay: "long",
  });
}

/**
 * Leaves equal text alone, because replacing it would clear the user's selection.
 * @param {Element} element @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} id @param {string} value @param {string} detail */
export function renderTile(id, value, detail) {
  setText(getElement(id), value);
  setText(getElement(`${id}-detail`), detail);
}
