// A verdict between any two epochs.

import { metricTiles } from "./answer.js";
import { SYMBOLS, byId, changeText, onChoice, setText, withButtons } from "./page.js";
import { followChoice, get } from "./server.js";

export function setUpComparison(cards) {
  const [from, to] = [byId("compare-from"), byId("compare-to")];
  const clear = (words) => {
    setText("compared", words, "quiet");
    byId("compared-metrics").replaceChildren();
    byId("compared-note").hidden = true;
  };
  const load = async (choice) => (to.value === from.value ? new Error("Choose two different epochs.") : get(`cards/${choice}`).catch((error) => error));
  function show(card) {
    if (card instanceof Error) return clear(card.message);
    const against = cards.get(+from.value).result;
    const { tone, title, detail } = card.headline;
    const words = `${SYMBOLS[tone]} ${title}${detail && `: ${detail}`} (${changeText(against, card.result)})`;
    setText("compared", `${words} ${withButtons(card.result.verdict.detail)}`.trim(), `toned ${tone}`);
    byId("compared-note").hidden = false;
    byId("compared-metrics").replaceChildren(...metricTiles(card.result, against));
  }
  const refresh = followChoice(() => `${to.value}/against/${from.value}`, () => clear("Working it out…"), load, show);
  for (const select of [from, to]) {
    onChoice(select, refresh);
    select.addEventListener("suggestion", () => clear("Working it out…"));
  }
  return refresh;
}
