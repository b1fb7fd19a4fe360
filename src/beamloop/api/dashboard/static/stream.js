// The stream of results. One tab of the browser reads it, and passes on to the others what it hears.

import { ANSWER_WITHIN_MS, every, now, send } from "./server.js";

const SILENCE_S = 1.5;
const TAKE_OVER_AFTER_MS = ANSWER_WITHIN_MS + 1000; // From a tab that holds the stream and passes nothing on.
const MAX_CLOCK_DRIFT = 0.001;
const MAX_DRIFTED_S = 0.02; // What has been put down to drift may be a delay that lasts. A new stream tells.
const SLOW_OPENING_S = 0.25;
const REOPEN_AFTER_S = [0.25, 30]; // The first and the longest wait. It doubles while openings stay slow.

let reopenAfterS = REOPEN_AFTER_S[0];
let heardAt = -Infinity;
let trouble = "connecting";

export const connection = () => ({ connected: now() - heardAt < SILENCE_S, trouble });

// `take` is given each event, perhaps again, with the time on this page's clock at or after which it was sent.
export function followStream(take) {
  const tabs = new BroadcastChannel("stream");
  tabs.onmessage = ({ data: { event, ageS, postedMs } }) => {
    const onItsWayS = Math.abs(Date.now() - postedMs) / 1000;
    heardAt = now() - onItsWayS;
    take({ ...event, sentAt: heardAt - ageS });
  };
  async function read(ousted) {
    try {
      for (;;) {
        for await (const event of oneStream(ousted)) {
          heardAt = now();
          tabs.postMessage({ event, ageS: now() - event.sentAt, postedMs: Date.now() });
          take(event);
        }
      }
    } catch (error) {
      trouble = error.name === "Error" ? error.message : "the API does not answer";
      if (!ousted.aborted) heardAt = -Infinity;
    }
  }
  let steal = false;
  every(0.3, async () => {
    const ousting = new AbortController();
    const options = steal ? { steal } : { signal: AbortSignal.timeout(TAKE_OVER_AFTER_MS) };
    steal = false;
    await navigator.locks
      .request("stream", options, () => read(ousting.signal))
      .catch((error) => {
        ousting.abort();
        steal = error.name === "TimeoutError" && 1000 * (now() - heardAt) > TAKE_OVER_AFTER_MS;
      });
  });
}

// Gives the newest event whenever anything comes, and throws when the stream fails. The wait for the first event
// counts in every later age, so a stream that was slow to open is soon ended.
async function* oneStream(ousted) {
  const breaker = new AbortController();
  let timer = setTimeout(() => breaker.abort(), ANSWER_WITHIN_MS);
  let sentAt = now();
  let serverClock = null;
  let endAt = Infinity;
  let driftedS = 0;
  let newest = null;
  try {
    const response = await send("stream", { signal: breaker.signal });
    if (!response.ok) throw new Error((await response.json()).detail);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let unread = "", part; !(part = await reader.read()).done && !ousted.aborted; ) {
      clearTimeout(timer);
      timer = setTimeout(() => breaker.abort(), 1000 * SILENCE_S);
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
        const undrifted = sentAt + passed;
        sentAt = Math.min(now(), undrifted + passed * MAX_CLOCK_DRIFT);
        driftedS = Math.max(driftedS + sentAt - undrifted, 0);
        serverClock = +fields.clock;
        // What is allowed for drift counts as age: twice, since the clocks may as well have drifted the other way.
        newest = { result: JSON.parse(fields.data), headline: JSON.parse(fields.headline), sentAt: sentAt - 2 * driftedS };
      }
      if (newest) yield newest;
      if (now() > endAt || driftedS > MAX_DRIFTED_S) return;
    }
    throw new Error("the API has ended the stream");
  } finally {
    clearTimeout(timer);
    breaker.abort();
  }
}
