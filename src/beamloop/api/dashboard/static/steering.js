// The steering form. A move is issued against the epoch that was on show when the person began to edit it, so that it
// is rejected if somebody else has changed anything since. Only a deliberate press sends one.

import { countDecisions, isSending, lacksOwnMove, noteShown, say, sequelOf, stop, submit } from "./commands.js";
import { targetOf } from "./entry.js";
import { byId, element, knobValue, positionText, setText, thresholds } from "./page.js";
import { now, pause } from "./server.js";
import { beginTrial } from "./trial.js";
import { addTuneFields, readRanges } from "./tune.js";

const READ_S = 2; // A button rests for so long after a colleague has changed what it would do.
const OWN_MOVE_SHOWN_WITHIN_S = 10;

const rows = new Map();
let manual = [];
let shown = null;
let rival = {}; // The setting before the move, while the verdict advises a trial against it.
let runningTrial = "";
let stops = 0;
let stopsAtPress = 0;
let seenEpoch = null; // The newest that the person knew of when they filled in the form. Null while it is empty.
let wasRejected = false; // The last move was. The person has looked since, so the next edit begins anew.
let askedAgainst = null; // The epoch that this page's own request for a manual knob ended, until that is confirmed.
let request = { words: "", readAt: 0 };

const filled = () => [...rows].filter(([, { input }]) => input.value.trim());
const against = (epoch) => ({ epoch, ...(shown.experiment && { experiment: shown.experiment }) });

// Stop works before anything else has loaded.
byId("stop").addEventListener("click", (event) => {
  stops += 1;
  if (event.detail <= 1) stop();
});
byId("confirm").addEventListener("click", confirm);
byId("steer").addEventListener("submit", (event) => {
  event.preventDefault();
  move();
});
byId("try").addEventListener("click", () => tryIt({ quick: false }));
byId("try-quickly").addEventListener("click", () => tryIt({ quick: true }));
byId("tune").addEventListener("click", () => tune({ hold: false }));
byId("tune-and-hold").addEventListener("click", () => tune({ hold: true }));
// The limits of a trial stand in the form, which Enter would send as a move.
byId("trying").addEventListener("keydown", (event) => event.key === "Enter" && event.target.matches("input") && ignore(event));
byId("reindex").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [geometry, cell] = await Promise.all(["geometry", "cell"].map((name) => byId(`reindex-${name}`).files[0]?.text()));
  if ((await reindex({ geometry, cell, energy_from: byId("reindex-energy").value || undefined }))?.status === "accepted") byId("reindex").reset();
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
  if (maySend()) return submit({ ...against(shown.epoch), reindex: correction });
}

// Any command would end a trial at whichever setting it has just then.
function maySend() {
  if (!shown) say("worse", "✕ Nothing was sent. There is no result yet, so the setting is not known.");
  else if (isSending()) say("worse", "✕ Nothing was sent. An earlier command has no answer yet.");
  else if (/^(tun|hold)ing /.test(runningTrial)) say("worse", `✕ Nothing was sent. A tune is running (${runningTrial}). Press “End the tune here” or Stop first.`);
  else if (runningTrial) say("worse", `✕ Nothing was sent. A trial is running (${runningTrial}). Wait for it, or press Cancel or Stop.`);
  else return true;
  return false;
}

export function setUpSteering(instrument) {
  manual = instrument.manual;
  Object.assign(thresholds, instrument.thresholds);
  for (const [knob, limits] of Object.entries(instrument.knobs).filter(([, limits]) => limits)) {
    const readback = element("b", {});
    // A field of type "number" drops the characters that it dislikes, and changes under the mouse wheel.
    const input = element("input", { type: "text", name: knob, placeholder: limits.join(" to "), autocomplete: "off", spellcheck: false });
    input.addEventListener("input", () => {
      input.ariaInvalid = null;
      if (wasRejected) seenEpoch = Math.max(seenEpoch, shown.epoch);
      wasRejected = false;
      seenEpoch = filled().length ? (seenEpoch ?? shown?.epoch ?? null) : null;
    });
    byId("knobs").append(element("label", {}, element("span", {}, knob), readback, input));
    rows.set(knob, { readback, input });
    if (!manual.includes(knob)) addTuneFields(knob, limits);
  }
  // A field hides the form's property of the same name, and a knob may have any name.
  Element.prototype.toggleAttribute.call(byId("steer"), "hidden", !rows.size);
}

