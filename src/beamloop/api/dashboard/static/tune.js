// Tunes: the form that begins one, and the panel with its curve and its moves. An API process runs it, so it goes on
// when this page is closed.

import { BLUE, axis, draw, rem } from "./charts.js";
import { say } from "./commands.js";
import { byId, element, inView, knobValue, setText } from "./page.js";

const MOST_KNOBS = 2;
const NUMBER = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const NEWEST = "#ffd24a";
const EARLIER = "#a3afbf";

const fields = new Map();
let drawn = "";

export function addTuneFields(knob, limits) {
  const inputs = ["Lowest", "Highest"].map((end, place) =>
    element("input", { type: "text", placeholder: end.toLowerCase(), title: `Its limit is ${limits[place]}`, ariaLabel: `${end} ${knob}`, autocomplete: "off", spellcheck: false }),
  );
  byId("tune-ranges").append(element("p", {}, element("span", {}, knob), inputs[0], "to", inputs[1]));
  byId("tuning").hidden = false;
  fields.set(knob, inputs);
}

// By knob: its lowest and highest value. Nothing if they are not to be sent.
export function readRanges() {
  const typed = [...fields].map(([knob, inputs]) => [knob, inputs.map((input) => input.value.trim())]).filter(([, ends]) => ends.some(Boolean));
  if (!typed.length || typed.length > MOST_KNOBS) return say("worse", "✕ Nothing was sent. Give a range for one or two knobs.");
  const wrong = typed.find(([, ends]) => !(ends.every((end) => NUMBER.test(end) && isFinite(end)) && +ends[0] < +ends[1]));
  if (wrong) return say("worse", `✕ Nothing was sent. Give ${wrong[0]} two numbers, the lower one first.`);
  return Object.fromEntries(typed.map(([knob, ends]) => [knob, ends.map(Number)]));
}

export function showTune({ request, tuning, moves }, dismissed) {
  const panel = byId("tuned");
  panel.hidden = dismissed || !tuning;
  const content = JSON.stringify([request.id, tuning, moves]);
  if (panel.hidden || !inView(panel) || content === drawn) return;
  drawn = content;
  const plots = Object.entries(request.tune).flatMap(([knob, range]) => [curvePlot(knob, range, tuning), movesPlot(knob, range, tuning)]);
  const charts = byId("tune-charts");
  while (charts.children.length < plots.length) charts.append(element("div", { className: "chart" }));
  [...charts.children].forEach((chart, place) => (chart.hidden = place >= plots.length));
  plots.forEach((plot, place) => draw(charts.children[place], ...plot));
  setText("tune-count", moves > tuning.moves.length ? `the last ${tuning.moves.length} of ${moves} moves` : `moves so far: ${moves}`);
}

const marker = (moves) => ({ size: 0.55 * rem(), color: moves.map((_, place) => (place === moves.length - 1 ? NEWEST : EARLIER)) });

function curvePlot(knob, [low, high], { curves, moves }) {
  const { points = [], best } = curves[knob] ?? {};
  const x = points.map((_, place) => low + ((high - low) * place) / (points.length - 1));
  const line = (part, more) => ({ x, y: points.map((point) => point[part]), mode: "lines", hoverinfo: "skip", line: { width: 0 }, ...more });
  const traces = [
    line(0),
    line(2, { fill: "tonexty", fillcolor: `${BLUE}33` }),
    line(1, { line: { color: BLUE } }),
    { x: moves.map(({ to }) => to[knob]), y: moves.map(({ measured }) => measured), text: moves.map(({ seconds }) => `after ${seconds.toFixed(0)} s`), name: "", mode: "markers", marker: marker(moves), cliponaxis: false },
  ];
  const shapes = best ? [{ type: "rect", yref: "paper", x0: best.low, x1: best.high, y0: 0, y1: 1, fillcolor: `${NEWEST}22`, line: { width: 0 } }] : [];
  const title = best ? `${knob}: best from ${knobValue(best.low)} to ${knobValue(best.high)}` : knob;
  return [traces, { xaxis: axis(title, { range: [low, high] }), yaxis: axis("yield", { rangemode: "tozero", tickformat: ".2~%" }), shapes }];
}

function movesPlot(knob, range, { moves }) {
  const trace = { x: moves.map(({ seconds }) => seconds), y: moves.map(({ to }) => to[knob]), name: "", mode: "lines+markers", line: { shape: "hv", color: BLUE }, marker: marker(moves), cliponaxis: false };
  return [[trace], { xaxis: axis("seconds since it began", { rangemode: "tozero" }), yaxis: axis(knob, { range: [...range] }) }];
}
