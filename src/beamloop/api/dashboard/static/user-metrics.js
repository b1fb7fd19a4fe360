// The scientist's own metrics: a tile for each under the verdict's, and a column in the table of epochs.

import { byId, element } from "./page.js";
import { get } from "./server.js";

const metrics = new Map();
let cursor = "";

export async function refreshUserMetrics() {
  const answer = await get(`user-metrics?since=${cursor}`);
  const earlier = new Map(answer.whole ? [] : metrics);
  metrics.clear();
  for (const metric of answer.metrics) {
    const known = earlier.get(metric.name);
    metrics.set(metric.name, { ...metric, version: metric.version || known?.version, epochs: Object.assign(known?.epochs ?? {}, metric.epochs) });
  }
  cursor = answer.cursor;
}

const figure = (value) => (value === null || value === undefined ? "–" : `${+value.toPrecision(4)}`.replace(/^-?\d{8,}$/, () => value.toExponential(3)));
const marked = (mean) => `${mean?.failed ? "⚠ " : ""}${figure(mean?.mean)}`;
const tagsOf = (mean) => Object.entries(mean?.tags ?? {}).filter(([, { frames }]) => frames);
const tagLines = (mean) => tagsOf(mean).map(([tag, its]) => `${tag}: ${figure(its.mean)}, from ${its.coverage}`);

export function showUserMetrics({ epoch, verdict }) {
  const tiles = [...metrics.values()].map(({ name, over, unit, version, trouble, epochs, function: source }) => {
    const [mean, before] = [epochs[epoch], epochs[verdict.against]];
    const byTag = tagsOf(mean).map(([tag, its]) => `${tag} ${marked(its)}`);
    return element(
      "div",
      { className: "metric", title: `${source}, version ${version}. It has no interval and no verdict.` },
      element("div", { className: "top" }, name, element("span", { className: "quiet" }, `mean of ${over}`)),
      element("div", { className: "value" }, `${figure(mean?.mean)} ${unit}`),
      element("p", { title: tagLines(mean).join("\n") }, [...byTag, before && `was ${marked(before)}`].filter(Boolean).join(" · ")),
      element("p", { className: "quiet" }, mean ? `from ${mean.coverage}` : ""),
      ...[trouble, mean?.last_failure].filter(Boolean).map((words) => element("p", { className: "toned mixed" }, `⚠ ${words}`)),
    );
  });
  byId("user-metrics").replaceChildren(...tiles);
}

export const userMetricTitles = () => [...metrics.values()].map(({ name, unit }) => (unit ? `${name} (${unit})` : name));

// For each metric, the text of its cell and what pointing at that shows.
export function userMetricCells(epoch) {
  return [...metrics.values()].map(({ epochs: { [epoch]: mean } }) => ({
    textContent: marked(mean),
    title: [mean?.coverage, ...tagLines(mean), mean?.last_failure].filter(Boolean).join("\n"),
  }));
}
