// Hit rate and yield by the clock, over any part of the shift, with each change and each step of the jet named.

import { BLUE, axis, draw, plain, rem, showEmpty } from "./charts.js";
import { SYMBOLS, byId, changeText, clockTime, figures, isCorrection, knobValue, newsText } from "./page.js";
import { get, now } from "./server.js";

const SERIES = [
  { key: "hit_rate", name: "hit rate", of: (result) => result.edge.hit_rate, colour: "#d9a7ff", symbol: "diamond-open" },
  { key: "yield", name: "yield", of: (result) => figures(result).yield, colour: BLUE, symbol: "circle" },
];
const TONES = { better: "#3ddc97", worse: "#ff7a59", same: BLUE, mixed: "#ffd24a", undecided: "#a3afbf" };
const TICKS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200, 86400];
const LEAST_SPAN_S = 10;
const REDRAWS_A_SPAN = 300; // A wide view changes slowly, and costs more to fetch.
const LABEL_REM = 2.2; // The room that one slanted label needs along the axis.
const KNOB_CHARS = 20;
const VERDICT_CHARS = 11;
const MARK_CHARS = KNOB_CHARS + VERDICT_CHARS; // A trial's label that is longer loses the names of its knobs.

const chart = byId("timeline");
let view = { spanS: 300, toS: null }; // With no `toS`, it follows the newest frame.
let drawn = { view: null, range: [0, 0], at: 0 };
let points = [];
let dragging = false;

// `newestS` gives the clock time of the newest frame. The page's own clock is not used, since it may differ.
export function setUpTimeline(cards, newestS) {
  const dated = () => [...cards.values()].filter(({ result }) => result.began_unix_s !== null);
  function range() {
    const firstS = dated()[0].result.began_unix_s;
    const toS = view.toS ?? Math.max(newestS(), firstS + 3 * LEAST_SPAN_S);
    return [Math.min(Math.max(firstS, toS - view.spanS), toS - LEAST_SPAN_S), toS];
  }
  async function refresh() {
    if (!dated().length) return showEmpty(chart, "No setting has had frames with a clock time yet.");
    const [asked, [fromS, toS]] = [view, range()];
    if (dragging || (asked === drawn.view && now() - drawn.at < (toS - fromS) / REDRAWS_A_SPAN - 1)) return;
    // The epochs are here already, so a new view is drawn at once, and again with its dots.
    if (asked !== drawn.view) drawTimeline(dated(), cards, range(), look);
    const found = await get(`history?from_unix_s=${fromS}&to_unix_s=${toS}`).catch(() => points);
    if (asked !== view || dragging) return;
    points = found;
    drawTimeline(dated(), cards, range(), look);
  }
  function look(fromS, toS) {
    const spanS = Math.max(LEAST_SPAN_S, toS - fromS);
    const earliestS = (dated()[0]?.result.began_unix_s ?? 0) + spanS;
    toS = Math.max(toS, earliestS);
    change({ spanS, toS: toS < newestS() ? toS : null });
  }
  function change(next) {
    view = next;
    for (const button of byId("spans").children) button.ariaPressed = `${view.toS === null && +button.value === view.spanS}`;
    refresh();
  }
  for (const button of byId("spans").children) button.addEventListener("click", () => change({ spanS: +button.value, toS: null }));
  // Each moves the two ends of the view by these shares of its width.
  const shifts = { earlier: [-0.5, -0.5], later: [0.5, 0.5], "zoom-in": [0.25, -0.25], "zoom-out": [-0.5, 0.5] };
  for (const [id, shares] of Object.entries(shifts)) {
    byId(id).addEventListener("click", () => look(...drawn.range.map((end, side) => end + shares[side] * (drawn.range[1] - drawn.range[0]))));
  }
  chart.addEventListener("pointerdown", () => (dragging = true));
  for (const name of ["pointerup", "pointercancel"]) addEventListener(name, () => (dragging = false), true);
  return refresh;
}

