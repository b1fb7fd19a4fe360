# `counter_pv` was tied to the wrong series while the detector's link was away

**Found by.** A model that tested the connectors on real processes, and had not written them.

**How it showed.** A series of 222 images was final with 1,254 captured, and 776 images of the next lay in a steady epoch of another setting. It took
a failover of the agent, or a series before that was empty or very short.

**Cause.** The rule of N7 and N8 tied the PV to a series that merely had not ended, and relied on seeing each reset as a fall. A small count can be
reset and passed again between two readings.

**Fix.** One rule replaces those on gaps, standing values and the first reading. A value is believed only if a new series could not have reached it since
the last reading, at twice `rate_hz`, and if that reading was believed or a punctual image has come since.

At first that was the only rule, and `tests/control/test_epics.py` showed that it left a counter that only names its series without any count. Such a
counter is no stream, and tells of a new series in time, so its PV is believed as it stands.

**Test.** `tests/control/test_counter_pv_series.py`, on a series that the gateway has not heard of, and on a takeover.

**Cost.** The PV adds nothing to a series whose stream fails before twice `counter_lag_s` have passed, or for an agent that takes over while the stream is away.
Such lost images count only if a later one arrives.
