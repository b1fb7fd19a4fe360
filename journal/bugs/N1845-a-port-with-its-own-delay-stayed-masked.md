# N1845: a port with a delay or clock of its own stayed masked

**State.** Fixed.

**Found by.** A model that tested the joiner on real processes.

**How it showed.** With the numbers set back, a module missed one acquisition, and all later ones lacked it. The other port came 70 ms later, or had another clock. In seeded stories of such ports, a module's restart also counted shots twice if acquisitions were 0.3 s apart.

**Cause.** Ports were in step only if equal timestamps arrived within 50 ms.

**Fix.** They are also if they began within 0.4 s without a backlog, and have the same count of acquisitions or have both sent for a second (`Stretch.sends_with`).
At first the count was also believed just after a lost end, which masked two sound ports.
On 1,200 seeds with one fault, such ports, and acquisitions down to two frames 0.1 s apart, stories that mixed or doubled shots fell from 17 to 3. Those belong to N701. Four still lose a few frames, against five before.

**Test.** `test_ports_with_unlike_delays_or_clocks_get_back_in_step` in `tests/adapters/test_jungfrau_faults.py`, which failed before. The finder's script passes with a delay and with a clock.

**Cost.** None was measured.

**Rank.** 2

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
