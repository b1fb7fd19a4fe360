// Are frames being saved, and does anybody need to act? The API decides both, and gives the list of conditions.

import { say } from "./commands.js";
import { byId, clockTime, count, element, setText } from "./page.js";
import { askForToken, get, now, post } from "./server.js";

const UNKNOWN_AFTER_S = 6;
const YES_LASTS_S = 1.5;
const PAST_SHOWN = 4;
const MARKS = { ok: "✓", info: "•", warning: "⚠", critical: "✕", unknown: "?" };
const OUT_OF_TOUCH = {
  saving: { level: "unknown", title: "Not known", detail: "This page has lost contact with beamloop. Saving does not need the page, so it may well go on." },
  action: { level: "warning", title: "Yes. This page has lost contact with beamloop", detail: "Check this computer's network, or open the page on another control machine." },
};
const NO_NEWS = { level: "unknown", title: "Not known", detail: "This page is waiting for news from beamloop." };

let situation = null;
let heardAt = now();
let listed = "";

export const worstLevel = () => (now() > heardAt + UNKNOWN_AFTER_S ? "unknown" : situation?.action.level);
export const criticalTitle = () => (worstLevel() === "critical" ? situation.conditions[0].title : "");
export const diskTimeLeftS = () => situation?.disk_time_left_s ?? null;

export async function refreshConditions() {
  take(await get("conditions"));
}

function take(found) {
  [situation, heardAt] = [found, now()];
  showConditions();
}

byId("acknowledge").addEventListener("click", () => acknowledge(situation.past[0].until_unix_s));

async function acknowledge(until_unix_s) {
  const [status, answer] = await post("conditions/acknowledge", { until_unix_s });
  if (status === 403) askForToken(answer.detail);
  if (status === 200) take(answer);
  else say("worse", `✕ The past events stay on the list. ${answer.detail}`);
}

export function showConditions() {
  const isUnknown = worstLevel() === "unknown";
  byId("conditions").classList.toggle("behind", isUnknown);
  if (!isUnknown && !situation) return;
  const { saving, action, aftermath, conditions = [] } = isUnknown ? OUT_OF_TOUCH : situation;
  const others = conditions.filter(({ severity }) => severity !== "info").length - 1;
  byId("no-sample").hidden = !conditions.some(({ code }) => code === "jet_off" || code === "no_beam");
  showAnswer("saving", saving.level === "ok" && now() > heardAt + YES_LASTS_S ? NO_NEWS : saving);
  showAnswer("action", action);
  setText("aftermath", aftermath ? `${aftermath.title} ${aftermath.detail}` : "", aftermath?.level ?? "");
  setText("other-conditions", others > 0 ? `${others} more below` : "");
  if (situation && listed !== (listed = JSON.stringify([situation.conditions, situation.past]))) showLists(situation);
}

function showAnswer(id, { level, title, detail }) {
  byId(id).className = level;
  setText(`${id}-title`, `${MARKS[level]} ${title}`);
  setText(`${id}-detail`, detail);
}

function showLists({ conditions, past }) {
  byId("conditions").hidden = !conditions.length && !past.length;
  byId("now-wrong").replaceChildren(...conditions.map(conditionItem));
  byId("past").hidden = !past.length;
  byId("past-events").replaceChildren(...past.slice(0, PAST_SHOWN).map(eventItem));
}

function conditionItem({ code, severity, since_unix_s, title, data, action, details }) {
  const line = (name, text) => element("p", {}, element("span", { className: "quiet" }, `${name} `), text);
  const item = element(
    "li",
    { className: severity },
    element("b", {}, `${MARKS[severity]} ${title}`),
    element("small", {}, ` since ${clockTime(since_unix_s)}`),
    ...(severity === "info" ? [] : [line("The data:", data), line("What to do:", action)]),
    ...details.map((detail) => element("p", { className: "quiet" }, detail)),
  );
  if (code === "data_lost" && severity !== "info") {
    item.append(element("button", { type: "button", onclick: () => acknowledge(since_unix_s) }, "Acknowledge the loss"));
  }
  item.dataset.code = code;
  return item;
}

function lossText(loss) {
  if (!loss) return " Losses are not known yet.";
  const pixels = loss.hits_without_pixels ? ` ${count(loss.hits_without_pixels)} hits have no pixels.` : "";
  const counted = (loss.frames ? ` ${count(loss.frames)} frames were not saved.` : "") + pixels;
  if (loss.uncounted) return `${counted} It is not known ${loss.frames ? "how many more" : "whether"} frames went by uncounted.`;
  return counted || " No frame was lost.";
}

function eventItem({ code, since_unix_s, until_unix_s, title, details, loss }) {
  const cost = code === "outage" ? lossText(loss) : "";
  const text = [`${clockTime(since_unix_s)} to ${clockTime(until_unix_s)}: ${title}.`, ...details].join(" ");
  return element("li", {}, text + cost);
}
