// Are the data good? The figures of the merge, for the sample, tag and aim that are chosen under "Have we enough?".

import { BLUE, axis, draw, showEmpty } from "./charts.js";
import { byId, count, element, percent, setText } from "./page.js";

export function clearMerge(why) {
  setText("quality-answer", why, "");
  for (const id of ["quality-shells", "quality-notes"]) byId(id).replaceChildren();
  for (const id of ["quality-cc", "quality-growth"]) showEmpty(byId(id), "");
}

export function showMerge({ headline, notes, figures, answer = "" }) {
  if (!figures) return clearMerge(headline);
  setText("quality-answer", `${answer} ${headline}`.trim(), "");
  byId("quality-notes").replaceChildren(...notes.map((note) => element("div", {}, note)));
  showShells(figures);
  const line = (x, y) => [{ x, y, mode: "lines+markers", name: "", line: { color: BLUE } }];
  draw(byId("quality-cc"), line(figures.shells.map((it) => it.d_min_a), figures.shells.map((it) => it.cc_half)), {
    xaxis: axis("resolution (Å)", { autorange: "reversed" }),
    yaxis: axis("CC1/2", { range: [-0.1, 1.02] }),
  });
  draw(byId("quality-growth"), line(figures.growth.map(([crystals]) => crystals), figures.growth.map(([, reached]) => reached)), {
    xaxis: axis(`crystals (predicted beyond ${count(figures.crystals)})`),
    yaxis: axis("Å at CC1/2 = 0.3", { autorange: "reversed" }),
  });
}

function showShells({ shells, overall }) {
  const row = (tag, ...texts) => element("tr", {}, ...texts.map((text) => element(tag, {}, text)));
  const fixed = (value, digits) => value?.toFixed(digits) ?? "-";
  const line = (name, it) =>
    row("td", name, percent(it.completeness), fixed(it.multiplicity, 1), fixed(it.cc_half, 3), it.r_split === null ? "-" : percent(it.r_split), fixed(it.i_over_sigma, 1));
  byId("quality-shells").replaceChildren(
    row("th", "Shell (Å)", "Complete", "Multiplicity", "CC1/2", "Rsplit", "I/σ"),
    ...shells.map((it) => line(`${it.d_max_a?.toFixed(2) ?? "∞"} to ${it.d_min_a.toFixed(2)}`, it)),
    line("All", overall),
  );
}
