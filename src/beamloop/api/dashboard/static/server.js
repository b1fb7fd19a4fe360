// Talking to the API. The token stays in this tab, and is sent only as a header.

import { byId, setText } from "./page.js";

const ANSWER_WITHIN_MS = 5000;
const SILENCE_MS = 1500;
const MAX_CLOCK_DRIFT = 0.001;
const SLOW_OPENING_S = 0.25;
const REOPEN_AFTER_S = [0.25, 30]; // The first and the longest wait. It doubles while openings stay slow.

let reopenAfterS = REOPEN_AFTER_S[0];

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

async function send(path, options) {
  const token = sessionStorage.token;
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  const response = await fetch(`api/v1/${path}`, { signal: AbortSignal.timeout(ANSWER_WITHIN_MS), headers, ...options });
  if (response.status === 401 && token === sessionStorage.token) {
    askForToken(token ? "That token is not this cluster's." : `Enter the ${options?.method ? "" : "viewing token, or the "}steering token.`);
  }
  return response;
}

export async function get(path) {
  const response = await send(path).catch(() => Promise.reject(new Error("The API does not answer.")));
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

export const post = (path, body) => send(path, { method: "POST", body: JSON.stringify(body) });

// Runs `refresh` for ever, one at a time. A failure is already on show as staleness, or in the part that failed.
export async function every(seconds, refresh) {
  for (;;) {
    await refresh().catch((error) => console.warn(error));
    await pause(seconds);
  }
}

// Keeps a part of the page on what is chosen. Whatever belongs to another choice is cleared at once, or dropped when
// it comes, so that one epoch's answer never stands under another's name.
export function followChoice(choice, clear, load, show) {
  let current;
  let loading = null;
  return async () => {
    const asked = choice();
    if (asked !== current) clear((current = asked));
    else if (loading === asked) return;
    const loaded = await load((loading = asked));
    if (loading === asked) loading = null;
    if (asked === choice() && asked === current) show(loaded);
  };
}

// Gives each event with the time, on this page's clock, at or after which it was sent. Throws when the stream fails.
// The wait for the first event counts in every later age, so a stream that was slow to open is soon opened again.
export async function* events() {
  for (;;) yield* oneStream();
}

async function* oneStream() {
  const breaker = new AbortController();
  let timer = setTimeout(() => breaker.abort(), ANSWER_WITHIN_MS);
  let sentAt = now();
  let serverClock = null;
  let endAt = Infinity;
  try {
    const response = await send("stream", { signal: breaker.signal });
    if (!response.ok) throw new Error((await response.json()).detail);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let unread = "", part; !(part = await reader.read()).done; ) {
      clearTimeout(timer);
      timer = setTimeout(() => breaker.abort(), SILENCE_MS);
      const blocks = (unread + part.value).split("\n\n");
      unread = blocks.pop();
      for (const block of blocks.filter((text) => !text.startsWith(":"))) {
        const fields = Object.fromEntries(block.split("\n").map((line) => line.split(/: (.*)/s, 2)));
        if (serverClock === null) {
          const slow = now() - sentAt > SLOW_OPENING_S;
          if (slow) endAt = now() + reopenAfterS;
          reopenAfterS = slow ? Math.min(2 * reopenAfterS, REOPEN_AFTER_S[1]) : REOPEN_AFTER_S[0];
        }
        const passed = +fields.clock - (serverClock ?? +fields.clock);
        sentAt = Math.min(now(), sentAt + passed * (1 + MAX_CLOCK_DRIFT));
        serverClock = +fields.clock;
        yield { result: JSON.parse(fields.data), headline: JSON.parse(fields.headline), sentAt };
      }
      if (now() > endAt) return;
    }
    throw new Error("the API has ended the stream");
  } finally {
    clearTimeout(timer);
    breaker.abort();
  }
}
