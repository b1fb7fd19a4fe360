// The live view, which needs no hit. Each picture stays until a newer one comes, and ages on the page's own timer.

import { BLUE, axis, draw, showEmpty } from "./charts.js";
import { byId, count, duration, element, percent, setText } from "./page.js";
import { get, now } from "./server.js";

const OLD_AFTER_S = 5;
const GAP_S = 3; // Nobody looked meanwhile, so the line is broken.
const YELLOW = "#ffd24a";
const RINGS_A = [20, 6, 4, 3, 2, 1.5, 1];
const LEGEND = { showlegend: true, legend: { orientation: "h", y: 1, yanchor: "bottom" } };
const TONES = { hits: "better", no_crystals: "mixed", threshold: "mixed", jet_unknown: "mixed" };

const pictures = {}; // By name, each with the time of its capture.
let view = null;

export function setUpLiveView() {
  byId("live-min-peaks").addEventListener("input", showThresholds);
  setInterval(showCaptions, 500);
  return refresh;
}

async function refresh() {
  const askedAt = now();
  const answer = await get("live").catch((error) => ({ words: `No live view. ${error.message}` }));
  if (view?.askedAt > askedAt) return false;
  view = { ...answer, askedAt };
  setText("live-words", view.words, TONES[view.state] ?? "worse");
  for (const name of ["newest", "mean"]) {
    if (!view[name]) continue;
    pictures[name] = { ...view[name], at: askedAt - view[name].age_s };
    byId(`live-${name}`).firstChild.setAttribute("href", `data:image/png;base64,${view[name].png}`);
  }
  showCaptions();
  showProfiles();
  showRing();
  showThresholds();
  return Boolean(view.state);
}

function showCaptions() {
  for (const [name, { epoch, frames, at, black_photons }] of Object.entries(pictures)) {
    const [last, ageS] = [count(frames.at(-1)), now() - at];
    const what = name === "newest" ? `Newest kept frame: ${last}` : `Mean of ${frames.length}, up to frame ${last}`;
    const earlier = epoch < view.recent?.epoch;
    setText(`live-${name}-caption`, `${what} · ${earlier ? "the earlier " : ""}epoch ${epoch} · ${duration(ageS)} old · black: ${+black_photons.toPrecision(2)} photons`);
    byId(`live-${name}`).classList.toggle("behind", earlier || ageS > OLD_AFTER_S);
    if (name === "newest") byId("live-profile").classList.toggle("behind", earlier || ageS > OLD_AFTER_S);
  }
}

function showProfiles() {
  const { newest, mean } = pictures;
  if (!newest) return showEmpty(byId("live-profile"), "Waiting for a frame's pixels…");
  const line = ({ q, radius_mm, profile }, name, color) => ({ x: q ?? radius_mm, y: profile, name, mode: "lines", line: { color } });
  const traces = [line(newest, "newest", BLUE), ...(mean?.epoch === newest.epoch ? [line(mean, "mean", YELLOW)] : [])];
  const rings = { tickvals: RINGS_A.map((d) => 1 / d), ticktext: RINGS_A.map(String), tickangle: 0 };
  const xaxis = newest.q ? axis("resolution (Å)", rings) : axis("from the beam (mm)");
  setText("live-profile-caption", `Radial profile of these pictures · epoch ${newest.epoch}`);
  draw(byId("live-profile"), traces, { xaxis, yaxis: axis("photons a pixel", { rangemode: "tozero" }), ...LEGEND });
}

function showRing() {
  if (!view.recent?.history.ring.length) return showEmpty(byId("live-ring"), "No recent frames.");
  const { history, age_s } = view.recent;
  const times = history.before_s.map((before) => -before - age_s);
  const broken = (values) => values.flatMap((value, n) => (times[n] - times[n - 1] > GAP_S ? [null, value] : [value]));
  const line = (name, color) => ({ x: broken(times), y: broken(history[name]), name, mode: "lines", line: { color } });
  const shapes = times
    .filter((_, n) => history.epoch[n + 1] > history.epoch[n])
    .map((x) => ({ type: "line", x0: x, x1: x, yref: "paper", y0: 0, y1: 1, layer: "below", line: { color: "#6b7789", width: 1, dash: "dot" } }));
  const xaxis = axis("seconds from now", { range: [Math.min(times[0], -30), 0] });
  draw(byId("live-ring"), [line("ring", BLUE), line("background", YELLOW)], { xaxis, yaxis: axis("photons a pixel", { rangemode: "tozero" }), shapes, ...LEGEND });
}

function showThresholds() {
  byId("live-thresholds").hidden = !view?.recent;
  if (!view?.recent) return;
  const { at_least, min_peaks, epoch } = view.recent;
  const input = byId("live-min-peaks");
  input.placeholder = min_peaks;
  if (!input.validity.valid) {
    byId("live-previews").replaceChildren();
    return setText("live-found", "Give a whole number from 1 to 4096.");
  }
  const least = +input.value || min_peaks;
  const [all, hits] = [at_least[0], at_least[least] ?? 0];
  setText("live-found", all ? `${count(hits)} of the last ${count(all)} frames with beam in epoch ${epoch} would be hits (${percent(hits / all)}).` : "No recent frame had beam.");
  const mean = (peaks) => (peaks.reduce((sum, it) => sum + it, 0) / peaks.length).toFixed(1);
  const found = (peaks) => (peaks.length ? `${peaks.filter((it) => it >= least).length} of ${peaks.length} (${mean(peaks)} peaks a frame)` : "none tried");
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const rows = view.previews.map((it) => row("td", [it.in_force ? "in force" : "", `${it.false_peaks}`, `${+it.lone_pixels}`, found(it.peaks_in_hits), found(it.peaks_in_blanks)]));
  const head = row("th", ["", "false_peaks", "lone_pixels", "hits that would stay hits", "blanks that would be hits"]);
  byId("live-previews").replaceChildren(...(rows.length ? [head, ...rows] : []));
}
