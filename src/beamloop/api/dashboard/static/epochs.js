// Every steady epoch so far: the table, the best of them, and a comparison of any two.

import { METRICS, changeText, metricTiles } from "./answer.js";
import { SYMBOLS, byId, count, element, knobValue, onChoice, setOptions, setText, settingText } from "./page.js";
import { get } from "./server.js";
import { propose } from "./steering.js";

const rows = new Map(); // Only rows whose result has changed are rebuilt: a shift has over a thousand.
const body = element("tbody", {});
const head = element("thead", {});
byId("epochs").append(head, body);

export function showEpochs(cards, knobs, best) {
  const titles = ["Epoch", ...knobs, ...METRICS.map(({ name }) => name), "Verdict", "Frames", "Indexed", "State", ""];
  head.replaceChildren(element("tr", {}, ...titles.map((title) => element("th", {}, title))));
  for (const card of cards) {
    const { epoch, version } = card.result;
    if (!rows.has(epoch)) body.prepend(rows.set(epoch, newRow(card.result)).get(epoch));
    const row = rows.get(epoch);
    const signature = `${version} ${epoch === best} ${knobs.length}`;
    if (row.dataset.signature === signature) continue;
    row.dataset.signature = signature;
    while (row.children.length > 1) row.firstChild.remove();
    row.prepend(...cells(card, knobs, epoch === best));
  }
  const options = cards.map(({ result }) => [result.epoch, `${result.epoch}`]).reverse();
  setOptions(byId("compare-from"), options, options.at(-1)?.[0]);
  setOptions(byId("compare-to"), options, options[0]?.[0]);
  setOptions(byId("detector-epoch"), [["", "the current epoch"], ...options.map(([n]) => [n, `epoch ${n}`])], "");
}

function newRow(result) {
  const use = element("button", { type: "button", title: "Put this setting in the steering form", onclick: () => propose(result) }, "Use");
  return element("tr", {}, element("td", {}, use));
}

function cells({ result, headline }, knobs, isBest) {
  const cell = (...content) => element("td", {}, ...content);
  return [
    cell(`${isBest ? "★ best " : ""}${result.epoch}`),
    ...knobs.map((knob) => cell(knobValue(result.setting[knob]))),
    ...METRICS.map(({ of, text }) => {
      const interval = of(result);
      return interval ? element("td", { title: `${text(interval.low)} to ${text(interval.high)}` }, text(interval.value)) : cell("–");
    }),
    element("td", { className: `toned ${headline.tone}`, title: headline.detail }, `${SYMBOLS[headline.tone]} ${headline.title}`),
    cell(count(result.edge.coverage.included)),
    cell(count(result.remote.indexed)),
    element("td", { title: result.warnings.join("\n") }, `${result.warnings.length ? "⚠ " : ""}${result.state}`),
  ];
}

// The star moves a second or two after a verdict. Until then, nobody is sent back to a setting that was just beaten.
export function showBest(starred, current) {
  const { against, yield: more, resolution } = current?.verdict ?? {};
  const best = against === starred?.epoch && more === "better" && resolution !== "worse" ? null : starred;
  const elsewhere = best && current && settingText(best.setting) !== settingText(current.setting);
  const figures = METRICS.slice(0, 2).filter(({ of }) => best && of(best)).map(({ of, text }) => text(of(best).value));
  const there = () => `★ Best: ${figures.join(" at ")}, in epoch ${best.epoch} (${settingText(best.setting)})`;
  setText("best", elsewhere ? there() : best ? "★ This is the best setting so far." : "");
  Object.assign(byId("use-best"), { hidden: !elsewhere, onclick: () => propose(best) });
}

export function setUpComparison(cards) {
  const choice = () => `${byId("compare-to").value}/against/${byId("compare-from").value}`;
  async function compare() {
    const [asked, against] = [choice(), cards.get(+byId("compare-from").value)?.result];
    const card = byId("compare-to").value === byId("compare-from").value
      ? new Error("Choose two different epochs.")
      : await get(`cards/${asked}`).catch((error) => error);
    if (asked !== choice()) return;
    if (card instanceof Error) {
      setText("compared", card.message, "quiet");
      return byId("compared-metrics").replaceChildren();
    }
    const { tone, title, detail } = card.headline;
    const words = `${SYMBOLS[tone]} ${title}${detail && `: ${detail}`} (${changeText(against, card.result)})`;
    setText("compared", words, `toned ${tone}`);
    byId("compared-metrics").replaceChildren(...metricTiles(card.result, against));
  }
  for (const id of ["compare-from", "compare-to"]) onChoice(byId(id), compare);
  return compare;
}
