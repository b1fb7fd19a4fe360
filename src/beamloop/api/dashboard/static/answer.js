// The first thing on the page: did the change help, how sure is that, and how complete and fresh is the answer?

import { criticalTitle, worstLevel } from "./conditions.js";
import { INDEXED_AT, SYMBOLS, angstrom, byId, changeText, clockTime, count, duration, element, factorText, figures, knobValue, newsText, percent, positionText, setText, withButtons } from "./page.js";
import { now } from "./server.js";

const STALE_AFTER_S = 1;
const LIVE_AGAIN_AFTER_S = 3; // So that the banner holds still while results are about a second old.
export const STRIP_CELLS = 30;
const NEWS_SHOWN = 2;
const NO_VERDICT = { change: {} };

// `span` is the factor at either end of the bar that shows the change.
export const METRICS = [
  { key: "yield", name: "Yield", of: (...which) => figures(...which).yield, text: percent, span: 6 },
  { key: "resolution", name: "Resolution", of: (...which) => figures(...which).resolution_a, text: angstrom, span: 1 / 1.6 },
  { key: "hit_rate", name: "Hit rate", of: (result) => result.edge.hit_rate, text: percent, span: 6 },
  { key: "index_rate", name: "Indexing rate", of: (...which) => figures(...which).index_rate, text: percent, span: 6 },
];

let staleAt = -Infinity;

// `heldS` is how long the result has been on its way and on the page.
export function showFreshness(held, heldS, { connected, trouble }) {
  const { edge, remote, kind, state } = held?.result ?? {};
  const ageS = edge?.age_s + heldS;
  if (held && (edge.stale || ageS > STALE_AFTER_S)) staleAt = now();
  const stale = !held || now() < staleAt + LIVE_AGAIN_AFTER_S;
  const silent = !stale && kind === "steady" && state === "open" && remote.stale;
  const frozen = silent && figures(held.result).stale;
  let words = held ? `● LIVE · ${ageS.toFixed(1)} s old` : `NO RESULTS: ${trouble}`;
  if (silent) words += ` · ⚠ COMPUTE CENTRE SILENT for ${duration(remote.age_s + heldS)}`;
  if (frozen) words = `⚠ YIELD STALE: nothing indexed for ${duration(remote.age_s + heldS)}`;
  if (held && stale) {
    const why = !edge.coverage.included ? "no frames have arrived" : ageS > 2 * STALE_AFTER_S ? `the newest results are ${duration(ageS)} old` : "results are coming late";
    words = `⚠ ${connected ? "STALE" : "DISCONNECTED"}: ${[why, criticalTitle()].filter(Boolean).join(" · ")}`;
  }
  document.body.classList.toggle("stale", stale);
  document.body.classList.toggle("unheard", stale && Boolean(held) && !connected);
  document.body.classList.toggle("centre-silent", Boolean(silent));
  document.body.classList.toggle("frozen", Boolean(frozen));
  setText("freshness", words);
  document.title = `${{ critical: "ACT NOW · ", warning: "⚠ " }[worstLevel()] ?? ""}${stale ? "STALE" : frozen ? "YIELD STALE" : `${SYMBOLS[held.headline.tone]} ${held.headline.title}`} · beamloop`;
}

// Only a trial can judge its own stays, so its headline takes the place of their verdicts.
export function showAnswer({ result, headline }, before, news) {
  const { verdict, cell } = result;
  const against = headline.of_trial ? undefined : before;
  const steady = result.kind === "steady";
  const since = result.began_unix_s === null ? "" : ` since ${clockTime(result.began_unix_s)}`;
  byId("answer").className = `span-9 ${headline.tone}${headline.of_trial ? " of-trial" : ""}`;
  setText("where", `epoch ${result.epoch}${since} · ${whereText(result)}`);
  setText("symbol", SYMBOLS[headline.tone]);
  setText("title", headline.title);
  setText("detail", headline.detail);
  setText("so-far", headline.so_far ?? "");
  const judged = steady && !headline.of_trial && verdict.against !== null && verdict.frames > 0;
  setText("sure", judged ? sureText(result) : "");
  byId("now").replaceChildren(...nowParts(result.indexed_per_s));
  setText("known", headline.of_trial ? "" : withButtons(verdict.detail));
  setText("change", steady && against ? changeText(against, result) : whereText(result));
  const basis = [
    judged && `Compared with epoch ${verdict.against}, on ${count(verdict.frames)} frames, ${result.indexing.has_cell ? INDEXED_AT[verdict.indexer] : "by hit rate alone"}`,
    steady && verdict.indexing_versions.some(Boolean) && `Indexing version ${verdict.indexing_versions[0]} here, and ${verdict.indexing_versions[1]} there`,
    steady && result.indexer === "hutch" && result.hutch && `Figures from a sample of ${count(result.hutch.hits_sampled)} hits ${INDEXED_AT.hutch}`,
    cell && `Cell ${cell.lattice_type} ${cell.centering}, ${[cell.a, cell.b, cell.c].map(knobValue).join(" ")} Å, ${[cell.alpha, cell.beta, cell.gamma].map(knobValue).join(" ")}°`,
  ];
  setText("basis", basis.filter(Boolean).join(" · "));
  byId("metrics").replaceChildren(...metricTiles(headline.of_trial ? { ...result, verdict: NO_VERDICT } : result, against));
  byId("news").replaceChildren(...news.slice(-NEWS_SHOWN).map((step) => element("li", {}, `⚡ ${newsText(step)}`)));
  const { edge, remote } = result;
  for (const [id, { included, captured }] of [["counted", edge.coverage], ["refined", remote.coverage]]) {
    setText(id, `${count(included)} of ${count(captured)}`);
  }
  const states = { one: "on one node", pending: "pending", lost: "lost" };
  const pixels = Object.entries(states).filter(([state]) => edge.pixels[state]).map(([state, words]) => ` · pixels of ${count(edge.pixels[state])} ${words}`);
  setText("counted-note", `${count(edge.hits)} hits${pixels.join("")} · ${count(edge.missing)} frames missing`);
  setText("refined-note", `${count(remote.indexed)} of ${count(remote.hits_refined)} hits indexed · ${count(remote.hits_pending)} under way · ${count(remote.hits_shed)} put off until later`);
}

