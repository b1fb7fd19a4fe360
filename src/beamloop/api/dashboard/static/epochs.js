// Every steady epoch so far: the table, the lists to choose from, and the best of them.

import { METRICS } from "./answer.js";
import { INDEXED_AT, SYMBOLS, addOption, byId, clockTime, count, duration, element, isSameSetting, knobValue, newsText, setText, settingText, suggest, withButtons } from "./page.js";
import { propose } from "./steering.js";
import { userMetricCells, userMetricTitles } from "./user-metrics.js";

const LISTS = ["compare-from", "compare-to", "detector-epoch", "tags-epoch"];
const STATES = { open: "running", closed: "still counting", final: "complete" };
const ROW_KEYS = { ArrowUp: -1, ArrowDown: 1, PageUp: -10, PageDown: 10, Home: -Infinity, End: Infinity };

let tabStop = null;
const rows = new Map(); // Only rows whose result has changed are rebuilt: a shift has over a thousand.
const body = element("tbody", {});
const head = element("thead", {});
byId("epochs").append(head, body);

export function showEpochs(cards, knobs, best) {
  const titles = ["Epoch", "Began", "Lasted", ...knobs, ...METRICS.map(({ name }) => name), ...userMetricTitles(), "Verdict", "Frames", "Indexed", "State", ""];
  head.replaceChildren(element("tr", {}, ...titles.map((title) => element("th", {}, title))));
  for (const card of cards) {
    const { epoch, version } = card.result;
    if (card.passing) {
      if (rows.has(epoch)) removeEpoch(epoch);
      continue;
    }
    if (!rows.has(epoch)) addEpoch(card.result);
    const row = rows.get(epoch);
    const signature = `${version} ${card.headline.title} ${epoch === best} ${knobs.length} ${JSON.stringify(userMetricCells(epoch))}`;
    if (row.dataset.signature === signature) continue;
    row.dataset.signature = signature;
    while (row.children.length > 1) row.firstChild.remove();
    row.prepend(...cells(card, knobs, epoch === best));
  }
  if (!cards.length) return;
  suggest(byId("compare-from"), cards[0].result.epoch);
  suggest(byId("compare-to"), cards.findLast(({ passing }) => !passing).result.epoch);
}

export function leaveOutBefore(first, shown) {
  for (const epoch of rows.keys()) if (epoch < first) removeEpoch(epoch);
  if (byId("all-epochs")) return;
  const query = new URLSearchParams(location.search);
  query.set("epochs", "all");
  const link = element("a", { href: `?${query}` }, "Show all.");
  byId("epochs").parentElement.after(element("p", { id: "all-epochs", className: "quiet" }, `The tables, charts and lists have only the last ${count(shown)} epochs. `, link));
}

function addEpoch(result) {
  const first = !rows.size;
  body.prepend(rows.set(result.epoch, newRow(result)).get(result.epoch));
  if (first || !body.contains(document.activeElement)) setTabStop(body.firstChild);
  const words = [result.epoch, result.began_unix_s !== null && clockTime(result.began_unix_s), settingText(result.setting)];
  for (const id of LISTS) addOption(byId(id), result.epoch, words.filter((word) => word !== false).join(" · "));
}

// A stay of a trial is listed while it lasts, since the trial may end there.
function removeEpoch(epoch) {
  rows.get(epoch).remove();
  rows.delete(epoch);
  for (const id of LISTS) byId(id).querySelector(`option[value="${epoch}"]`).remove();
  if (body.firstChild && !body.contains(tabStop)) setTabStop(body.firstChild);
}

// The table is one stop for the Tab key, and the arrow keys lead from row to row.
function setTabStop(row) {
  if (tabStop) tabStop.tabIndex = -1;
  (tabStop = row.querySelector("button")).tabIndex = 0;
}

body.addEventListener("focusin", ({ target }) => setTabStop(target.closest("tr")));
body.addEventListener("keydown", (event) => {
  if (!(event.key in ROW_KEYS)) return;
  event.preventDefault();
  const place = event.target.closest("tr").sectionRowIndex + ROW_KEYS[event.key];
  body.rows[Math.max(0, Math.min(place, body.rows.length - 1))].querySelector("button").focus();
});

function newRow(result) {
  const ariaLabel = `Use the setting of epoch ${result.epoch}: ${settingText(result.setting)}`;
  const use = element("button", { type: "button", title: "Put this setting in the steering form", ariaLabel, tabIndex: -1, onclick: () => propose(result) }, "Use");
  return element("tr", {}, element("td", {}, use));
}

function cells({ result, headline, ended_unix_s, news }, knobs, isBest) {
  const notes = [headline.detail, !headline.of_trial && withButtons(result.verdict.detail), ...news.map(newsText)].filter(Boolean);
  const cell = (...content) => element("td", {}, ...content);
  return [
    cell(`${isBest ? "★ best " : ""}${result.epoch}`),
    element("td", { title: clockTime(result.began_unix_s, { day: true }) }, clockTime(result.began_unix_s)),
    cell(ended_unix_s === null ? "–" : duration(ended_unix_s - result.began_unix_s)),
    ...knobs.map((knob) => cell(knobValue(result.setting[knob]))),
    ...METRICS.map(({ key, of, text }) => {
      const [interval, atHutch] = [of(result), key !== "hit_rate" && result.indexer === "hutch"];
      return interval ? element("td", { title: `${text(interval.low)} to ${text(interval.high)}${atHutch ? `, ${INDEXED_AT.hutch}` : ""}` }, `${text(interval.value)}${atHutch ? " (h)" : ""}`) : cell("–");
    }),
    ...userMetricCells(result.epoch).map((properties) => element("td", properties)),
    element("td", { className: `toned ${headline.tone}`, title: notes.join("\n") }, `${SYMBOLS[headline.tone]} ${headline.title}${news.length ? " ⚡" : ""}`),
    cell(count(result.edge.coverage.included)),
    cell(count(result.remote.indexed)),
    element("td", { title: result.warnings.join("\n") }, `${result.warnings.length ? "⚠ " : ""}${STATES[result.state]}${indexingText(result)}`),
  ];
}

function indexingText({ indexing: { version, next_version, next_hits_refined }, edge }) {
  const coming = next_version === null ? "" : `, indexing again: ${count(next_hits_refined)} of ${count(edge.hits)}`;
  return `${version ? `, version ${version}` : ""}${coming}`;
}

// The star moves a second or two after a verdict. Until then, nobody is sent back to a setting that was just beaten.
export function showBest(starred, { result: current, headline }, before) {
  const { against, yield: more, resolution } = current.verdict;
  const isRival = starred?.epoch <= against && (!before || isSameSetting(starred.setting, before.setting));
  const beaten = !headline.of_trial && isRival && more === "better" && resolution !== "worse";
  const { sample } = current.setting;
  const best = beaten || starred?.setting.sample !== sample || (headline.of_trial && headline.tone === "moving") ? null : starred;
  const among = sample === undefined ? "" : ` for ${sample}`;
  // While motors move, they are at no setting at all.
  const elsewhere = best && (current.kind !== "steady" || !isSameSetting(best.setting, current.setting));
  const figures = METRICS.slice(0, 2).filter(({ of }) => best && of(best)).map(({ of, text }) => text(of(best).value));
  const there = () => `★ Best${among}: ${figures.join(" at ")}, in epoch ${best.epoch} (${settingText(best.setting)})`;
  setText("best", elsewhere ? there() : best ? `★ This is the best setting so far${among}.` : "");
  Object.assign(byId("use-best"), { hidden: !elsewhere, onclick: () => propose(best) });
}