function drawTimeline(dated, cards, [fromS, toS], look) {
  drawn = { view, range: [fromS, toS], at: now() };
  const within = (unixS) => fromS <= unixS && unixS <= toS;
  const visible = dated.filter(({ result, ended_unix_s }) => ended_unix_s >= fromS && result.began_unix_s <= toS);
  const dots = points.filter(({ unix_s }) => within(unix_s));
  const top = 1.2 * Math.max(0.005, ...dots.map((dot) => dot.hit_rate ?? 0), ...visible.map(({ result }) => result.edge.hit_rate?.value ?? 0));
  const events = visible.filter(({ passing }) => !passing).flatMap((card) => eventsOf(card, cards.get(card.result.verdict.against))).filter(({ atS }) => within(atS));
  const widthPx = chart.clientWidth - 14 * rem();
  const named = events.length * LABEL_REM * rem() <= widthPx;
  const layout = {
    xaxis: axis(named ? "" : `${events.length} changes: point at one for its name, or zoom in`, { range: [fromS, toS], fixedrange: false, showgrid: false, ...ticks(fromS, toS) }),
    yaxis: axis("", { range: [0, top], tickformat: ".2~%" }),
    shapes: [{ type: "path", yref: "paper", path: gaps(visible, fromS, toS), fillcolor: "#3a4556", line: { width: 0 }, layer: "below" }],
    annotations: named ? labels(events, fromS, widthPx / (toS - fromS), widthPx) : [],
    margin: { l: 4 * rem(), r: 10 * rem(), t: (named ? 6.6 : 1) * rem(), b: 10 },
    hovermode: "closest",
    showlegend: true,
    legend: { x: 1, xanchor: "left", y: 0, yanchor: "bottom" },
  };
  draw(chart, [...SERIES.flatMap((series) => seriesTraces(series, visible, dots, named)), eventTrace(events, top)], layout);
  chart.removeAllListeners("plotly_relayout");
  chart.on("plotly_relayout", (zoom) => "xaxis.range[0]" in zoom && look(zoom["xaxis.range[0]"], zoom["xaxis.range[1]"]));
}

function seriesTraces({ key, name, of, colour, symbol }, cards, dots, roomy) {
  const known = cards.filter(({ result }) => of(result));
  const outline = {
    x: known.flatMap(({ result: { began_unix_s: from }, ended_unix_s: to }) => [from, to, to, from, from, null]),
    y: known.map(({ result }) => of(result)).flatMap(({ low, high }) => [low, low, high, high, low, null]),
  };
  return [
    { ...outline, mode: "none", fill: "toself", fillcolor: `${colour}38`, hoverinfo: "skip", showlegend: false },
    {
      name,
      x: dots.map((dot) => dot.unix_s),
      y: dots.map((dot) => dot[key]),
      text: dots.map((dot) => clockTime(dot.unix_s)),
      hovertemplate: "%{y} at %{text}",
      mode: "markers",
      marker: { color: colour, symbol, size: (roomy ? 0.42 : 0.22) * rem(), line: { width: roomy ? 1.5 : 1, color: colour } },
    },
  ];
}

// The time between the steady epochs, when motors moved or the detector stood still, as one shape.
function gaps(cards, fromS, toS) {
  const starts = [fromS, ...cards.map((card) => card.ended_unix_s)];
  const ends = [...cards.map(({ result }) => result.began_unix_s), cards.at(-1)?.result.state === "open" ? fromS : toS];
  const parts = starts.map((start, place) => (start < ends[place] ? `M${start},0L${ends[place]},0L${ends[place]},1L${start},1Z` : ""));
  return parts.join("");
}

// The value at the end is kept whole, since a number that has lost digits would be read as another.
function shortened(text) {
  const value = text.slice(text.lastIndexOf(" "));
  return text.length > KNOB_CHARS ? `${text.slice(0, Math.max(1, KNOB_CHARS - 1 - value.length))}…${value}` : text;
}

