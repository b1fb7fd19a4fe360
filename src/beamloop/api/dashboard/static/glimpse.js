// A glimpse of the newest frames, shown only while results are stale. It is one plain line, so it never passes for one.

import { byId, count, setText } from "./page.js";
import { get, now } from "./server.js";

const SHOWN_FOR_S = 2;

let latest = null;

const about = (share) => (share === null ? "unknown" : `about ${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`);
const isStale = () => document.body.classList.contains("stale");

export async function refreshGlimpse() {
  if (!isStale() || document.hidden || byId("sign-in").open) return;
  const askedAt = now();
  latest = { ...(await get("glimpse")), askedAt };
}

export function showGlimpse() {
  byId("glimpse").hidden = !(isStale() && latest?.frames && latest.age_s + now() - latest.askedAt < SHOWN_FOR_S);
  if (byId("glimpse").hidden) return;
  const figures = `hit rate ${about(latest.hit_rate)}, yield ${about(latest.yield)}`;
  setText("glimpse", `Rough figures from the newest ${count(latest.frames)} frames, whatever their setting: ${figures}.`);
}