// `before` is the result that the verdict is against.
export function showSetting({ result, headline }, before) {
  noteShown((shown = result));
  rival = !headline.of_trial && result.verdict.settled_by === "trial" && before ? before.setting : {};
  const words = requestIn(result); // Such a request has ended any trial, though the report may be late.
  runningTrial = !words && headline.of_trial && headline.tone === "moving" ? `${headline.title.replace(/^./, (first) => first.toLowerCase())} ${headline.detail}` : "";
  if (filled().length) seenEpoch ??= result.epoch;
  if (words && words !== request.words) request = { words, readAt: request.words && askedAgainst === null ? now() + READ_S : request.readAt };
  setText("confirm", `I have set ${request.words}`);
  Object.assign(byId("confirm"), { hidden: !words, disabled: now() < request.readAt });
  for (const [knob, { readback }] of rows) readback.textContent = positionText(result, knob);
}

// What a person is asked to set, such as "nozzle_um to 75". Empty unless the epoch waits for one.
function requestIn({ warnings, targets }) {
  if (!warnings.some((warning) => warning.startsWith("manual: "))) return "";
  return Object.entries(targets).map(([knob, target]) => `${knob} to ${knobValue(target)}`).join(", ");
}

// Fills in every knob, so that Move leads to that setting whatever is changed meanwhile. Nothing moves until then.
export function propose({ epoch, setting }) {
  if (!shown) return void setTimeout(propose, 100, { epoch, setting }); // The epochs can come before the first result.
  const valueOf = (knob) => setting[knob] ?? thresholds[knob];
  const differs = (knob) => valueOf(knob) !== (shown.setting[knob] ?? thresholds[knob]);
  const motors = [...rows.keys()].filter((knob) => knob in setting && !manual.includes(knob));
  // A knob that a person sets needs a command of its own, so it has its turn once the motors are there.
  const knobs = shown.kind !== "steady" || motors.some(differs) ? motors : manual.filter((knob) => rows.has(knob) && differs(knob));
  const elsewhere = knobs.length > 0;
  for (const [knob, { input }] of rows) Object.assign(input, { value: knobs.includes(knob) ? setting[knob] : "", ariaInvalid: null });
  seenEpoch = elsewhere ? shown.epoch : null;
  const others = Object.keys({ ...shown.setting, ...setting })
    .filter((knob) => !knobs.includes(knob) && differs(knob))
    .map((knob) => `${knob} ${knobValue(valueOf(knob))}`);
  const form = elsewhere ? `The form has the knobs of epoch ${epoch}. Press Move to go there.` : `The form's knobs are already as in epoch ${epoch}.`;
  say("same", others.length ? `${form} It also had ${others.join(", ")}: set that in a move of its own, here or with beamloop steer.` : form);
  // The form itself takes the focus, since a further Enter on Move or in a field would send it.
  HTMLElement.prototype.focus.call(byId("steer"));
}

async function move() {
  const typed = filled().map(([, { input }]) => [input, input.value]);
  byId("move").disabled = true;
  const fields = await formFields("Enter a new value for at least one knob.");
  const note = byId("why").value.trim();
  const reply = fields && (await submit({ ...fields, across_series: true, ...(note && { note }) }));
  wasRejected = reply?.status === "rejected";
  if (reply?.status === "accepted") {
    const ended = reply.epoch ?? fields.epoch;
    if (byId("why").value.trim() === note) byId("why").value = "";
    for (const [input, sent] of typed) if (input.value === sent) input.value = "";
    seenEpoch = filled().length ? ended : null;
    askedAgainst = manual.some((knob) => knob in fields.set) ? ended : null;
  } else if (reply?.epoch > fields?.epoch && stops === stopsAtPress) {
    seenEpoch = filled().length ? reply.epoch : null;
    await pause(READ_S);
  }
  byId("move").disabled = false;
}

