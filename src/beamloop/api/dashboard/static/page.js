// Building the page. Text from the cluster only ever becomes text nodes, never markup.

export const SYMBOLS = { better: "▲", worse: "▼", same: "=", mixed: "◆", undecided: "?", moving: "…" };

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export function setText(id, text, className) {
  const target = byId(id);
  if (target.textContent !== text) target.textContent = text;
  if (className !== undefined) target.className = className;
}

// An open list is left alone, since changing it would close it under the pointer.
export function setOptions(select, options, fallback) {
  if (select === document.activeElement) return;
  const chosen = select.dataset.chosen ?? fallback;
  const signature = JSON.stringify(options);
  if (select.dataset.signature !== signature) {
    select.dataset.signature = signature;
    select.replaceChildren(...options.map(([value, text]) => new Option(text, value)));
  }
  select.value = chosen;
}

export function onChoice(select, act) {
  select.addEventListener("change", () => {
    select.dataset.chosen = select.value;
    select.blur();
    act();
  });
}

export function inView(target) {
  const box = target.getBoundingClientRect();
  return !document.hidden && box.top < 1.5 * innerHeight && box.bottom > -0.5 * innerHeight;
}

export const count = (number) => number.toLocaleString("en");
export const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 2 : 1)}%`;
export const angstrom = (length) => `${length.toFixed(2)} Å`;
export const knobValue = (value) => (typeof value === "number" ? `${+value.toPrecision(6)}` : (value ?? "default"));

export function duration(seconds) {
  if (seconds < 90) return `${seconds.toFixed(0)} s`;
  return seconds < 5400 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function settingText(setting) {
  return Object.entries(setting).map(([knob, value]) => `${knob} ${knobValue(value)}`).join(" · ");
}