function eventsOf({ result, headline, news, mark }, before) {
  const moved = before ? Object.entries(result.setting).filter(([knob, value]) => value !== before.result.setting[knob]) : [];
  const symbol = before || headline.of_trial ? SYMBOLS[headline.tone] : "●";
  const knobs = moved.map(([knob, value]) => `${knob} ${knobValue(value)}`);
  const what = knobs.length ? `${shortened(knobs[0])}${knobs.length > 1 ? ` (+${knobs.length - 1})` : ""}` : before && isCorrection(before.result, result) ? "corrected" : "no knob moved";
  const verdict = headline.title.length <= VERDICT_CHARS ? headline.title.toLowerCase() : headline.tone;
  const change = {
    atS: result.began_unix_s,
    colour: TONES[headline.tone],
    symbol,
    label: before ? `${what}: ${verdict}` : "first setting",
    words: `${clockTime(result.began_unix_s)}, epoch ${result.epoch}: ${headline.title}${before ? ` (${changeText(before.result, result)})` : ""}`,
  };
  // A trial's verdict is on the setting that it tried, and not on its last move, which may have led back.
  if (headline.of_trial) {
    change.label = mark.length > MARK_CHARS ? mark.slice(mark.indexOf(" ") + 1) : mark || (result.cause.startsWith("try-tune-") ? "tune" : "trial");
    change.words = `${clockTime(result.began_unix_s)}, epoch ${result.epoch}: ${headline.title} ${headline.detail}`;
  }
  const steps = news.map((step) => ({ atS: step.unix_s, colour: TONES.mixed, symbol: "⚡", label: step.words, words: newsText(step) }));
  return [change, ...steps];
}

function eventTrace(events, top) {
  return {
    x: events.map(({ atS }) => atS),
    y: events.map(() => 0.95 * top),
    text: events.map(({ symbol }) => symbol),
    textfont: { color: events.map(({ colour }) => colour) },
    hovertext: events.map(({ words }) => plain(words)),
    hoverinfo: "text",
    mode: "text",
    showlegend: false,
  };
}

// Labels that would overlap are moved apart, and a line leads from each to its moment. So the briefest stay has one.
function labels(events, fromS, pxPerS, widthPx) {
  const truePx = events.map(({ atS }) => (atS - fromS) * pxPerS);
  const [places, gap] = [[...truePx], LABEL_REM * rem()];
  for (let at = 1; at < places.length; at++) places[at] = Math.max(places[at], places[at - 1] + gap);
  for (let at = places.length - 1; at >= 0; at--) places[at] = Math.min(places[at], (places[at + 1] ?? widthPx + gap) - gap);
  return events.flatMap(({ atS, label, colour, words }, at) => {
    const [shift, place] = [places[at] - truePx[at], { x: atS, y: 1, yref: "paper" }];
    return [
      { ...place, text: "", ax: shift, ay: -0.6 * rem(), arrowhead: 0, arrowwidth: 1, arrowcolor: colour },
      { ...place, text: plain(label), hovertext: plain(words), font: { color: colour }, showarrow: false, textangle: -28, xanchor: "left", yanchor: "bottom", xshift: shift - 0.6 * rem(), yshift: 0.3 * rem() },
    ];
  });
}

// Round times of the viewer's time zone.
function ticks(fromS, toS) {
  const stepS = TICKS_S.find((step) => (toS - fromS) / step <= 8) ?? 86400 * Math.ceil((toS - fromS) / 86400 / 8);
  const zoneS = 60 * new Date(1000 * fromS).getTimezoneOffset();
  const tickvals = [];
  for (let at = Math.ceil((fromS - zoneS) / stepS) * stepS + zoneS; at <= toS; at += stepS) tickvals.push(at);
  return { tickvals, ticks: "outside", ticktext: tickvals.map((at) => clockTime(at, { seconds: stepS < 60, day: toS - fromS > 86400 })) };
}