async function tryIt({ quick }) {
  const newest = shown?.epoch;
  byId("try").disabled = byId("try-quickly").disabled = true;
  fillInRival();
  const fields = await formFields("Enter the value to try for at least one knob.");
  const outcome = fields && (await beginTrial({ ...fields, quick }));
  if (outcome === "begun") {
    for (const [, { input }] of rows) input.value = "";
    seenEpoch = null;
  } else if (outcome === "outdated" && filled().length) {
    seenEpoch = newest;
    await pause(READ_S);
  }
  byId("try").disabled = byId("try-quickly").disabled = false;
}

// A form that names no other setting follows the verdict's advice.
function fillInRival() {
  const knobs = [...rows.keys()].filter((knob) => knob in rival && rival[knob] !== shown.setting[knob]);
  if (!knobs.length || filled().some(([knob, { input }]) => input.value.trim() !== knobValue(shown.setting[knob]))) return;
  for (const [knob, { input }] of rows) input.value = knobs.includes(knob) ? rival[knob] : "";
  seenEpoch = shown.epoch;
}

async function tune({ hold }) {
  const [ranges, stopsBefore] = [maySend() && readRanges(), stops];
  if (!ranges) return;
  byId("tune").disabled = byId("tune-and-hold").disabled = true;
  const [decisions, epoch] = await Promise.all([countDecisions(), sequelOf(shown.epoch, shown)]);
  if (stops === stopsBefore) await beginTrial({ ...against(epoch), decisions, tune: ranges, hold });
  byId("tune").disabled = byId("tune-and-hold").disabled = false;
}

async function confirm() {
  if (!maySend()) return;
  const [asked, stopsBefore] = [askedAgainst, stops];
  const epoch = asked === null ? shown.epoch : await sequelOf(asked, shown);
  if (stops > stopsBefore) return;
  askedAgainst = null;
  const reply = await submit({ ...against(epoch), confirm: true });
  request = reply.status === "accepted" ? { words: "", readAt: 0 } : { ...request, readAt: now() + READ_S };
}

// What the form asks for, and against which epoch. Nothing if it is not to be sent.
async function formFields(ifEmpty) {
  if (!filled().length) return say("same", ifEmpty);
  stopsAtPress = stops;
  const counting = countDecisions();
  if (lacksOwnMove() && !(await waitForOwnMove())) return;
  const [result, targets] = [shown, maySend() && readTargets(shown.setting)];
  if (!targets) return;
  // A knob that is there already is left alone: it may be one that a person sets, or one with a long lag.
  const changes = targets.filter(([knob, value]) => value !== result.setting[knob]);
  say("undecided", "Sending…");
  const [decisions, epoch] = await Promise.all([counting, sequelOf(seenEpoch ?? result.epoch, result)]);
  // A Stop that was pressed during that wait has the last word.
  if (stops === stopsAtPress) return { ...against(epoch), decisions, set: Object.fromEntries(changes.length ? changes : targets) };
  say("worse", "✕ Nothing was sent, since Stop was pressed first.", { clearing: false });
}

// Late results still have the epoch and the setting from before it. False if nothing is to be sent.
async function waitForOwnMove() {
  const typed = () => JSON.stringify(filled().map(([knob, { input }]) => [knob, input.value]));
  const [atPress, until] = [typed(), now() + OWN_MOVE_SHOWN_WITHIN_S];
  say("undecided", "Waiting for the results to show the last move…");
  while (lacksOwnMove() && stops === stopsAtPress && now() < until) await pause(0.05);
  const why = stops > stopsAtPress ? "Stop was pressed first" : lacksOwnMove() ? "the results do not show the last move yet" : typed() !== atPress && "the form was changed meanwhile";
  if (why) say("worse", `✕ Nothing was sent, since ${why}.`, { clearing: false });
  return !why;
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
