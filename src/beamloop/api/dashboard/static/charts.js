// The timeline, and yield against each knob. The two series differ in shape as well as in colour.

import { SYMBOLS, byId, element, knobValue } from "./page.js";

export const BLUE = "#7cb8ff";
const QUIET = "#a3afbf";
const SERIES = [
  { key: "hit_rate", name: "hit rate", colour: "#d9a7ff", symbol: "diamond-open" },
  { key: "yield", name: "yield", colour: BLUE, symbol: "circle" },
];

export const rem = () => parseFloat(getComputedStyle(document.documentElement).fontSize);

// plotly reads a few tags in its labels.
const plain = (text) => text.replaceAll("&", "&amp;").replaceAll("<", "&lt;");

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
  Plotly.react(target, traces, { ...base, ...layout }, { displayModeBar: false, responsive: true });
}

export function drawTimeline(stretches, cards) {
  const fromS = Math.min(-30, stretches[0]?.start_s ?? 0);
  const steady = stretches.filter(({ kind }) => kind === "steady");
  const seconds = steady.flatMap((stretch) => stretch.seconds);
  const top = 1.2 * Math.max(0.005, ...seconds.map((second) => second.hit_rate ?? 0), ...steady.map((it) => it.hit_rate?.value ?? 0));
  const shapes = stretches.filter(({ kind }) => kind !== "steady").map(({ start_s, end_s }) => (
    { type: "rect", yref: "paper", x0: start_s, x1: end_s, y0: 0, y1: 1, fillcolor: "#3a4556", line: { width: 1, color: "#3a4556" }, layer: "below" }
  ));
  const traces = SERIES.flatMap(({ key, name, colour, symbol }) => {
    const known = steady.filter((stretch) => stretch[key]);
    const outline = {
      x: known.flatMap(({ start_s, end_s }) => [start_s, end_s, end_s, start_s, start_s, null]),
      y: known.flatMap(({ [key]: { low, high } }) => [low, low, high, high, low, null]),
    };
    const dots = { x: seconds.map((second) => second.at_s), y: seconds.map((second) => second[key]) };
    return [
      { ...outline, mode: "none", fill: "toself", fillcolor: `${colour}38`, hoverinfo: "skip", showlegend: false },
      { ...dots, name, mode: "markers", marker: { color: colour, symbol, size: 0.42 * rem(), line: { width: 1.5, color: colour } } },
    ];
  });
  const annotations = steady.filter(({ start_s, end_s }) => end_s - start_s > -fromS / 30).map(({ epoch, start_s }) => (
    { x: start_s, y: 1, yref: "paper", xanchor: "left", yanchor: "top", showarrow: false, text: `${epoch} ${symbolOf(cards.get(epoch))}` }
  ));
  draw(byId("timeline"), traces, {
    xaxis: axis("seconds of beam before now", { range: [fromS, 0], showgrid: false }),
    yaxis: axis("", { range: [0, top], tickformat: ".2~%" }),
    shapes,
    annotations,
    showlegend: true,
    legend: { orientation: "h", x: 1, xanchor: "right", y: 1, yanchor: "bottom" },
  });
}

function symbolOf(card) {
  return card && card.result.verdict.against !== null ? SYMBOLS[card.headline.tone] : "";
}

export function drawKnobs(cards, knobs, current) {
  const charts = byId("knob-charts");
  const results = cards.map(({ result }) => result).filter(({ remote }) => remote.yield);
  // The interval of one brief epoch must not flatten all the points.
  const highest = (part) => Math.max(0.001, ...results.map(({ remote }) => remote.yield[part]));
  const top = Math.min(1.05 * highest("high"), 1.6 * highest("value"));
  knobs.forEach((knob, place) => {
    if (!charts.children[place]) charts.append(element("div", { className: "chart" }));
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
  const yields = results.map(({ remote }) => remote.yield);
  return {
    x: results.map(({ setting }) => (typeof setting[knob] === "string" ? plain(setting[knob]) : setting[knob])),
    y: yields.map(({ value }) => value),
    error_y: { array: yields.map(({ value, high }) => high - value), arrayminus: yields.map(({ value, low }) => value - low), color },
    text: results.map(({ epoch }) => `epoch ${epoch}`),
    name: "",
    mode: "markers",
    marker: { symbol, color, size: 0.6 * rem() },
  };
}
