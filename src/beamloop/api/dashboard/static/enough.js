// Have we enough? The compute centre predicts it only while somebody looks.

import { BLUE, axis, draw, showEmpty } from "./charts.js";
import { byId, count, element, onChoice, percent, setText } from "./page.js";
import { clearMerge, showMerge } from "./quality.js";
import { followChoice, get } from "./server.js";

const TONES = { enough: "better", rising: "", unknown: "", levelled_off: "mixed", out_of_reach: "mixed" };

export function setUpEnough(newestEpoch, cards) {
  const form = byId("enough-aim");
  const samples = byId("enough-sample");
  const tags = byId("enough-tag");
  // The aim outlives a reload, since the default aim could turn "Not yet" into "Enough".
  for (const [name, typed] of new URLSearchParams(sessionStorage.aim)) if (form.elements[name]) form.elements[name].value = typed;
  let aim = aimIn(form);
  const sampleOf = (epoch) => `${cards.get(epoch)?.result.setting.sample ?? ""}`;
  const chosen = () => JSON.stringify([samples.value || sampleOf(newestEpoch()), tags.value, aim]);

  function clear(why) {
    setText("enough-answer", why, "");
    byId("enough-shells").replaceChildren();
    byId("enough-notes").replaceChildren();
    showEmpty(byId("enough-growth"), "");
    clearMerge("");
  }
  function load() {
    const epoch = samples.value ? [...cards.keys()].findLast((number) => sampleOf(number) === samples.value) : newestEpoch();
    return get(`epochs/${epoch}/completeness?tag=${encodeURIComponent(tags.value)}&${aim}`).catch((error) => ({ headline: error.message }));
  }
  function show({ headline, notes, predicted, merged, tags: known = [] }) {
    offer(tags, known);
    if (!predicted) clear(headline);
    if (merged) showMerge(merged);
    if (!predicted) return;
    const outlook = headline.startsWith("Enough") ? "enough" : predicted.outlook === "enough" ? "rising" : predicted.outlook;
    setText("enough-answer", headline, TONES[outlook]);
    byId("enough-notes").replaceChildren(...notes.map((note) => element("div", {}, note)));
    showShells(predicted);
    showGrowth(predicted.growth);
  }
  const follow = followChoice(chosen, () => clear("Asking…"), load, show);
  async function refresh() {
    offer(samples, [...cards.keys()].map(sampleOf).filter(Boolean));
    return newestEpoch() === undefined ? clear("No setting has settled yet.") : follow();
  }
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.aim = new URLSearchParams(new FormData(form));
    aim = aimIn(form);
    refresh();
  });
  onChoice(samples, refresh);
  onChoice(tags, refresh);
  return refresh;
}

function aimIn(form) {
  const given = [...new FormData(form)].filter(([, value]) => value.trim());
  return `${new URLSearchParams(given.map(([name, value]) => [name, name === "completeness" && value >= 1 ? value / 100 : value.trim()]))}`;
}

function offer(select, values) {
  for (const value of values) if (![...select.options].some((option) => option.value === value)) select.add(new Option(value, value));
  select.parentElement.hidden = select.options.length < 2;
}

function showShells({ shells, overall }) {
  const row = (tag, ...texts) => element("tr", {}, ...texts.map((text) => element(tag, {}, text)));
  const line = (name, it) => row("td", name, count(it.reflections), percent(it.completeness), count(+it.multiplicity.toFixed(1)));
  byId("enough-shells").replaceChildren(
    row("th", "Shell (Å)", "Reflections", "Predicted completeness", "Predicted multiplicity"),
    ...shells.map((it) => line(`${it.low_a?.toFixed(2) ?? "∞"} to ${it.high_a.toFixed(2)}`, it)),
    line("All", overall),
  );
}

function showGrowth(growth) {
  const points = [[0, 0], ...growth];
  draw(byId("enough-growth"), [{ x: points.map(([crystals]) => crystals), y: points.map(([, share]) => share), mode: "lines", name: "", line: { color: BLUE } }], {
    xaxis: axis("crystals used"),
    yaxis: axis("predicted completeness", { range: [0, 1.02], tickformat: ".0%" }),
  });
}
