// Sending commands, and telling what became of each. A command keeps its id until it has been decided, so that no retry
// can move anything twice. Stop and a reload withdraw those that are undecided, so that none moves anything later.

import { byId, element } from "./page.js";
import { askForToken, get, now, pause, post } from "./server.js";

const OWN_COMMANDS_KEPT = 16;
const NO_EPOCH = -1;
const HALTS_AFTER_S = 1; // A stop that is undecided by then halts the motors all the same.
const COUNT_WITHIN_S = 1;
const WITHDRAW_AFTER_S = 30; // By then nobody expects the motor to obey.
const RESULT_WITHIN_S = 1.5;
const STOPS_ANYTHING_FOR_S = 10; // Later, a stop is only for what was under way at the press.
const STOP_OUTLASTS_RELOAD_MS = 60000;
const NO_ANSWER_AFTER_MS = 800;
const NO_ANSWER_TO_STOP = "? No answer yet, so it may or may not have stopped. Asking again.";
const TOO_LATE = "! Stop came too late: the move has been made in full.";

const undecided = new Map(); // By id: what withdraws the command, and gives its reply.
const untold = new Map(JSON.parse(sessionStorage.untold ?? "[]")); // By id: the command, and when it was sent.
const followers = new Map(); // By id: what shows news of an accepted command that has not ended.
const knownTrials = new Set();
let ownIds = [];
let decisions = 0; // As last heard.
let shown = null;
let stopping = false;
let press = null; // The latest of Stop: when it was, and the epoch and the trials that the page knew of.
let haltsAt = 0; // When the latest stop halts the motors, if it is still undecided.
let settledFrom = null; // The epoch that this page's last move ended, from when that has settled until results show it.

export const isSending = () => stopping || undecided.size > 0;
export const noteTrial = (id) => knownTrials.add(id);
export const lacksOwnMove = () => settledFrom !== null && !(shown?.kind === "steady" && shown.epoch > settledFrom);

export function noteShown(result) {
  if (!lacksOwnMove()) settledFrom = null;
  shown = result;
}

export function sender() {
  const name = byId("name").value.trim();
  return name ? `${name} (dashboard)` : "dashboard";
}

byId("name").value = localStorage.name ?? "";
byId("name").addEventListener("input", () => (localStorage.name = byId("name").value));

// Each command has a line of its own, which stays until its outcome has been told and something else is pressed.
function newLine({ clearing = true } = {}) {
  if (clearing) for (const old of byId("reply").querySelectorAll(":scope > :not([data-open])")) old.remove();
  const line = byId("reply").appendChild(element("p", {}));
  return (tone, words, { open = false } = {}) => {
    Object.assign(line, { className: tone, textContent: words, hidden: !words });
    line.toggleAttribute("data-open", open);
  };
}

export const say = (tone, words, options) => newLine(options)(tone, words);

const askSequel = (seen) => get(`epochs/${seen}/sequel?${new URLSearchParams(ownIds.map((id) => ["own", id]))}`);

// The epoch for a command of somebody who knew epoch `seen`. Only their own commands and the detector advance it.
export async function sequelOf(seen, result) {
  if (seen >= result.epoch) return result.epoch;
  const { epoch } = await askSequel(seen).catch(() => ({ epoch: seen }));
  return Math.min(epoch, result.epoch);
}

// For a move, so that anybody's later stop holds against it. A slow answer may include a stop from after the question.
export function countDecisions() {
  const known = decisions;
  const asked = get("decisions").then(({ count }) => (decisions = count));
  return Promise.race([asked.catch(() => known), pause(COUNT_WITHIN_S).then(() => known)]);
}

// Returns the reply, however long that takes.
export async function submit(fields) {
  const [command, line] = [newCommand(fields), newLine()];
  const reply = await decide(command, line);
  tell(command, reply, line);
  return reply;
}

const halt = () => post("commands", newCommand({ epoch: NO_EPOCH, stop: true }));
const isOldPress = () => now() > press.at + STOPS_ANYTHING_FOR_S;

