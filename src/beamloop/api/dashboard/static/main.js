// The page holds the newest result that it has met, whichever API process sent it, and ages it on its own timer.

import { showAdvice } from "./advice.js";
import { STRIP_CELLS, showAnswer, showFreshness, showStrips, showSummary } from "./answer.js";
import { drawKnobs } from "./charts.js";
import { say } from "./commands.js";
import { setUpComparison } from "./compare.js";
import { setUpDiffraction } from "./diffraction.js";
import { setUpEnough } from "./enough.js";
import { showBest, showEpochs } from "./epochs.js";
import { showNodes } from "./nodes.js";
import { byId, inView } from "./page.js";
import { events, every, get, now } from "./server.js";
import { setUpSteering, showSetting } from "./steering.js";
import { showTags } from "./tags.js";
import { setUpTimeline } from "./timeline.js";
import { refreshUserMetrics, showUserMetrics } from "./user-metrics.js";

const REDRAW_MS = 200;
const TARGET_INDEXED = +new URLSearchParams(location.search).get("target") || 100000;

const cards = new Map();
let held = null;
let connected = false;
let trouble = "connecting";
let drawn = null;
let cardsVersion = 0;
let instrument = null;
let best = null;

function redraw() {
  showFreshness(held, held && now() - held.sentAt, connected, trouble);
  if (!held || held === drawn) return;
  showAnswer(held, cards.get(held.result.verdict.against)?.result, cards.get(held.result.epoch)?.news ?? []);
  showTags(held.result, cards);
  showUserMetrics(held.result);
  showSetting(held.result);
  showAdvice(held.result);
  showBest(cards.get(best)?.result, held.result);
  drawn = held;
}

// Versions, epochs and knobs all start again with a new cluster, and what was typed was meant for the old one.
function beginAnew() {
  sessionStorage.newExperiment = "yes";
  location.reload();
  return new Promise(() => {});
}

async function follow() {
  try {
    for await (const event of events()) {
      connected = true;
      if (held && event.result.experiment !== held.result.experiment) return beginAnew();
      if (!held || event.result.version > held.result.version) held = event;
    }
  } catch (error) {
    trouble = error.name === "Error" ? error.message : "the API does not answer";
  } finally {
    connected = false;
  }
}

async function refreshEpochs() {
  if (!instrument) setUpSteering((instrument = await get("instrument")).knobs);
  for (const card of await get(`cards?since=${cardsVersion}`)) {
    cards.set(card.result.epoch, card);
    cardsVersion = Math.max(cardsVersion, card.result.version);
  }
  drawn = null;
  // Masks and thresholds join the setting once somebody has changed them.
  const settings = [instrument.knobs, ...[...cards.values()].map(({ result }) => result.setting)];
  const knobs = [...new Set(settings.flatMap(Object.keys))];
  showEpochs([...cards.values()], knobs, best);
  if (held && inView(byId("knob-charts"))) drawKnobs([...cards.values()].filter(({ passing }) => !passing), knobs, held.result);
}

function newestFrameS() {
  const { frame_times, first_frame, edge, leap } = held.result;
  const [frame, unixS] = frame_times.at(-1) ?? [first_frame, 0];
  const laterS = leap ? 0 : (first_frame + edge.coverage.captured - frame) / instrument.rate_hz;
  return Math.max([...cards.values()].at(-1)?.ended_unix_s ?? 0, unixS + laterS);
}

async function refreshSummary() {
  if (!cards.size) return;
  const summary = await get(`epochs/${[...cards.keys()].at(-1)}/summary?target_indexed=${TARGET_INDEXED}`);
  best = summary.best_epoch;
  showSummary(summary);
}

async function refreshNodes() {
  const nodes = await get("nodes").catch(() => null);
  document.body.classList.toggle("disconnected", !nodes);
  if (nodes) showNodes(nodes);
}

// A slow answer does not hold up the next look, which may find that another epoch is wanted.
function whileInView(id, refresh) {
  setInterval(() => held && instrument && inView(byId(id)) && refresh().catch(console.warn), 1000);
}

if (sessionStorage.newExperiment) say("mixed", "Another experiment has begun at this address. The page now shows that one.");
sessionStorage.removeItem("newExperiment");

setInterval(redraw, REDRAW_MS);
document.addEventListener("visibilitychange", redraw);
every(0.3, follow);
every(1, refreshEpochs);
every(1, refreshSummary);
every(1, refreshUserMetrics);
every(2, refreshNodes);
every(1, async () => held && inView(byId("coverage")) && showStrips(await get(`timeline?seconds=${STRIP_CELLS}`)));
const refreshTimeline = setUpTimeline(cards, newestFrameS);
every(1, async () => held && instrument && inView(byId("timeline")) && refreshTimeline());
whileInView("comparison", setUpComparison(cards));
whileInView("enough", setUpEnough(() => [...cards.keys()].at(-1), cards));
whileInView("detector", setUpDiffraction(() => [...cards.keys()].at(-1)));
