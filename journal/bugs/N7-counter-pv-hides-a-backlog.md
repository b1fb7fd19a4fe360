# N7: with `counter_pv`, a backlog counted under a later setting

- **Found by** a model that tested the clients and connectors, and had not written the code.
- **How it showed:** 241 to 746 frames of one jet position lay in a steady epoch of another.
- **Cause:** The PV was joined to the newest listed series, though it counted a later one. The raised count hid that the frames were late.
- **Fix:** The PV is tied to a series only at a moment when the gateway is punctual with it.
- **Test:** `control/counter_pv_series::the_pv_of_a_later_series_does_not_hide_a_backlog`.
- **Cost:** None. N121 has the rule that replaced this one.
