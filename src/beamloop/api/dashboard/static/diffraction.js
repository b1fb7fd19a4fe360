// One epoch's diffraction: its latest hit, and what all its peaks and crystals add up to.

import { BLUE, axis, draw, rem, showEmpty } from "./charts.js";
import { byId, count, onChoice, setText } from "./page.js";
import { followChoice, get } from "./server.js";

const CHARTS = ["powder", "peakogram", "radial", "cell"];
const CELL_NAMES = { a: "a (Å)", b: "b (Å)", c: "c (Å)", alpha: "α (°)", beta: "β (°)", gamma: "γ (°)" };
const RINGS_A = [20, 10, 6, 4, 3, 2.5, 2, 1.7, 1.5, 1.2, 1];

export function setUpDiffraction(newestEpoch) {
  const clear = (why) => {
    clearHit(why);
    for (const id of CHARTS) showEmpty(byId(id), why);
  };
  const load = (epoch) => Promise.allSettled([get(`epochs/${epoch}/hit`), get(`epochs/${epoch}/plots`)]);
  function show([hit, plots]) {
    if (hit.value) showHit(hit.value);
    else clearHit(hit.reason.message);
    if (plots.value) showPlots(plots.value);
    else for (const id of CHARTS) showEmpty(byId(id), plots.reason.message);
  }
  const chosen = () => byId("detector-epoch").value || `${newestEpoch()}`;
  const follow = followChoice(chosen, (epoch) => clear(`Waiting for epoch ${epoch}…`), load, show);
  const refresh = async () => (newestEpoch() === undefined ? clear("No setting has settled yet.") : follow());
  onChoice(byId("detector-epoch"), refresh);
  return refresh;
}

function clearHit(why) {
  setText("hit-caption", why);
  byId("hit").replaceChildren();
}

function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}

function showHit({ epoch, frame, png, extent_mm: [left, bottom, right, top], peaks_mm, predicted_mm, resolutions_a }) {
  const [width, height] = [right - left, top - bottom];
  const size = Math.max(width, height) / 110;
  byId("hit").setAttribute("viewBox", `${left} ${-top} ${width} ${height}`);
  byId("hit").replaceChildren(
    shape("image", { href: `data:image/png;base64,${png}`, x: left, y: -top, width, height }),
    ...predicted_mm.map(([x, y]) => shape("rect", { x: x - 0.7 * size, y: -y - 0.7 * size, width: 1.4 * size, height: 1.4 * size })),
    ...peaks_mm.map(([x, y]) => shape("circle", { cx: x, cy: -y, r: 1.2 * size })),
  );
  const lattices = resolutions_a.length ? `□ predicted to ${resolutions_a.map((it) => it.toFixed(2)).join(" and ")} Å` : "not indexed";
  setText("hit-caption", `Epoch ${epoch}, frame ${count(frame)}: ○ ${peaks_mm.length} peaks, ${lattices}`);
}

function bins(low, high, length, name) {
  const step = (high - low) / length;
  return { [`${name}0`]: low + step / 2, [`d${name}`]: step };
}

function heatmap({ x_range, y_range, counts }) {
  return {
    type: "heatmap",
    z: counts.map((row) => row.map((peaks) => (peaks ? Math.log10(peaks) : null))),
    ...bins(...x_range, counts[0]?.length, "x"),
    ...bins(...y_range, counts.length, "y"),
    colorscale: "Viridis",
    showscale: false,
    hoverinfo: "skip",
  };
}

// Empty bins at either end are left out, so that the plot closes in on what there is.
function bars({ low, high, counts }) {
  const { x0, dx } = bins(low, high, counts.length, "x");
  const first = Math.max(0, counts.findIndex(Boolean) - 2);
  const y = counts.slice(first, counts.findLastIndex(Boolean) + 3);
  return { type: "bar", x: y.map((_, bin) => x0 + dx * (first + bin)), y, name: "", marker: { color: BLUE, line: { width: 0 } } };
}

function showPlots(plots) {
  const { epoch, radial, cell } = plots;
  if (radial.counts.some(Boolean)) showPeaks(plots);
  else for (const id of CHARTS.slice(0, -1)) showEmpty(byId(id), `No hit of epoch ${epoch} has been saved, so there are no peaks.`);
  if (Object.values(cell).some(({ counts }) => counts.some(Boolean))) showCell(cell);
  else showEmpty(byId("cell"), `No hit of epoch ${epoch} has been indexed, so there is no cell.`);
}

function showPeaks({ powder, peakogram, radial }) {
  const rings = { tickvals: RINGS_A.map((d) => 1 / d), ticktext: RINGS_A.map(String), tickangle: 0 };
  draw(byId("powder"), [heatmap(powder)], {
    xaxis: axis("x (mm)", { constrain: "domain" }),
    yaxis: axis("y (mm)", { scaleanchor: "x", constrain: "domain" }),
  });
  draw(byId("peakogram"), [heatmap(peakogram)], { xaxis: axis("resolution (Å)", rings), yaxis: axis("log₁₀ photons") });
  draw(byId("radial"), [bars(radial)], { xaxis: axis("resolution (Å)", rings), yaxis: axis("peaks"), bargap: 0 });
}

function showCell(cell) {
  const layout = { grid: { rows: 2, columns: 3, pattern: "independent", ygap: 0.42 }, bargap: 0 };
  const traces = Object.entries(cell).map(([name, histogram], place) => {
    const suffix = place ? place + 1 : "";
    const trace = bars(histogram);
    // Two ticks give the width of the distribution. Left to itself, plotly draws one in so small a plot.
    const tickvals = [0.2, 0.8].map((part) => trace.x[Math.floor(part * trace.x.length)]);
    layout[`xaxis${suffix}`] = axis(CELL_NAMES[name], { tickvals, tickformat: ".1f", tickangle: 0, tickfont: { size: 0.7 * rem() } });
    layout[`yaxis${suffix}`] = { visible: false, fixedrange: true };
    return { ...trace, xaxis: `x${suffix}`, yaxis: `y${suffix}` };
  });
  draw(byId("cell"), traces, layout);
}