// Two digits hold still, and can be read from afar.
function roughly(number) {
  return number < 10 ? number.toFixed(1) : count(Number(number.toPrecision(2)));
}

function sureText({ verdict, indexing }) {
  const [lead, name] = indexing.has_cell ? ["yield", "yield"] : ["hit_rate", "hit rate"];
  const yet = (verdict.settled_by ?? "waiting") === "waiting" ? " yet" : "";
  const sure = verdict[lead] === "undecided" ? `No verdict on the ${name}${yet}` : `${+(100 * verdict.confidence).toFixed(1)}% confidence`;
  return `${sure} · ${roughly(verdict.frames)} frames`;
}

function nowParts(rate) {
  if (!rate) return [];
  const seconds = +rate.over_s.toPrecision(1);
  return [element("b", {}, roughly(rate.now)), " indexed/s ", element("small", {}, `last ${seconds} s`), ` · ${roughly(rate.mean)} `, element("small", {}, "at this setting")];
}

function whereText(result) {
  // Only a move has targets. After a stop or a turn by hand, a knob ends up wherever it comes to rest.
  const knobs = Object.entries(result.setting).map(([knob, target]) => {
    const position = positionText(result, knob);
    return `${knob} ${position}${knob in result.targets && position !== knobValue(target) ? ` → ${knobValue(target)}` : ""}`;
  });
  return knobs.join(" · ");
}

export function metricTiles(result, against) {
  const steady = result.kind === "steady";
  // An epoch keeps its old figures until its new ones are complete, and a verdict does not wait for that.
  const isOld = ({ indexing }, side) => indexing.next_version !== null || indexing.version < (result.verdict.indexing_versions?.[side] ?? 0);
  const mixed = against && (isOld(result, 0) || isOld(against, 1));
  return METRICS.map(({ key, name, of, text, span }) => {
    const [interval, before] = [steady && of(result), against && of(against, result.indexer)];
    const withheld = mixed && key !== "hit_rate";
    const [call = "undecided", change] = [result.verdict[key], withheld && isOld(result, 0) ? null : result.verdict.change[key]];
    return element(
      "div",
      { className: `metric ${call} of-${key}` },
      element("div", { className: "top" }, name, element("b", { className: "toned" }, steady && against ? `${SYMBOLS[call]} ${call}` : "")),
      element("div", { className: "value" }, interval ? text(interval.value) : "–"),
      element("p", { className: "quiet" }, interval ? `${text(interval.low)} to ${text(interval.high)}` : ""),
      element("p", {}, withheld ? `epoch ${isOld(result, 0) ? result.epoch : against.epoch} is being indexed again` : before ? `on average; was ${text(before.value)}` : ""),
      ratioBar(change, span),
      element("p", { className: "quiet" }, change ? `${factorText(change)} around the move` : ""),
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

export function showStrips(stretches, newest) {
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

export function showSummary(summary, current, hasTarget) {
  if (summary?.epoch !== current.epoch) return byId("insight").replaceChildren();
  const { no_beam_s, no_jet_s, multi_lattice_share, indexed_so_far, target_indexed, beam_time_needed_s: needed } = summary;
  const toGo = hasTarget && needed?.high ? `: ${[...new Set([needed.low, needed.high].map(duration))].join(" to ")} more for ${count(target_indexed)}` : "";
  const lines = [
    `${count(indexed_so_far)} indexed in this data set${toGo}`,
    multi_lattice_share !== null && `${percent(multi_lattice_share)} with several lattices`,
    no_beam_s + no_jet_s > 0 && `Lost: ${duration(no_beam_s)} without beam, ${duration(no_jet_s)} without jet`,
  ];
  byId("insight").replaceChildren(...lines.filter(Boolean).map((line) => element("div", {}, line)));
}
