// Trials. An API process runs one, and puts it in words. The tab that began it keeps saying that it is still there, so
// closing the tab leads back to the old setting.

import { noteTrial, say, sender, withdrawable } from "./commands.js";
import { byId, element, setText } from "./page.js";
import { askForToken, every, get, pause, post } from "./server.js";
import { showTune } from "./tune.js";

const ATTEMPTS = 20;
const LIMITS = { max_seconds: ["trial-seconds", 5, 3600, "seconds"], max_moves: ["trial-moves", 4, 500, "moves"] };

let shown = null;
let attending = false;
let cancelling = ""; // The id of the trial that this tab has asked to end.

byId("cancel-trial").addEventListener("click", cancel);
byId("dismiss-trial").addEventListener("click", () => {
  sessionStorage.dismissedTrial = shown.request.id;
  show(shown);
});
every(1, async () => {
  const newest = attending ? null : await get("trials/newest");
  if (newest && !attending) show(newest);
});

// Returns "begun", "outdated" or nothing. A trial that has begun goes on after that.
export async function beginTrial(fields) {
  const request = { id: (fields.tune ? "tune-" : "") + crypto.randomUUID(), by: sender(), ...fields };
  for (const [name, [id, least, most, unit]] of Object.entries(fields.tune ? {} : LIMITS)) {
    const limit = (request[name] = +byId(id).value);
    if (!(Number.isInteger(limit) && least <= limit && limit <= most)) return say("worse", `✕ Nothing was sent. Allow a trial a whole number of ${unit}, from ${least} to ${most}.`);
  }
  try {
    noteTrial(request.id);
    const trial = await withdrawable(`try-${request.id}-begin`, (beforeRetry) => ask("trials", request, beforeRetry));
    attending = !fields.tune; // A tune needs no client.
    if (fields.tune) show(trial);
    else attend(trial).catch(refused).finally(() => (attending = false));
    return "begun";
  } catch (error) {
    refused(error);
    if (error.cause === "wrong_epoch") return "outdated";
  }
}

async function attend(trial) {
  for (; trial; trial = trial.state === "running" && (await ask(`trials/${trial.request.id}/hold`, {}))) show(trial);
}

async function cancel() {
  cancelling = shown.request.id;
  show(shown);
  try {
    await ask(`trials/${cancelling}/cancel`, {});
  } catch (error) {
    refused(error);
    cancelling = "";
    show(shown);
  }
}

// Every request about a trial may be repeated.
async function ask(path, body, beforeRetry) {
  for (let attempt = 0; attempt < ATTEMPTS; attempt++) {
    const [status, answer] = await post(path, body);
    if (status === 200) return answer;
    if (status === 403) askForToken(answer.detail);
    if (status < 500) throw new Error(`The ${body.tune ? "tune" : "trial"} was refused. ${answer.detail}`, { cause: answer.code ?? status });
    await pause(0.25);
    await beforeRetry?.();
  }
  throw new Error("The API does not answer. A trial that hears nothing from its page goes back to the old setting. A tune goes on until Stop.");
}

function refused(error) {
  say("worse", `✕ ${error.message}`);
}

function show(trial) {
  const [headline, ...lines] = trial.report;
  const running = trial.state === "running";
  if (trial.report.join() !== shown?.report.join()) {
    byId("trial-report").replaceChildren(element("b", {}, headline), ...lines.map((line) => element("p", {}, line)));
  }
  Object.assign(byId("trial"), { hidden: sessionStorage.dismissedTrial === trial.request.id, className: running ? "moving" : trial.verdict.yield });
  const disabled = cancelling === trial.request.id;
  setText("cancel-trial", disabled ? "Cancelling…" : trial.tuning ? "End the tune here" : "Cancel, and go back to the old setting");
  Object.assign(byId("cancel-trial"), { hidden: !running, disabled });
  byId("dismiss-trial").hidden = running;
  shown = trial;
  noteTrial(trial.request.id);
  showTune(trial, byId("trial").hidden);
}
