// The machines: who answers, the link, what waits to cross it, and how long the edge disks will last.

import { byId, count, duration, element, setText } from "./page.js";

const DAY_S = 86400;
const LOOKS = { ready: ["✓", "better"], standby: ["○", "undecided"], starting: ["…", "mixed"], silent: ["✕", "worse"], stuck: ["✕", "worse"], left: ["○", "quiet"], joining: ["…", "mixed"], draining: ["…", "mixed"], retired: ["○", "quiet"] };
const MOST_NAMES = 6;

const names = (nodes) => `${nodes.slice(0, MOST_NAMES).map(({ name }) => name).join(", ")}${nodes.length > MOST_NAMES ? " and more" : ""}`;

function restartText({ name, restarts }) {
  const deaths = restarts.filter(({ died }) => died);
  const shown = deaths.length ? deaths : restarts;
  const often = shown.length > 1 ? `, ${shown.length} times in the last hour` : "";
  return `↻ ${name} ${deaths.length ? "died and came back" : "was restarted"} ${duration(shown[0].ago_s)} ago${often}.`;
}

const changeText = ({ name, state, waits_for }) => `… ${name} is ${state}${waits_for && `, and waits for ${waits_for}`}.`;

export function showNodes(nodes) {
  const gauges = (role, name) => nodes.filter((node) => node.role === role && name in node.gauges).map((node) => node.gauges[name]);
  const figure = (values, combine, text) => (values.length ? text(combine(...values)) : "–");
  const sum = (...values) => values.reduce((a, b) => a + b);
  const disk = figure(gauges("edge", "disk_time_left_s"), Math.min, (left) => (left > DAY_S ? "over a day" : duration(left)));
  const tiles = [
    ["Edge disks are full in", disk, figure(gauges("edge", "disk_room_bytes"), Math.min, (room) => `${(room / 2 ** 30).toFixed(1)} GiB left on the fullest`)],
    ["Link round trip", figure(gauges("archive", "round_trip_s"), Math.max, (seconds) => `${(1000 * seconds).toFixed(0)} ms`), "as the archive sees it"],
    ["Waiting for the archive", figure(gauges("archive", "backlog_batches"), Math.max, count), "batches"],
    ["Indexing slots", figure(gauges("ledger", "slots"), Math.max, count), figure(gauges("broker", "workers"), sum, (workers) => `on ${count(workers)} worker${workers === 1 ? "" : "s"}`)],
  ];
  byId("plant").replaceChildren(...tiles.map(([name, value, note]) => element(
    "div", { className: "metric" }, name, element("div", { className: "value" }, value), element("p", { className: "quiet" }, note),
  )));
  const alarms = nodes.flatMap(({ name, alarms }) => alarms.map((alarm) => `⚠ ${name}: ${alarm}`));
  const restarted = nodes.filter(({ restarts }) => restarts.length);
  const changes = nodes.filter(({ state }) => state === "joining" || state === "draining").map(changeText);
  byId("nodes").replaceChildren(
    ...nodes.map(({ name, state }) => element("span", { className: LOOKS[state][1] }, `${LOOKS[state][0]} ${name}${state === "ready" ? "" : ` ${state}`}`)),
    ...changes.map((change) => element("p", { className: "quiet" }, change)),
    ...alarms.map((alarm) => element("p", { className: "toned mixed" }, alarm)),
    ...restarted.map((node) => element("p", { className: "quiet" }, restartText(node))),
  );
  const inState = (...states) => nodes.filter(({ state }) => states.includes(state));
  const list = (label, state) => inState(state).length && `${label}: ${names(inState(state))}.`;
  const trouble = [list("✕ Silent", "silent"), list("✕ Stuck", "stuck"), list("… Starting", "starting"), alarms[0], ...changes].filter(Boolean);
  const died = restarted.filter(({ restarts }) => restarts.some((restart) => restart.died));
  const answering = sum(0, ...inState("ready", "standby").map((node) => node.count));
  const well = [
    `✓ All ${count(answering)} nodes answer`,
    died.length && (died.length === 1 ? restartText(died[0]).slice(0, -1) : `↻ ${names(died)} died and came back in the last hour`),
    disk !== "–" && `disks last ${disk}`,
  ];
  setText("machines", trouble.join(" ") || well.filter(Boolean).join(" · "), trouble.length ? "toned mixed" : "quiet");
}
