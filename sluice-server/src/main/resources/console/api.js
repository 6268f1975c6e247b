// Requests to the coordinator that serves the page.

/** Longer than a coordinator waits for another one. */
const TIMEOUT_MILLIS = 4000;

/** fetch refuses a relative URL if that of the page has credentials. @param {string} path */
export function resolveUrl(path) {
  return new URL(path, location.origin + location.pathname);
}

/**
 * Returns the response's body, or throws an error with a message for the user.
 * @param {string} path
 */
export async function fetchJson(path, method = "GET") {
  let response, text;
  try {
    response = await fetch(resolveUrl(path), { method, signal: AbortSignal.timeout(TIMEOUT_MILLIS) });
    text = await response.text();
  } catch {
    throw new Error("The coordinator does not answer");
  }
  if (response.ok) return JSON.parse(text);
  // A load balancer has error pages of its own.
  const isErrorLine = response.headers.get("Content-Type") === "application/x-ndjson";
  const message = isErrorLine ? JSON.parse(text).message : `The coordinator does not answer: HTTP status ${response.status}`;
  throw new Error(response.status === 401 ? `Sign-in failed: ${message}. Reload the page to sign in` : message, { cause: response.status });
}
