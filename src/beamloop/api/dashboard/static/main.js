// The page holds the newest result that it has met, whichever API process sent it, and ages it on its own timer.

import { showAdvice } from "./advice.js";
import { STRIP_CELLS, showAnswer, showFreshness, showStrips, showSummary } from "./answer.js";
import { drawKnobs } from "./charts.js";
import { say } from "./commands.js";
import { setUpComparison } from "./compare.js";
import { refreshConditions, showConditions } from "./conditions.js";
import { setUpDiffraction } from "./diffraction.js";
import { setUpEnough } from "./enough.js";
import { leaveOutBefore, showBest, showEpochs } from "./epochs.js";
import { refreshGlimpse, showGlimpse } from "./glimpse.js";
import { setUpLiveView } from "./live.js";
import { refreshLogbook } from "./logbook.js";
import { startMap } from "./map.js";
import { showNodes } from "./nodes.js";
import { byId, inView } from "./page.js";
import { every, get, now } from "./server.js";
import { setUpSteering, showSetting } from "./steering.js";
import { connection, followStream } from "./stream.js";
import { showTags } from "./tags.js";
import { setUpTimeline } from "./timeline.js";
import { refreshUserMetrics, showUserMetrics } from "./user-metrics.js";

const REDRAW_MS = 200;
const BEHIND_AFTER_S = 3;
const TARGET_INDEXED = +new URLSearchParams(location.search).get("target") >>> 0;
// A program that steers can open tens of thousands of epochs, which take a browser many seconds. 0 is all.
const SHOWN_EPOCHS = +(new URLSearchParams(location.search).get("epochs") ?? 1500) >>> 0;
const ANOTHER_EXPERIMENT = "Another experiment has begun at this address. The page now shows that one.";
const ANOTHER_PAST = "The cluster has gone back to a backup, so the numbers of later epochs are used again.";

const cards = new Map();
let held = null;
let drawn = null;
let cardsVersion = 0;
let instrument = null;
let summary = null;
let starred; // The best epoch's result, if it is too old to have a card.
let stretches = [];
let steadyEpoch; // The newest.
let leaving = false;
const refreshedAt = new Map(); // By the selector of a part that has a source of its own.

function redraw() {
  showFreshness(held, held && now() - held.sentAt, connection());
  showGlimpse();
  showConditions();
  for (const [selector, at] of refreshedAt) {
    for (const part of document.querySelectorAll(selector)) part.classList.toggle("behind", now() - at > BEHIND_AFTER_S);
  }
  if (!held) return;
  const before = cards.get(held.result.verdict.against)?.result;
  showSetting(held, before);
  if (held === drawn) return;
  const { result } = (drawn = held);
  showAnswer(held, before, cards.get(result.epoch)?.news ?? []);
  showTags(result, cards);
  showUserMetrics(result);
  showAdvice(result);
  showBest(cards.get(summary?.best_epoch)?.result ?? starred, held, before);
  showSummary(summary, result, TARGET_INDEXED > 0);
  showStrips(stretches, result.epoch);
  byId("detector").classList.toggle("earlier", result.kind !== "steady" && !byId("detector-epoch").value);
  if (result.kind === "steady" && steadyEpoch !== result.epoch) {
    steadyEpoch = result.epoch;
    if (instrument && inView(byId("detector"))) refreshDiffraction().catch(console.warn);
  }
}

function take(event) {
  if (leaving) return;
  const [{ experiment, version, epoch, run }, before] = [event.result, held?.result];
  if (!before) held = event;
  else if (experiment !== before.experiment) beginAnew(ANOTHER_EXPERIMENT);
  else if (version <= before.version) return;
  else if (epoch < before.epoch || (epoch === before.epoch && run !== before.run)) beginAnew(ANOTHER_PAST);
  else held = event;
}

// The numbers of epochs mean others from now on, and what was typed was meant for the old ones.
function beginAnew(why) {
  leaving = sessionStorage.begunAnew = why;
  location.reload();
}

// A part turns grey while `refresh` fails, hangs or gives false.
function dated(selector, refresh) {
  refreshedAt.set(selector, now());
  return async () => {
    const askedAt = now();
    if (!document.hidden && (await refresh()) !== false) refreshedAt.set(selector, askedAt);
  };
}

const beginning = (result) => result && JSON.stringify([result.experiment, result.kind, result.run, result.first_frame]);

