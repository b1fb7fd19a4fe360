// The measured geometry, the button that applies the offered correction, and the cells that were found, as files.

import { byId, element, setText } from "./page.js";
import { reindex } from "./steering.js";

let shown = null;
let drawn = "";

// The agent rejects an offer that has been applied, so a second press changes nothing.
byId("apply-advice").addEventListener("click", async (event) => {
  if (event.detail > 1 || !shown?.offer) return;
  event.target.disabled = true;
  await reindex(shown.offer);
  event.target.disabled = false;
});

export function showAdvice({ advice }) {
  shown = advice;
  byId("advice").hidden = !advice;
  if (!advice) return;
  const { offer, cell, other_forms } = advice;
  setText("measured", advice.summary);
  if (drawn === (drawn = JSON.stringify([offer, cell, other_forms]))) return;
  const reach = offer?.epochs?.[0] > advice.epoch ? `after epoch ${advice.epoch} only` : "and index earlier epochs too";
  const actions = [offer?.cell && "use this cell", offer?.shift_mm && "correct the geometry"].filter(Boolean).join(", ");
  byId("apply-advice").hidden = !offer;
  setText("apply-advice", `${actions.replace(/^./, (first) => first.toUpperCase())}, ${reach}`);
  const others = other_forms.map((form, place) => saveButton(form, `Save the cell of form ${place + 2}`, `form${place + 2}.cell`));
  byId("found-cells").replaceChildren(...(cell ? [saveButton(cell, "Save this cell", "found.cell")] : []), ...others.flatMap((button) => [" ", button]));
}

function saveButton({ file }, words, name) {
  const save = () => element("a", { href: `data:text/plain,${encodeURIComponent(file)}`, download: name }).click();
  return element("button", { type: "button", onclick: save }, words);
}