export async function stop({ ageS = 0, epoch = shown?.epoch ?? 0 } = {}) {
  press = { at: now() - ageS, epoch, trials: [...knownTrials] };
  if (stopping && now() > haltsAt) halt(); // Each stop halts once, and a motor may have been started since.
  if (stopping) return;
  stopping = true;
  haltsAt = now() + HALTS_AFTER_S;
  const line = newLine();
  const moves = movesUnderWay();
  const slow = setTimeout(() => {
    line("mixed", NO_ANSWER_TO_STOP, { open: true });
    if (!isOldPress()) halt(); // Withdrawals need the store, and a halt does not.
  }, 1000);
  line("undecided", "Stopping…", { open: true });
  let command = newCommand({ epoch, stop: true });
  remember(command, Date.now() - 1000 * ageS);
  await Promise.all([...undecided.values()].map((withdraw) => withdraw()));
  clearTimeout(slow);
  let reply;
  // The epoch on show may be an old one, or another cluster's, and a stop is meant for whatever moves now.
  while (((reply = await decide(command, line)).epoch ?? command.epoch) !== command.epoch && reply.code !== "nothing_moves") {
    forget(command);
    command = newCommand({ epoch: reply.epoch, stop: true, across_series: true });
  }
  stopping = false;
  countDecisions(); // So that this stop does not hold against the next move, should that one's count be slow.
  forget(command);
  if (reply.overtaken) line("worse", "✕ Stop had no answer in time, and something else is moving now. Press Stop again to halt that.");
  else if (reply.code === "nothing_moves" && (moves.length || now() > haltsAt)) line(...(await outcomeOfStopAtRest(moves)));
  else tell(command, reply, line);
}

// The ids of the commands whose motors may be running, as far as this page knows.
function movesUnderWay() {
  const own = [...untold.values()].filter(([command]) => command.set).map(([command]) => command.id);
  return [...new Set([...own, ...(shown?.kind === "transition" ? [shown.cause] : [])])];
}

// A stop that finds nothing moving may have halted the motors while it waited, or have come after the end of the move.
// Only the decisions on the moves can tell which.
async function outcomeOfStopAtRest(moves) {
  const found = await Promise.all(moves.map(lookUp));
  const ended = found.filter((decision) => decision.targets);
  if (ended.some(({ state }) => state === "settled")) return ["mixed", TOO_LATE];
  if (ended.some(({ failure_code }) => failure_code === "stopped")) return ["better", "✓ The motors have stopped."];
  return ["mixed", "! Nothing is moving now, but Stop may have halted nothing. Check where the knobs are."];
}

// Whether a stop against `epoch` would end a move or a trial that somebody has begun since the press.
async function isOvertaken(epoch) {
  while (isOldPress()) {
    try {
      const trial = await get("trials/newest");
      const result = await get("epochs/current").catch(() => shown ?? { epoch }); // A halt needs no store.
      const newest = Math.max(epoch, result.epoch);
      if (trial?.state === "running") return isOldPress() && trial.request.epoch >= press.epoch && !press.trials.includes(trial.request.id);
      if (newest <= press.epoch || (newest === result.epoch && result.kind === "steady")) return false;
      return (await askSequel(press.epoch)).epoch < newest && isOldPress();
    } catch {
      await pause(0.5);
    }
  }
  return false;
}

// The server sends the command with this id on the page's behalf. Stop, a reload or a long silence withdraws it, until
// `request` has an answer. That is given a function to await before each retry, and its refusals have a `cause`.
export async function withdrawable(id, request) {
  const [line, withdrawAt] = [newLine(), now() + WITHDRAW_AFTER_S];
  undecided.set(id, () => withdrawStart(id));
  remember({ id, start: true });
  line("undecided", "Sending…", { open: true });
  try {
    const answer = await request(async () => {
      line("mixed", "? No answer yet, so it may or may not have begun. Asking again.", { open: true });
      if (now() > withdrawAt || stopping) await withdrawStart(id);
    });
    forget({ id });
    return answer;
  } catch (error) {
    if (error.cause) forget({ id });
    else withdrawStart(id);
    throw error;
  } finally {
    undecided.delete(id);
    line("undecided", "");
  }
}

async function withdrawStart(id) {
  while ((await post("commands", { id, epoch: 0, withdraw: true }))[0] >= 500) await pause(0.5);
  forget({ id });
}

const newCommand = (fields) => ({ id: crypto.randomUUID(), by: sender(), ...fields });

function remember({ id, epoch, by, set, stop, reindex, start }, sentMs = Date.now()) {
  if (!untold.has(id)) untold.set(id, [{ id, epoch, by, set, stop, reindex: reindex && {}, start }, sentMs]);
  sessionStorage.untold = JSON.stringify([...untold]);
}

function forget({ id }) {
  untold.delete(id);
  sessionStorage.untold = JSON.stringify([...untold]);
}

