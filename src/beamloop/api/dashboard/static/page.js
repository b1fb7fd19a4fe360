// Building the page. Text from the cluster only ever becomes text nodes, never markup.

export const SYMBOLS = { better: "▲", worse: "▼", same: "=", mixed: "◆", undecided: "?", moving: "…" };

export const WITHOUT_A_MOVE = ["restart", "late", "leap"]; // These causes of an epoch leave every knob where it was.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export function setText(id, text, className) {
  const target = byId(id);
  if (target.textContent !== text) target.textContent = text;
  if (className !== undefined) target.className = className;
}

// Options are only ever added, newest first, so that a list can stay open and keep the keyboard's place.
export function addOption(select, value, text) {
  select.add(new Option(text, value), select.querySelector("option:not([value=''])"));
}

// A list shows `value` until the person has chosen, but does not change under their hands.
export function suggest(select, value) {
  if (select.dataset.chosen || select === document.activeElement || select.value === `${value}`) return;
  select.value = value;
  select.dispatchEvent(new Event("suggestion"));
}

export function onChoice(select, act) {
  select.addEventListener("change", () => {
    select.dataset.chosen = "yes";
    act();
  });
}

export function inView(target) {
  const box = target.getBoundingClientRect();
  return !document.hidden && box.top < 1.5 * innerHeight && box.bottom > -0.5 * innerHeight;
}

export const count = (number) => number.toLocaleString("en");
export const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 2 : 1)}%`;
export const angstrom = (length) => `${length.toFixed(2)} Å`;
export const factorText = (ratio) => (ratio ? `×${ratio.value.toFixed(2)} (${ratio.low.toFixed(2)} to ${ratio.high.toFixed(2)})` : "");
export const knobValue = (value) => (typeof value === "number" ? `${+value.toPrecision(6)}` : (value ?? "default"));

export function duration(seconds) {
  if (seconds < 90) return `${seconds.toFixed(0)} s`;
  return seconds < 5400 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

// In the viewer's time zone.
export function clockTime(unixS, { seconds = true, day = false } = {}) {
  if (unixS === null) return "–";
  const date = new Date(1000 * unixS);
  const time = date.toTimeString().slice(0, seconds ? 8 : 5);
  return day ? `${date.toDateString().slice(4, 10)} ${time}` : time;
}

export const newsText = ({ words, unix_s }) => `${words}${unix_s === null ? "" : ` at ${clockTime(unix_s)}`}, and nothing was moved`;

// A setting names a threshold only once that has been steered. Until then it has the cluster file's.
export const thresholds = {};

export function isSameSetting(one, other) {
  return settingText({ ...thresholds, ...one }) === settingText({ ...thresholds, ...other });
}

export function settingText(setting) {
  return Object.entries(setting).map(([knob, value]) => `${knob} ${knobValue(value)}`).join(" · ");
}

// A transition's setting holds its targets. Where the knob is, only the readback can say.
export function positionText({ kind, setting, readback }, knob) {
  return kind === "steady" ? knobValue(setting[knob]) : knob in readback ? knobValue(readback[knob]) : "?";
}

// Of the commands, only that which has epochs indexed again leads from one steady epoch straight to the next.
export const isCorrection = (before, after) => after.epoch === before.epoch + 1 && !["start", "hand", "", ...WITHOUT_A_MOVE].includes(after.cause);

export function changeText(before, after) {
  const changes = Object.entries(after.setting)
    .map(([knob, value]) => [knob, knobValue(before.setting[knob]), knobValue(value)])
    .filter(([, from, to]) => from !== to)
    .map(([knob, from, to]) => `${knob} ${from} → ${to}`);
  if (!changes.length && isCorrection(before, after)) return `the geometry or the cell was corrected, at the knobs of epoch ${before.epoch}`;
  return changes.join(" · ") || `the same knobs as in epoch ${before.epoch}`;
}

// The terminal's way to a trial is a command, and the page's is a button.
export const withButtons = (words) => words.replace("`beamloop try`", "The button “Test it”");

export const INDEXED_AT = { hutch: "indexed at the beamline", centre: "indexed at the compute centre" };

// The indexing rate, yield and resolution by one indexer. Figures that stand side by side must share it.
export const figures = (result, indexer = result.indexer) => (indexer === "hutch" ? (result.hutch ?? {}) : result.remote);
