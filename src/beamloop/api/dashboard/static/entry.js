// What a person typed into a knob's field. It is read as they meant it, or refused: no character is ever skipped.

const ENTRY = /^(?:([+-])\s*=\s*)?([+-]?)((?:\d+\.?\d*|\.\d+)(?:e[+-]?\d+)?)$/i;
const MINUS_SIGNS = /[\u2010-\u2013\u2212\ufe63\uff0d]/g;

// Returns the target, or throws an error that says what to write. A step starts from `position`.
export function targetOf(knob, typed, position) {
  const text = typed.trim().replace(MINUS_SIGNS, "-");
  const [, step, sign, digits] = ENTRY.exec(text) ?? [];
  const refusal = (advice) => new Error(`${knob} cannot be “${typed.trim()}”. ${advice}`);
  if (text.includes(",")) throw refusal("Write decimals with a point, and thousands without a comma.");
  if (!Number.isFinite(+digits)) throw refusal("Write a number such as 12.5, or a step such as +=2.");
  if (!step && sign === "+") throw refusal(`Write ${digits} to go there, or +=${digits} for a step.`);
  const number = +(sign + digits);
  if (!step) return number;
  if (typeof position !== "number") throw refusal("Its position is not known, so give the target itself.");
  // The sum keeps 14 digits of the larger number. So 0.1 + 0.2 does not pass a limit of 0.3.
  const decimals = 13 - Math.floor(Math.log10(Math.max(Math.abs(position), Math.abs(number))));
  return +(position + (step === "-" ? -number : number)).toFixed(Math.max(0, Math.min(decimals, 100)));
}
