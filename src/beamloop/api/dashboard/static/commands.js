// Sending commands. Each keeps its id until it has been decided, so that no retry can move anything twice.

import { byId, setText } from "./page.js";
import { askForToken, get, pause, post } from "./server.js";

const OWN_COMMANDS_KEPT = 16;

let ownIds = [];

export const isOwn = (id) => ownIds.includes(id);
export const say = (tone, words) => setText("reply", words, tone);

export function sender() {
  const name = byId("name").value.trim();
  return name ? `${name} (dashboard)` : "dashboard";
}

byId("name").value = localStorage.name ?? "";
byId("name").addEventListener("input", () => (localStorage.name = byId("name").value));

// Returns the reply, or nothing if a later command has taken over. `shown` gives the result that is on the page.
export async function submit(fields, shown) {
  const command = { id: crypto.randomUUID(), by: sender(), ...fields };
  const latest = () => ownIds.at(-1) === command.id;
  ownIds = [...ownIds, command.id].slice(-OWN_COMMANDS_KEPT);
  say("undecided", "Sending…");
  for (;;) {
    const [status, reply] = await post("commands", command)
      .then(async (response) => [response.status, await response.json()])
      .catch(() => [503, {}]);
    if (status === 200) {
      if (latest()) follow(command, latest, shown);
      return reply;
    }
    // The epoch on show may be an old one, or another cluster's, and a stop is meant for whatever moves now.
    if (command.stop && latest() && (reply.epoch ?? command.epoch) !== command.epoch) return submit({ ...fields, epoch: reply.epoch }, shown);
    if (status < 500) {
      say("worse", `✕ Rejected, and nothing was ${command.stop ? "stopped" : command.reindex ? "changed" : "moved"}. ${reply.reason ?? reply.detail}`);
      if (status === 403) askForToken(reply.detail);
      return reply;
    }
    say("mixed", `? No answer yet, so it may or may not have ${command.stop ? "stopped. Asking again." : "moved. Asking again; it cannot move twice."}`);
    await pause(0.5);
    // After a Stop, a move that never arrived must not be sent again.
    if (!latest()) return;
  }
}

async function follow({ id, epoch, set, stop, reindex }, latest, shown) {
  say("better", `✓ Accepted.${set ? " Moving…" : stop ? " Stopping…" : reindex ? " The table of epochs shows how far indexing has come." : ""}`);
  while (set || stop) {
    await pause(0.3);
    const { state, failure } = await get(`commands/${id}`).catch(() => ({}));
    if (!latest()) return;
    if (state === "failed") return say("worse", `✕ The ${stop ? "stop" : "move"} failed. ${failure}`);
    // It is announced only once the page has the new epoch, against which the next move is sent.
    const arrived = shown()?.kind === "steady" && shown().epoch > epoch;
    if (state === "settled" && arrived) return say("better", stop ? "✓ The motors have stopped." : "✓ The move has settled.");
  }
}