async function refreshEpochs() {
  if (!instrument) setUpSteering((instrument = await get("instrument")));
  const changed = await get(`cards?since=${cardsVersion}&last=${SHOWN_EPOCHS}`);
  // An epoch joins the others only if the cluster still has the newest of them.
  const newest = [...cards.values()].at(-1)?.result;
  if (newest && changed.some(({ result }) => beginning(result) !== beginning(cards.get(result.epoch)?.result))) {
    const found = await get(`epochs/${newest.epoch}`);
    if (beginning(found) !== beginning(newest)) return beginAnew(found.experiment === newest.experiment ? ANOTHER_PAST : ANOTHER_EXPERIMENT);
  }
  for (const card of changed) {
    cards.set(card.result.epoch, card);
    cardsVersion = Math.max(cardsVersion, card.result.version);
  }
  const first = SHOWN_EPOCHS && [...cards.keys()].at(-1) - SHOWN_EPOCHS;
  for (const epoch of cards.keys()) if (epoch < first) cards.delete(epoch);
  if (first >= 0 && SHOWN_EPOCHS) leaveOutBefore(first, SHOWN_EPOCHS);
  drawn = null;
  // Masks and thresholds join the setting once somebody has changed them.
  const settings = [instrument.knobs, ...[...cards.values()].map(({ result }) => result.setting)];
  const knobs = [...new Set(settings.flatMap(Object.keys))];
  showEpochs([...cards.values()], knobs, summary?.best_epoch);
  if (held && inView(byId("knob-charts"))) drawKnobs([...cards.values()].filter(({ passing }) => !passing), knobs, held.result);
}

function newestFrameS() {
  const { frame_times, first_frame, edge, leap } = held.result;
  const [frame, unixS] = frame_times.at(-1) ?? [first_frame, 0];
  const laterS = leap ? 0 : (first_frame + edge.coverage.captured - frame) / (held.result.rate_hz ?? instrument.rate_hz);
  return Math.max([...cards.values()].at(-1)?.ended_unix_s ?? 0, unixS + laterS);
}

const newestEpoch = () => (cards.size || steadyEpoch !== undefined ? Math.max(steadyEpoch ?? 0, [...cards.keys()].at(-1) ?? 0) : undefined);

async function refreshSummary() {
  if (newestEpoch() === undefined) return;
  const found = await get(`epochs/${newestEpoch()}/summary?target_indexed=${TARGET_INDEXED || 1}`);
  const isOld = found.best_epoch !== null && found.best_epoch < cards.keys().next().value;
  [starred, summary] = [isOld ? await get(`epochs/${found.best_epoch}`) : undefined, found];
  drawn = null;
}

async function refreshStrips() {
  if (!held || !inView(byId("coverage"))) return false;
  stretches = await get(`timeline?seconds=${STRIP_CELLS}`);
}

async function refreshNodes() {
  const nodes = await get("conditions/nodes").catch(() => null);
  document.body.classList.toggle("disconnected", !nodes);
  if (nodes) showNodes(nodes);
}

// A slow answer does not hold up the next look, which may find that another epoch is wanted.
function whileInView(id, refresh) {
  const look = dated(`#${id}`, refresh);
  setInterval(() => held && instrument && inView(byId(id)) && look().catch(console.warn), 1000);
}

if (sessionStorage.begunAnew) say("mixed", sessionStorage.begunAnew);
sessionStorage.removeItem("begunAnew");

const refreshDiffraction = setUpDiffraction(newestEpoch);
const refreshTimeline = setUpTimeline(cards, newestFrameS);
setInterval(redraw, REDRAW_MS);
document.addEventListener("visibilitychange", redraw);
followStream(take);
every(1, dated("#epochs, #knob-charts, #timeline", refreshEpochs));
every(1, dated("#best, #use-best, #insight", refreshSummary));
every(1, dated("#user-metrics", refreshUserMetrics));
every(1, dated(".strip", refreshStrips));
every(0.4, refreshConditions);
every(2, refreshNodes);
every(0.5, refreshLogbook);
every(0.5, refreshGlimpse);
every(1, async () => held && instrument && inView(byId("timeline")) && refreshTimeline());
startMap(byId("shot-map"));
whileInView("live-view", setUpLiveView());
whileInView("comparison", setUpComparison(cards));
whileInView("enough", setUpEnough(() => [...cards.keys()].at(-1), cards));
whileInView("detector", refreshDiffraction);
