// Each tag of one epoch: its figures, what the move did to them, and how they stand to the first tag's.

import { METRICS } from "./answer.js";
import { SYMBOLS, byId, count, element, factorText } from "./page.js";

const FIGURES = { yield: "yield", resolution: "resolution_a", hit_rate: "hit_rate", index_rate: "index_rate" };

export function showTags(current, cards) {
  const chosen = byId("tags-epoch").value;
  const { tags, kind } = (chosen !== "" && cards.get(+chosen)?.result) || current;
  byId("tagged").hidden &&= !current.tags.length && ![...cards.values()].some(({ result }) => result.tags.length);
  const titles = ["Tag", "", ...METRICS.map(({ name }) => name), "Frames", "Hits", "Indexed"];
  const head = element("tr", {}, ...titles.map((title) => element("th", {}, title)));
  byId("tags").replaceChildren(element("thead", {}, head), ...tags.map((tag) => element("tbody", {}, ...rows(tag, kind === "steady"))));
}

function rows(tag, steady) {
  const { verdict, contrast } = tag;
  const figures = METRICS.map(({ key, text }) => {
    const interval = steady && tag[FIGURES[key]];
    return interval ? cell(element("b", {}, text(interval.value)), `${text(interval.low)} to ${text(interval.high)}`) : cell("–");
  });
  const frames = cell(count(tag.included), tag.captured === null ? "" : `of ${count(tag.captured)}`);
  return [
    element("tr", {}, cell(element("b", {}, tag.name)), cell(""), ...figures, frames, cell(count(tag.hits)), cell(count(tag.indexed))),
    verdict.against !== null && callRow(`against epoch ${verdict.against}`, verdict, verdict.change),
    contrast && callRow(`against ${contrast.against}`, contrast, contrast.ratio),
  ].filter(Boolean);
}

function callRow(title, calls, ratios) {
  const cells = METRICS.map(({ key }) => {
    const call = element("span", { className: `toned ${calls[key]}` }, `${SYMBOLS[calls[key]]} ${calls[key]}`);
    return cell(call, factorText(ratios[key]));
  });
  return element("tr", {}, cell(""), cell(title), ...cells, element("td", { colSpan: 3 }));
}

const cell = (main, note = "") => element("td", {}, main, note && element("small", {}, ` ${note}`));
