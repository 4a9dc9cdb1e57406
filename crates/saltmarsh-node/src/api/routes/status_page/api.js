// Requests to the validator's API, with the user's access token.

export const REQUEST_TIMEOUT_MS = 5000;
export const TOKEN_KEY = "saltmarsh-access-token";

export class HttpError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {string} path */
export async function fetchText(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    headers: token ? { authorization: `Bearer ${token}` } : {},
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) {
    // A proxy's error page is not JSON.
    const body = await response.json().catch(() => undefined);
    const message = body?.message ?? `The request failed with HTTP status ${response.status}.`;
    throw new HttpError(response.status, message);
  }
  return response.text();
}

/** @param {string} path */
export async function fetchJson(path) {
  return JSON.parse(await fetchText(path));
}
