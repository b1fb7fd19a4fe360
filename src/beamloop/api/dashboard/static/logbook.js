// The logbook: notes, who changed what and why, and what went wrong. A note is a command, so a retry never doubles it.

import { sender } from "./commands.js";
import { byId, clockTime, count, element, inView, setText } from "./page.js";
import { askForToken, get, now, post } from "./server.js";

const REFRESH_S = 5;
const ENTRIES_SHOWN = 50;
const LONGEST_NOTE = 1000;

let unsaved = null; // The note that has no answer yet. It keeps its id.
let listed = "";
let dueAt = 0;

// The browser then refuses to send the form, and says why. `maxlength` would cut a pasted text in silence.
for (const field of [byId("note"), byId("why")]) {
  field.addEventListener("input", () => {
    const length = [...field.value.trim()].length;
    field.setCustomValidity(length > LONGEST_NOTE ? `This text has ${count(length)} characters, and a note can have ${count(LONGEST_NOTE)}. Shorten or split it.` : "");
  });
}

byId("add-note").addEventListener("submit", async (event) => {
  event.preventDefault();
  const note = byId("note").value.trim();
  if (!note) return;
  if (unsaved?.note !== note) unsaved = { id: crypto.randomUUID(), epoch: 0, by: sender(), note };
  setText("note-reply", "Saving…", "quiet");
  const [status, reply] = await post("commands", unsaved);
  if (status === 403) askForToken(reply.detail);
  if (status !== 200) return setText("note-reply", status >= 500 ? "The note may not be saved. Press Add note again." : `The note is not saved. ${reply.reason ?? reply.detail}`, "toned worse");
  if (byId("note").value.trim() === note) byId("note").value = "";
  [unsaved, dueAt] = [null, 0];
  setText("note-reply", "The note is saved.", "quiet");
});

export async function refreshLogbook() {
  if (now() < dueAt || !inView(byId("logbook"))) return;
  dueAt = now() + REFRESH_S;
  const entries = await get("logbook");
  if (listed === (listed = JSON.stringify(entries))) return;
  const row = ({ unix_s, kind, by, text, why }) =>
    element("tr", { className: kind }, ...[clockTime(unix_s, { day: true }), by, why ? `${text} Why: ${why}` : text].map((cell) => element("td", {}, cell)));
  const older = element("tr", {}, element("td", { colSpan: 3, className: "quiet" }, "There may be older entries. `beamloop log --last 0` shows all."));
  byId("entries").replaceChildren(...entries.reverse().map(row), ...(entries.length >= ENTRIES_SHOWN ? [older] : []));
}
