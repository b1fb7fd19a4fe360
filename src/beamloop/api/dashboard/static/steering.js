// The steering form. A move is issued against the epoch that was on show when the person began to edit it, so that it
// is rejected if somebody else has changed anything since. Only a deliberate press sends one.

import { isOwn, say, submit } from "./commands.js";
import { targetOf } from "./entry.js";
import { WITHOUT_A_MOVE, byId, element, knobValue, positionText, settingText } from "./page.js";
import { get, pause } from "./server.js";
import { beginTrial } from "./trial.js";

const READ_REJECTION_S = 2;

const rows = new Map();
let shown = null;
let stops = 0;
let seenEpoch = null; // The newest that the person knew of when they filled in the form. Null while it is empty.

const filled = () => [...rows].filter(([, { input }]) => input.value.trim());
const send = (fields) => submit(fields, () => shown);
const against = (epoch) => ({ epoch, ...(shown.experiment && { experiment: shown.experiment }) });

// Stop works before anything else has loaded.
byId("stop").addEventListener("click", () => {
  stops += 1;
  send({ epoch: shown?.epoch ?? 0, stop: true });
});
byId("confirm").addEventListener("click", () => send({ ...against(shown.epoch), confirm: true }));
byId("steer").addEventListener("submit", (event) => {
  event.preventDefault();
  move();
});
byId("try").addEventListener("click", tryIt);
byId("reindex").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [geometry, cell] = await Promise.all(["geometry", "cell"].map((name) => byId(`reindex-${name}`).files[0]?.text()));
  if ((await reindex({ geometry, cell }))?.status === "accepted") byId("reindex").reset();
});
// The second click of a double click, and the repeats of a key that is held down, press nothing.
byId("steering").addEventListener("click", (event) => event.detail > 1 && event.target.closest("button") && ignore(event), true);
document.addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && ignore(event), true);

function ignore(event) {
  event.preventDefault();
  event.stopPropagation();
}

// `correction` may have the text of a `geometry` or a `cell`.
export function reindex(correction) {
  if (!shown) return say("worse", "✕ Nothing was sent. There is no result yet.");
  return send({ ...against(shown.epoch), reindex: correction });
}

export function setUpSteering(knobs) {
  for (const [knob, limits] of Object.entries(knobs).filter(([, limits]) => limits)) {
    const readback = element("b", {});
    // A field of type "number" drops the characters that it dislikes, and changes under the mouse wheel.
    const input = element("input", { type: "text", name: knob, placeholder: limits.join(" to "), autocomplete: "off", spellcheck: false });
    input.addEventListener("input", () => {
      input.ariaInvalid = null;
      seenEpoch = filled().length ? (seenEpoch ?? shown?.epoch ?? null) : null;
    });
    byId("knobs").append(element("label", {}, element("span", {}, knob), readback, input));
    rows.set(knob, { readback, input });
  }
  byId("steer").hidden = !rows.size;
}

export function showSetting(result) {
  shown = result;
  if (filled().length) seenEpoch ??= result.epoch;
  byId("confirm").hidden = !result.warnings.some((warning) => warning.startsWith("manual:"));
  for (const [knob, { readback }] of rows) readback.textContent = positionText(result, knob);
}

// Fills in every knob, so that Move leads to that setting whatever is changed meanwhile. Nothing moves until then.
export function propose({ epoch, setting }) {
  const differs = (knob) => setting[knob] !== shown.setting[knob];
  const elsewhere = shown.kind !== "steady" || [...rows.keys()].some((knob) => knob in setting && differs(knob));
  for (const [knob, { input }] of rows) Object.assign(input, { value: elsewhere ? (setting[knob] ?? "") : "", ariaInvalid: null });
  seenEpoch = elsewhere ? shown.epoch : null;
  const others = Object.keys({ ...shown.setting, ...setting })
    .filter((knob) => !rows.has(knob) && differs(knob))
    .map((knob) => `${knob} ${knobValue(setting[knob])}`);
  const form = elsewhere ? `The form has the knobs of epoch ${epoch}. Press Move to go there.` : `The form's knobs are already as in epoch ${epoch}.`;
  say("same", others.length ? `${form} It also had ${others.join(", ")}: set that with beamloop steer.` : form);
  // The form itself takes the focus, since a further Enter on Move or in a field would send it.
  byId("steer").focus();
}

async function move() {
  if (!filled().length) return say("same", "Enter a new value for at least one knob.");
  if (!shown) return say("worse", "✕ Nothing was sent. There is no result yet, so the setting is not known.");
  const result = shown;
  const typed = filled().map(([, { input }]) => [input, input.value]);
  const targets = readTargets(result.setting);
  if (!targets) return;
  // A knob that is there already is left alone: it may be one that a person sets, or one with a long lag.
  const changes = targets.filter(([knob, value]) => value !== result.setting[knob]);
  byId("move").disabled = true;
  const [stopsBefore, seen] = [stops, seenEpoch];
  const epoch = (await holdsNoNews(result)) ? result.epoch : seen;
  // A Stop that was pressed during that wait has the last word.
  const reply = stops > stopsBefore ? null : await send({ ...against(epoch), set: Object.fromEntries(changes.length ? changes : targets) });
  if (reply?.status === "accepted") {
    for (const [input, sent] of typed) if (input.value === sent) input.value = "";
    seenEpoch = filled().length ? epoch : null;
  } else if (reply?.epoch > epoch) {
    seenEpoch = filled().length ? reply.epoch : null;
    await pause(READ_REJECTION_S);
  }
  byId("move").disabled = false;
}

async function tryIt() {
  if (!filled().length) return say("same", "Enter the value to try for at least one knob.");
  if (!shown) return say("worse", "✕ Nothing was sent. There is no result yet, so the setting is not known.");
  const [result, stopsBefore, seen] = [shown, stops, seenEpoch];
  const targets = readTargets(result.setting);
  if (!targets) return;
  const epoch = (await holdsNoNews(result)) ? result.epoch : seen;
  if (stops > stopsBefore) return;
  const changes = targets.filter(([knob, value]) => value !== result.setting[knob]);
  const begun = await beginTrial({ ...against(epoch), set: Object.fromEntries(changes.length ? changes : targets) });
  if (begun) for (const [, { input }] of rows) input.value = "";
  seenEpoch = filled().length ? result.epoch : null;
  // A Stop that overtook the request found no trial to end.
  if (begun && stops > stopsBefore) send({ epoch: shown.epoch, stop: true });
}

// If any field cannot be read, nothing is sent.
function readTargets(setting) {
  const problems = [];
  const targets = filled().map(([knob, { input }]) => {
    try {
      return [knob, targetOf(knob, input.value, setting[knob])];
    } catch (error) {
      input.ariaInvalid = "true";
      problems.push(error.message);
    }
  });
  if (problems.length) return say("worse", `✕ Nothing was sent. ${problems.join(" ")}`);
  return targets;
}

// Whether the person knows all that has led to this result: their own command, or a setting that they have seen.
async function holdsNoNews(result) {
  if (seenEpoch === null || seenEpoch >= result.epoch) return true;
  if (isOwn(result.cause)) return true;
  const seen = await get(`epochs/${seenEpoch}`).catch(() => null);
  if (!seen || settingText(seen.setting) !== settingText(result.setting)) return false;
  return seen.kind === "transition" || WITHOUT_A_MOVE.includes(result.cause);
}
