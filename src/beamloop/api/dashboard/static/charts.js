// What all plots share, and yield against each knob.

import { INDEXED_AT, byId, element, figures, knobValue } from "./page.js";

export const BLUE = "#7cb8ff";
const QUIET = "#a3afbf";

export const rem = () => parseFloat(getComputedStyle(document.documentElement).fontSize);

// plotly reads a few tags in its labels.
export const plain = (text) => text.replaceAll("&", "&amp;").replaceAll("<", "&lt;");

export function axis(title, more) {
  return { title: { text: plain(title), standoff: 4 }, gridcolor: "#27303c", zeroline: false, automargin: true, fixedrange: true, ...more };
}

export function draw(target, traces, layout) {
  const base = {
    paper_bgcolor: "transparent",
    plot_bgcolor: "#0d1117",
    font: { color: QUIET, size: 0.85 * rem() },
    margin: { l: 10, r: 10, t: 6, b: 10 },
    showlegend: false,
  };
  target.querySelector(".empty")?.remove();
  Plotly.react(target, traces, { ...base, ...layout }, { displayModeBar: false, responsive: true, showTips: false, doubleClick: false });
}

// In place of a plot that has nothing to show.
export function showEmpty(target, why) {
  Plotly.purge(target);
  target.replaceChildren(element("p", { className: "empty quiet" }, why));
}

export function drawKnobs(cards, knobs, current) {
  const charts = byId("knob-charts");
  // All points are one indexer's: the hutch's only while it has a yield for more finished settings than the centre.
  const known = (indexer) => cards.filter(({ result }) => result.state !== "open" && figures(result, indexer).yield).length;
  const indexer = known("hutch") > known("centre") || (!known("centre") && current.indexer === "hutch") ? "hutch" : "centre";
  const results = cards.map(({ result }) => ({ ...result, indexer })).filter((result) => figures(result).yield);
  // The interval of one brief epoch must not flatten all the points.
  const highest = (part) => Math.max(0.001, ...results.map((result) => figures(result).yield[part]));
  const top = Math.min(1.05 * highest("high"), 1.6 * highest("value"));
  knobs.forEach((knob, place) => {
    if (!charts.children[place]) charts.append(element("div", { className: "chart" }));
    if (!results.length) return showEmpty(charts.children[place], `${knob}: no setting has a yield yet, since no hit has been through the indexer.`);
    const others = knobs.filter((other) => other !== knob);
    const alike = ({ setting }) => others.every((other) => knobValue(setting[other]) === knobValue(current.setting[other]));
    const traces = [[results.filter((result) => !alike(result)), "circle-open", "#6b7789"], [results.filter(alike), "circle", BLUE]];
    draw(charts.children[place], traces.map((group) => knobTrace(knob, ...group)), {
      xaxis: axis(knob),
      yaxis: axis("", { range: [0, top], tickformat: ".2~%" }),
    });
  });
}

function knobTrace(knob, results, symbol, color) {
  const yields = results.map((result) => figures(result).yield);
  return {
    x: results.map(({ setting }) => (typeof setting[knob] === "string" ? plain(setting[knob]) : setting[knob])),
    y: yields.map(({ value }) => value),
    error_y: { array: yields.map(({ value, high }) => high - value), arrayminus: yields.map(({ value, low }) => value - low), color },
    text: results.map(({ epoch, indexer }) => `epoch ${epoch}, ${INDEXED_AT[indexer]}`),
    name: "",
    mode: "markers",
    marker: { symbol, color, size: 0.6 * rem() },
  };
}
