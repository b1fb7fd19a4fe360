// Hit rate or yield over one or two of the shots' own values. The part stays hidden if the cluster declares none.

import { BLUE, axis, draw, plain, showEmpty } from "./charts.js";
import { element, inView } from "./page.js";
import { every, get } from "./server.js";

const PAUSE_S = 0.1; // The API gathers the viewers' questions for a moment, so this need not be longer.
const ASK_AGAIN_S = 3;
const ONE_VALUE_BINS = 60;
const FIGURES = { hit_rate: "hit rate", yield: "yield" };

export function startMap(section) {
  let refresh = null;
  every(ASK_AGAIN_S, async () => {
    if (refresh) return;
    const names = Object.keys(await get("values"));
    refresh = names.length ? build(section, names) : async () => {};
    if (names.length) every(PAUSE_S, refresh);
  });
}

function build(section, names) {
  const select = (id, options, value) => element("select", { id }, ...options.map(([key, text]) => new Option(text, key, false, key === value)));
  const named = [...names, "monitor", "frame"].map((name) => [name, name]);
  const across = names.find((name) => /^x(_|$)/i.test(name)) ?? names.find((name) => name !== "pulse_id") ?? names[0];
  const down = /^x(_|$)/i.test(across) ? names.find((name) => /^y(_|$)/i.test(name)) : undefined;
  const [figure, x, y] = [select("map-figure", Object.entries(FIGURES)), select("map-x", named, across), select("map-y", [["", "nothing else"], ...named], down)];
  const chart = element("div", { id: "map-chart", className: "chart" });
  const coverage = element("p", { id: "map-coverage", className: "quiet" });
  const label = (text, control) => element("label", {}, ` ${text} `, control);
  chart.style.height = "30rem";
  section.replaceChildren(element("h2", {}, "Where are the crystals?"), element("p", {}, label("Show the", figure), label("over", x), label("and", y)), chart, coverage);
  section.hidden = false;

  const question = () => `map?${new URLSearchParams(y.value ? { x: x.value, y: y.value } : { x: x.value, x_bins: ONE_VALUE_BINS })}`;
  for (const control of [figure, x, y]) {
    control.addEventListener("change", () => {
      showEmpty(chart, "Working it out…");
      coverage.textContent = "";
    });
  }
  return async () => {
    if (!inView(section)) return chart.classList.add("behind");
    const asked = question();
    const map = await get(asked).catch((error) => ({ trouble: error.message }));
    if (asked !== question()) return;
    chart.classList.toggle("behind", Boolean(map.trouble));
    coverage.textContent = map.trouble ? `The map is not up to date. ${map.trouble}` : `Epoch ${map.last_epoch}: ${map.coverage}`;
    if (!map.trouble) show(chart, map, figure.value);
  };
}

function show(chart, map, figure) {
  const [across, down] = map.axes;
  const shares = map[figure];
  if (!shares.length) return showEmpty(chart, "No saved frame has these values yet.");
  if (!down) {
    const text = map.frames.map((frames, bin) => `${map.hits[bin]} hits in ${frames} frames`);
    const trace = { x: across.centres, y: shares, text, name: "", mode: "lines+markers", line: { color: BLUE } };
    return draw(chart, [trace], { xaxis: axis(across.name), yaxis: axis(FIGURES[figure], { rangemode: "tozero", tickformat: ".2~%" }) });
  }
  const width = across.centres.length;
  const z = down.centres.map((_, row) => shares.slice(row * width, (row + 1) * width));
  const places = ({ centres, edges }) => (centres.length > 1 ? edges : centres);
  const picture = { type: "heatmap", x: places(across), y: places(down), z, zmin: 0, zmax: shares.reduce((a, b) => Math.max(a, b), 0.01) };
  const look = { colorscale: "Viridis", colorbar: { tickformat: ".2~%" }, hoverongaps: false, name: plain(FIGURES[figure]), zhoverformat: ".1%" };
  draw(chart, [{ ...picture, ...look }], { xaxis: axis(across.name, { showgrid: false }), yaxis: axis(down.name, { showgrid: false }) });
}
