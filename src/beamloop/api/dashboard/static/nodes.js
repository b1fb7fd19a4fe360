// The machines: who answers, the link, what waits to cross it, and how long the edge disks will last.

import { diskTimeLeftS } from "./conditions.js";
import { byId, count, duration, element } from "./page.js";

const DAY_S = 86400;
const LOOKS = { ready: ["✓", "better"], standby: ["○", "undecided"], starting: ["…", "mixed"], silent: ["✕", "worse"], stuck: ["✕", "worse"], left: ["○", "quiet"], joining: ["…", "mixed"], draining: ["…", "mixed"], retired: ["○", "quiet"] };

const changeText = ({ name, state, waits_for }) => `… ${name} is ${state}${waits_for && `, and waits for ${waits_for}`}.`;

export function showNodes(nodes) {
  const gauges = (role, name) => nodes.filter((node) => node.role === role && name in node.gauges).map((node) => node.gauges[name]);
  const figure = (values, combine, text) => (values.length ? text(combine(...values)) : "–");
  const sum = (...values) => values.reduce((a, b) => a + b);
  const leftS = diskTimeLeftS();
  const disk = leftS === null ? "–" : leftS > DAY_S ? "over a day" : `about ${duration(leftS)}`;
  const tiles = [
    ["Edge disks are full in", disk, figure(gauges("edge", "disk_room_bytes"), Math.min, (room) => `${(room / 2 ** 30).toFixed(1)} GiB left on the fullest`)],
    ["Link round trip", figure(gauges("archive", "round_trip_s"), Math.max, (seconds) => `${(1000 * seconds).toFixed(0)} ms`), "as the archive sees it"],
    ["Waiting for the archive", figure(gauges("archive", "backlog_batches"), Math.max, count), "groups of frames"],
    ["Indexing slots", figure(gauges("ledger", "slots"), Math.max, count), figure(gauges("broker", "workers"), sum, (workers) => `on ${count(workers)} worker${workers === 1 ? "" : "s"}`)],
  ];
  byId("plant").replaceChildren(...tiles.map(([name, value, note]) => element(
    "div", { className: "metric" }, name, element("div", { className: "value" }, value), element("p", { className: "quiet" }, note),
  )));
  const changes = nodes.filter(({ state }) => state === "joining" || state === "draining").map(changeText);
  byId("nodes").replaceChildren(
    ...nodes.map(({ name, state }) => element("span", { className: LOOKS[state][1] }, `${LOOKS[state][0]} ${name}${state === "ready" ? "" : ` ${state === "starting" ? "not ready" : state}`}`)),
    ...changes.map((change) => element("p", { className: "quiet" }, change)),
  );
}
