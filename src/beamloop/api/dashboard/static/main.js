// The page holds the newest result that it has met, whichever API process sent it, and ages it on its own timer.

import { showAnswer, showFreshness, showStrips, showSummary } from "./answer.js";
import { drawKnobs, drawTimeline } from "./charts.js";
import { setUpDiffraction } from "./diffraction.js";
import { setUpComparison, showBest, showEpochs } from "./epochs.js";
import { showNodes } from "./nodes.js";
import { byId, inView } from "./page.js";
import { events, every, get, now } from "./server.js";
import { setUpSteering, showSetting } from "./steering.js";

const REDRAW_MS = 200;
const TIMELINE_S = 300;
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
  showFreshness(held, held && held.result.edge.age_s + now() - held.sentAt, connected, trouble);
  if (!held || held === drawn) return;
  showAnswer(held, cards.get(held.result.verdict.against)?.result);
  showSetting(held.result);
  showBest(cards.get(best)?.result, held.result);
  drawn = held;
}

async function follow() {
  try {
    for await (const event of events()) {
      connected = true;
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
  if (held && inView(byId("knob-charts"))) drawKnobs([...cards.values()], knobs, held.result);
}

async function refreshTimeline() {
  const stretches = await get(`timeline?seconds=${TIMELINE_S}`);
  showStrips(stretches);
  drawTimeline(stretches, cards);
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

function whileInView(id, refresh) {
  every(1, async () => held && inView(byId(id)) && refresh());
}

setInterval(redraw, REDRAW_MS);
document.addEventListener("visibilitychange", redraw);
every(0.3, follow);
every(1, refreshEpochs);
every(1, refreshSummary);
every(2, refreshNodes);
whileInView("timeline", refreshTimeline);
whileInView("comparison", setUpComparison(cards));
whileInView("detector", setUpDiffraction(() => [...cards.keys()].at(-1)));
