// Talking to the API. The token stays in this tab, and is sent only as a header.
//
// A browser opens six connections to one server, for all its tabs together. The tabs share one stream and three lanes
// for their questions, and a trial holds one. So one is always free for Stop.

import { byId, setText } from "./page.js";

export const ANSWER_WITHIN_MS = 5000;
const NO_ANSWER = "No answer came in time."; // The API may be busy with this question alone, while results still come.
// What waits for the ledger or for the store holds up only its like.
const LANES = { ledger: /\/(summary|plots|hit|completeness|against)\b|^(user-metrics|logbook|glimpse|live|map)/, results: /^(cards|timeline|history|instrument|epochs\/\d+$)/, control: /./ };

export const now = () => performance.now() / 1000;
export const pause = (seconds) => new Promise((resume) => setTimeout(resume, 1000 * seconds));

export function askForToken(why) {
  setText("sign-in-why", why);
  if (!byId("sign-in").open) byId("sign-in").showModal();
}

byId("sign-in").addEventListener("submit", () => {
  sessionStorage.token = byId("token").value.replace(/[^!-~]/g, "");
  byId("token").value = "";
});

export async function send(path, options) {
  const token = sessionStorage.token;
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  const response = await fetch(`api/v1/${path}`, { signal: AbortSignal.timeout(ANSWER_WITHIN_MS), headers, ...options });
  if (token !== sessionStorage.token) return response;
  if (response.status === 401) {
    // A mistyped token gives way to the one that worked.
    if (sessionStorage.goodToken) sessionStorage.token = sessionStorage.goodToken;
    askForToken(token ? "That token is not this cluster's." : `Enter the ${options?.method ? "" : "viewing token, or the "}steering token.`);
  } else if (token && response.ok) sessionStorage.goodToken = token;
  return response;
}

// The status and the body. It is 503 also if nothing came, or something that is not beamloop's.
async function exchange(path, options) {
  try {
    const response = await send(path, options);
    return [response.status, await response.json()];
  } catch {
    return [503, { detail: NO_ANSWER }];
  }
}

export async function get(path) {
  const lane = Object.keys(LANES).find((name) => LANES[name].test(path));
  const [status, body] = await navigator.locks
    .request(`lane ${lane}`, { signal: AbortSignal.timeout(ANSWER_WITHIN_MS) }, () => exchange(path))
    .catch(() => [503, { detail: NO_ANSWER }]);
  if (status !== 200) throw new Error(body.detail);
  return body;
}

// `breaker` may cut the wait short.
export function post(path, body, breaker = new AbortController()) {
  const timer = setTimeout(() => breaker.abort(), ANSWER_WITHIN_MS);
  return exchange(path, { method: "POST", body: JSON.stringify(body), signal: breaker.signal }).finally(() => clearTimeout(timer));
}

// Runs `refresh` for ever, one at a time. A failure is already on show as staleness, or in the part that failed.
export async function every(seconds, refresh) {
  for (;;) {
    await refresh().catch((error) => console.warn(error));
    await pause(seconds);
  }
}

// Keeps a part of the page on what is chosen. Whatever belongs to another choice is cleared at once, or dropped when
// it comes, so that one epoch's answer never stands under another's name. The result says whether it showed anything.
export function followChoice(choice, clear, load, show) {
  let current;
  let loading = null;
  return async () => {
    const asked = choice();
    if (asked !== current) clear((current = asked));
    else if (loading === asked) return false;
    const loaded = await load((loading = asked));
    if (loading === asked) loading = null;
    if (asked !== choice() || asked !== current) return false;
    show(loaded);
    return true;
  };
}
