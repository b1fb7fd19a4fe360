// The machines: who answers, the link, what waits to cross it, and how long the edge disks will last.

import { byId, count, duration, element, setText } from "./page.js";

const DAY_S = 86400;
const LOOKS = { ready: ["✓", "better"], standby: ["○", "undecided"], starting: ["…", "mixed"], silent: ["✕", "worse"] };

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
  byId("nodes").replaceChildren(
    ...nodes.map(({ name, state }) => element("span", { className: LOOKS[state][1] }, `${LOOKS[state][0]} ${name}${state === "ready" ? "" : ` ${state}`}`)),
    ...alarms.map((alarm) => element("p", { className: "toned mixed" }, alarm)),
  );
  const silent = nodes.filter(({ state }) => state === "silent").map(({ name }) => name);
  const trouble = [silent.length && `✕ Silent: ${silent.slice(0, 6).join(", ")}${silent.length > 6 ? " and more" : ""}.`, alarms[0]].filter(Boolean);
  const well = `✓ All ${nodes.length} nodes answer${disk === "–" ? "" : ` · disks last ${disk}`}`;
  setText("machines", trouble.join(" ") || well, trouble.length ? "toned mixed" : "quiet");
}