function decide(command, line, { withdrawn = false } = {}) {
  const { id, epoch, by } = command;
  let breaker;
  let mayHaveArrived = withdrawn;
  const withdrawAt = command.stop ? Infinity : now() + WITHDRAW_AFTER_S;
  async function ask() {
    for (;;) {
      if (command.stop && (await isOvertaken(epoch))) return { overtaken: true };
      withdrawn ||= now() > withdrawAt;
      const [status, reply] = await post("commands", withdrawn ? { id, epoch, by, withdraw: true } : command, (breaker = new AbortController()));
      if (status === 403) askForToken(reply.detail);
      if (status === 200) ownIds = [...ownIds, id].slice(-OWN_COMMANDS_KEPT);
      if ([200, 409].includes(status) || (status < 500 && !mayHaveArrived)) return reply;
      mayHaveArrived = true;
      line("mixed", command.stop ? NO_ANSWER_TO_STOP : "? No answer yet, so it may or may not have moved. Asking again; it cannot move twice.", { open: true });
      if (!breaker.signal.aborted) await pause(0.5);
    }
  }
  remember(command);
  line("undecided", command.stop ? "Stopping…" : "Sending…", { open: true });
  const unanswered = command.stop && setTimeout(() => line("mixed", NO_ANSWER_TO_STOP, { open: true }), NO_ANSWER_AFTER_MS);
  const decided = ask().finally(() => {
    clearTimeout(unanswered);
    undecided.delete(id);
  });
  undecided.set(id, () => {
    withdrawn = true;
    breaker.abort();
    return decided;
  });
  return decided;
}

// The agent's words are for programs that name an epoch. Here the page names it, so a person only has to look again.
function reasonOf({ code, reason, detail }) {
  if (code !== "wrong_epoch") return reason ?? detail;
  const news = reason.replace(/^Epoch .*?\.( |$)/, "").replace(/(Look at its setting|Wait for the next steady epoch), then send.*/, "");
  return `The setting has changed meanwhile. ${news}Check it, then press the button again.`;
}

async function tell(command, reply, line) {
  if (reply.code === "nothing_moves") line("same", "Nothing was moving, so nothing was stopped.");
  else if (reply.code === "withdrawn") line("same", "This page called the command off before it was carried out, so nothing was moved.");
  else if (reply.status !== "accepted") {
    line("worse", `✕ Rejected, and nothing was ${command.stop ? "stopped" : command.reindex ? "changed" : "moved"}. ${reasonOf(reply)}`);
  } else if (command.set || command.stop) line(...(await follow({ ...command, epoch: reply.epoch ?? command.epoch }, line)));
  else line("better", `✓ Accepted.${command.reindex ? " The table of epochs shows which are indexed again, and how far that has come." : ""}`);
  forget(command);
}

// Whoever asks about a command also brings that command's line up to date, so that no two lines contradict each other.
async function lookUp(id) {
  const decision = await get(`commands/${encodeURIComponent(id)}`).catch(() => ({}));
  followers.get(id)?.(decision);
  return decision;
}

// Tells on `line` how an accepted command is going, and returns the decision that ends it.
function courseOf({ id, stop }, line) {
  const ended = new Promise((resolve) => {
    followers.set(id, (decision) => {
      // A motor that has ignored a stop may run on for long.
      if (["settled", "failed"].includes(decision.state) || (stop && decision.failure)) {
        followers.delete(id);
        line("undecided", "Waiting for the results to show where the knobs are…", { open: true });
        resolve(decision);
      } else {
        const course = !decision.state ? "Whether it has ended cannot be found out just now." : stop || decision.failure_code === "stopped" ? "Stopping…" : "Moving…";
        line(decision.state ? "better" : "mixed", `✓ Accepted. ${course}`, { open: true });
      }
    });
  });
  followers.get(id)({ state: "accepted" });
  (async () => {
    for (await pause(0.3); followers.has(id); await pause(0.3)) await lookUp(id);
  })();
  return ended;
}

async function follow(command, line) {
  const { epoch, stop } = command;
  const decision = await courseOf(command, line);
  if (stop) await Promise.all([...followers.keys()].map(lookUp));
  if (decision.state === "failed" || (stop && decision.failure)) {
    const stopped = decision.failure_code === "stopped";
    return ["worse", stopped ? `✕ The ${stop ? "stop was overtaken by another." : `move was accepted. ${decision.failure}`}` : `✕ The ${stop ? "stop" : "move"} failed. ${decision.failure}`];
  }
  // The next move is sent against the new epoch, so the page should have that first.
  settledFrom = epoch;
  for (const until = now() + RESULT_WITHIN_S; lacksOwnMove() && now() < until; ) await pause(0.05);
  if (decision.too_late) return ["mixed", TOO_LATE];
  return ["better", stop ? "✓ The motors have stopped." : "✓ The move has settled."];
}

// What was under way when the page was loaded again.
for (const [command, sentMs] of [...untold.values()]) {
  if (command.stop || sessionStorage.begunAnew) {
    forget(command);
    if (command.stop && Date.now() - sentMs < STOP_OUTLASTS_RELOAD_MS) queueMicrotask(() => stop({ ageS: (Date.now() - sentMs) / 1000, epoch: command.epoch }));
  } else if (command.start) {
    withdrawStart(command.id);
  } else {
    const line = newLine({ clearing: false });
    decide(command, line, { withdrawn: true }).then((reply) => tell(command, reply, line));
  }
}
