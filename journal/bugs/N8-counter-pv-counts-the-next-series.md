# N8: with `counter_pv`, a series got the next one's count

- **Found by** a model that tested the clients and connectors, and had not written the code.
- **How it showed:** A series of 200 was final as 200 of 660.
- **Cause:** A reset was seen only as a fall between two readings, however far apart.
- **Fix:** A gap in the readings unties the PV, until the gateway shows again that the series is running.
- **Test:** `control/counter_pv_series::a_reset_that_falls_into_a_gap_in_the_readings_adds_nothing_to_the_last_series`.
- **Cost:** None.
