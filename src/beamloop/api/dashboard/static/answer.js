// The first thing on the page: did the change help, how sure is that, and how complete and fresh is the answer?

import { SYMBOLS, angstrom, byId, count, duration, element, knobValue, percent, setText, settingText } from "./page.js";

const STALE_AFTER_S = 1;
const STRIP_CELLS = 30;
const SHORT_STAY = 5; // An epoch with this many times fewer frames than the next is what limits their verdict.

// `span` is the factor at either end of the bar that shows the change.
export const METRICS = [
  { key: "yield", name: "Yield", of: (result) => result.remote.yield, text: percent, span: 6 },
  { key: "resolution", name: "Resolution", of: (result) => result.remote.resolution_a, text: angstrom, span: 1 / 1.6 },
  { key: "hit_rate", name: "Hit rate", of: (result) => result.edge.hit_rate, text: percent, span: 6 },
  { key: "index_rate", name: "Indexing rate", of: (result) => result.remote.index_rate, text: percent, span: 6 },
];

export function showFreshness(held, ageS, connected, trouble) {
  const stale = !held || held.result.edge.stale || ageS > STALE_AFTER_S;
  let words = held ? `● LIVE · ${ageS.toFixed(1)} s old` : `NO RESULTS: ${trouble}`;
  if (held && stale) {
    const why = held.result.edge.coverage.included ? `newest data is ${duration(ageS)} old` : "no frames have arrived";
    words = `⚠ ${connected ? "STALE" : "DISCONNECTED"}: ${why}`;
  }
  document.body.classList.toggle("stale", stale);
  setText("freshness", words);
  document.title = `${stale ? "STALE" : `${SYMBOLS[held.headline.tone]} ${held.headline.title}`} · beamloop`;
}

export function showAnswer({ result, headline }, against) {
  byId("answer").className = `live span-9 ${headline.tone}`;
  setText("where", `epoch ${result.epoch} · ${settingText(result.setting)}`);
  setText("symbol", SYMBOLS[headline.tone]);
  setText("title", headline.title);
  const frames = against?.edge.coverage.included ?? Infinity;
  const heldOpen = result.kind === "steady" && result.verdict.yield === "undecided" && SHORT_STAY * frames < result.edge.coverage.included;
  setText("detail", heldOpen ? `${headline.detail} Epoch ${against.epoch} had only ${count(frames)} frames, so waiting may not settle the yield.` : headline.detail);
  setText("change", against ? changeText(against, result) : settingText(result.setting));
  byId("metrics").replaceChildren(...metricTiles(result, against));
  byId("warnings").replaceChildren(...result.warnings.map((warning) => element("li", {}, `⚠ ${warning}`)));
  const { edge, remote } = result;
  for (const [id, { included, captured }] of [["counted", edge.coverage], ["refined", remote.coverage]]) {
    setText(id, `${count(included)} of ${count(captured)}`);
  }
  setText("counted-note", `${count(edge.hits)} hits · ${count(edge.missing)} frames missing`);
  setText("refined-note", `${count(remote.indexed)} of ${count(remote.hits_refined)} hits indexed · ${count(remote.hits_pending)} pending · ${count(remote.hits_shed)} shed`);
}

export function changeText(before, after) {
  const changes = Object.entries(after.setting)
    .map(([knob, value]) => [knob, knobValue(before.setting[knob]), knobValue(value)])
    .filter(([, from, to]) => from !== to)
    .map(([knob, from, to]) => `${knob} ${from} → ${to}`);
  return changes.join(" · ") || `the same knobs as in epoch ${before.epoch}`;
}

export function metricTiles(result, against) {
  const steady = result.kind === "steady";
  return METRICS.map(({ key, name, of, text, span }) => {
    const [interval, before] = [steady && of(result), against && of(against)];
    const [call, change] = [result.verdict[key], result.verdict.change[key]];
    const factor = change && `×${change.value.toFixed(2)} (${change.low.toFixed(2)} to ${change.high.toFixed(2)})`;
    return element(
      "div",
      { className: `metric ${call}` },
      element("div", { className: "top" }, name, element("b", { className: "toned" }, steady && against ? `${SYMBOLS[call]} ${call}` : "")),
      element("div", { className: "value" }, interval ? text(interval.value) : "–"),
      element("p", { className: "quiet" }, interval ? `${text(interval.low)} to ${text(interval.high)}` : ""),
      element("p", {}, before ? `was ${text(before.value)}` : ""),
      ratioBar(change, span),
      element("p", { className: "quiet" }, factor ?? ""),
    );
  });
}

// The interval of the change on a log scale, better to the right. Clear of the middle line means a verdict.
function ratioBar(change, span) {
  const bar = element("div", { className: "ratio", title: "The change and its interval. The line is no change; right is better." });
  bar.style.visibility = change ? "" : "hidden";
  if (!change) return bar;
  const place = (ratio) => Math.max(0, Math.min(99, 50 + (50 * Math.log(ratio)) / Math.log(span)));
  const [left, right] = [place(change.low), place(change.high)].sort((a, b) => a - b);
  const interval = element("div", { className: "interval" });
  Object.assign(interval.style, { left: `${left}%`, width: `${right - left}%` });
  bar.append(interval, element("div", { className: "unchanged" }));
  return bar;
}

export function showStrips(stretches) {
  const newest = stretches.at(-1)?.epoch;
  const seconds = stretches.flatMap(({ epoch, seconds }) => seconds.map((second) => ({ ...second, epoch })));
  for (const tier of ["counted", "refined"]) {
    const cells = seconds.slice(-STRIP_CELLS).map((second) => {
      const cell = element("i", { title: `epoch ${second.epoch}: ${percent(second[tier])}` });
      cell.classList.toggle("full", second[tier] === 1);
      cell.classList.toggle("earlier", second.epoch !== newest);
      cell.style.setProperty("--fill", `${100 * second[tier]}%`);
      return cell;
    });
    byId(`${tier}-strip`).replaceChildren(...cells);
  }
}

export function showSummary(summary) {
  const { no_beam_s, no_jet_s, multi_lattice_share, indexed_so_far, target_indexed, beam_time_needed_s: needed } = summary;
  const toGo = needed?.high ? `: ${duration(needed.low)} to ${duration(needed.high)} more for ${count(target_indexed)}` : "";
  const lines = [
    `${count(indexed_so_far)} indexed from this sample${toGo}`,
    multi_lattice_share !== null && `${percent(multi_lattice_share)} with several lattices`,
    no_beam_s + no_jet_s > 0 && `Lost: ${duration(no_beam_s)} without beam, ${duration(no_jet_s)} without jet`,
  ];
  byId("insight").replaceChildren(...lines.filter(Boolean).map((line) => element("div", {}, line)));
}
