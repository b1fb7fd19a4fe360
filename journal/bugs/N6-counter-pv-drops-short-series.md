# N6: with `counter_pv`, short series never got a run

- **Found by** a model that tested the clients and connectors, and had not written the code.
- **How it showed:** With no fault, 1,920 of 3,200 images were dropped, and the result said that none was missing.
- **Cause:** No reading was given until a series had stood for the PV's lag, which series that follow faster never do.
- **Fix:** The gateway's count stands until the PV can be believed. Only an agent's first reading waits. A PV that does not answer makes results
  stale, and no longer keeps runs from being given.
- **Test:** `control/counter_pv_series::series_that_follow_each_other_within_the_lag_are_all_listed` and
  `::series_are_listed_but_not_vouched_for_while_the_pv_is_silent`.
- **Cost:** Images that are lost within the first lag of a series show as missing only after it.
