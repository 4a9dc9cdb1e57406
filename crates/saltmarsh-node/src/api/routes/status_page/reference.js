// Converts a reference as a user types it to its UUID, like `parse_reference` in the SDK.

export const UUID_PATTERN = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{32}";
const PART_SEPARATOR = "\u001f";

/**
 * Returns the 32 digits of `text`, or undefined unless it is a UUID.
 * @param {string} text
 */
export function parseUuid(text) {
  const uuid =
    text
      .match(/^(?:urn:uuid:(.{36})|\{(.{36})\})$/)
      ?.slice(1)
      .find(Boolean) ?? text;
  const isUuid = new RegExp(`^(${UUID_PATTERN})$`, "i").test(uuid);
  return isUuid ? uuid.replaceAll("-", "").toLowerCase() : undefined;
}

/**
 * Removes the leading zeros and the final `.0` that spreadsheets change.
 * @param {string} text
 */
function normalizeNumber(text) {
  const digits = text.replace(/\.0$/, "");
  return /^\d*$/.test(digits) && digits.length !== 32 ? digits.replace(/^0+/, "") : text;
}

/**
 * Returns the 32 digits of the reference that `text` stands for.
 * @param {string} text
 */
export async function parseReference(text) {
  const normalized = text.split(PART_SEPARATOR).map(normalizeNumber).join(PART_SEPARATOR);
  const uuid = parseUuid(normalized);
  if (uuid) return uuid;
  if (!isSecureContext) throw new RangeError("a text reference needs HTTPS");
  const input = new TextEncoder().encode(`SM1:TREF${normalized.normalize("NFKC")}`);
  const bytes = new Uint8Array(await crypto.subtle.digest("SHA-256", input), 0, 16);
  // Version 8, and the variant of RFC 9562.
  bytes[6] = (bytes[6] & 0x0f) | 0x80;
  bytes[8] = (bytes[8] & 0x3f) | 0x80;
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
