// The steering form. A command is issued against the epoch that was on show when the person began to edit it,
// and keeps its id until it has been decided, so that no retry can move anything twice.

import { byId, element, knobValue, setText } from "./page.js";
import { askForToken, get, pause, post } from "./server.js";

const rows = new Map();
let shownEpoch = null;
let shownSetting = {};
let editedAgainst = null;
let latestId = null;

export function setUpSteering(knobs) {
  for (const [knob, limits] of Object.entries(knobs).filter(([, limits]) => limits)) {
    const readback = element("b", {});
    const input = element("input", { type: "number", step: "any", name: knob, placeholder: limits.join(" to ") });
    input.addEventListener("input", () => (editedAgainst = Object.keys(targets()).length ? (editedAgainst ?? shownEpoch) : null));
    byId("knobs").append(element("label", {}, element("span", {}, knob), readback, input));
    rows.set(knob, { readback, input });
  }
  byId("steer").hidden = !rows.size;
  byId("steer").addEventListener("submit", (event) => {
    event.preventDefault();
    move();
  });
  byId("stop").addEventListener("click", () => submit({ epoch: shownEpoch, stop: true }));
  byId("confirm").addEventListener("click", () => submit({ epoch: shownEpoch, confirm: true }));
}

export function showSetting(result) {
  shownEpoch = result.epoch;
  shownSetting = result.setting;
  byId("confirm").hidden = !result.warnings.some((warning) => warning.startsWith("manual:"));
  for (const [knob, { readback }] of rows) readback.textContent = knobValue(result.setting[knob]);
}

// Fills the form. Nothing moves until the person presses Move.
export function propose({ epoch, setting }) {
  for (const [knob, { readback, input }] of rows) {
    input.value = knob in setting && knobValue(setting[knob]) !== readback.textContent ? knobValue(setting[knob]) : "";
  }
  const differs = Object.keys(targets()).length > 0;
  editedAgainst = differs ? shownEpoch : null;
  const others = Object.keys({ ...shownSetting, ...setting })
    .filter((knob) => !rows.has(knob) && setting[knob] !== shownSetting[knob])
    .map((knob) => `${knob} ${knobValue(setting[knob])}`);
  const form = differs ? `The form has the knobs of epoch ${epoch}. Press Move to go there.` : `The form's knobs are already as in epoch ${epoch}.`;
  say("same", others.length ? `${form} It also had ${others.join(", ")}: set that with beamloop steer.` : form);
  byId("move").focus();
}

function targets() {
  return Object.fromEntries([...rows].filter(([, { input }]) => input.value !== "").map(([knob, { input }]) => [knob, +input.value]));
}

async function move() {
  if (!Object.keys(targets()).length) return say("same", "Enter a new value for at least one knob.");
  byId("move").disabled = true;
  const accepted = await submit({ epoch: editedAgainst ?? shownEpoch, set: targets() });
  byId("move").disabled = false;
  editedAgainst = accepted ? null : shownEpoch;
  if (accepted) byId("steer").reset();
}

async function submit(fields) {
  const command = { id: (latestId = crypto.randomUUID()), by: "dashboard", ...fields };
  say("undecided", "Sending…");
  for (;;) {
    const [status, reply] = await post("commands", command)
      .then(async (response) => [response.status, await response.json()])
      .catch(() => [503, {}]);
    if (status === 200) {
      followMove(command);
      return true;
    }
    // The epoch on show may be an old one, and a stop is meant for whatever moves now.
    if (command.stop && latestId === command.id && reply.epoch > command.epoch) return submit({ ...fields, epoch: reply.epoch });
    if (status < 500) {
      say("worse", `✕ Rejected, and nothing was ${command.stop ? "stopped" : "moved"}. ${reply.reason ?? reply.detail}`);
      if (status === 403) askForToken(reply.detail);
      return false;
    }
    say("mixed", "? No answer yet, so it may or may not have moved. Asking again; it cannot move twice.");
    await pause(0.5);
    // After a Stop, a move that never arrived must not be sent again.
    if (latestId !== command.id) return false;
  }
}

async function followMove({ id, set }) {
  say("better", set ? "✓ Accepted. Moving…" : "✓ Accepted.");
  while (set) {
    await pause(0.3);
    const { state, failure } = await get(`commands/${id}`).catch(() => ({}));
    if (latestId !== id) return;
    if (state === "settled") return say("better", "✓ The move has settled.");
    if (state === "failed") return say("worse", `✕ The move failed. ${failure}`);
  }
}

function say(tone, words) {
  setText("reply", words, tone);
}
