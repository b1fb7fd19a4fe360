// Trials. An API process runs one, and puts it in words. The tab that began it keeps saying that it is still there, so
// closing the tab leads back to the old setting.

import { say, sender } from "./commands.js";
import { byId, element } from "./page.js";
import { askForToken, every, get, pause, post } from "./server.js";

const ATTEMPTS = 20;

let shown = null;
let attending = false;

byId("cancel-trial").addEventListener("click", () => ask(`trials/${shown.request.id}/cancel`, {}).catch(refused));
every(1, async () => {
  const newest = attending ? null : await get("trials/newest");
  if (newest && !attending) show(newest);
});

// Returns whether the trial has begun. It goes on after that.
export async function beginTrial(fields) {
  const limits = { max_seconds: +byId("trial-seconds").value, max_moves: +byId("trial-moves").value };
  attending = byId("try").disabled = true;
  const trial = await ask("trials", { id: crypto.randomUUID(), by: sender(), ...limits, ...fields }).catch(refused);
  if (trial) say("undecided", "");
  attend(trial).catch(refused).finally(() => (attending = byId("try").disabled = false));
  return Boolean(trial);
}

async function attend(trial) {
  for (; trial; trial = trial.state === "running" && (await ask(`trials/${trial.request.id}/hold`, {}))) show(trial);
}

// Every request about a trial may be repeated.
async function ask(path, body) {
  for (let attempt = 0; attempt < ATTEMPTS; attempt++) {
    const response = await post(path, body).catch(() => null);
    const answer = await response?.json().catch(() => null);
    if (answer && response.ok) return answer;
    if (answer && response.status === 403) askForToken(answer.detail);
    if (answer && response.status < 500) throw new Error(`The trial was refused. ${answer.detail}`);
    await pause(0.25);
  }
  throw new Error("The API does not answer. A trial that hears nothing from its page goes back to the old setting.");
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
  Object.assign(byId("trial"), { hidden: false, className: running ? "moving" : trial.verdict.yield });
  byId("cancel-trial").hidden = !running;
  shown = trial;
}
