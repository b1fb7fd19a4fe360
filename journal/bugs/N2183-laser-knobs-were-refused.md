# N2183: a pump laser's knobs were refused for lacking a lag

**State.** Fixed. No release had it.

**Found by.** A model that read the fix of [N627](N627-undeclared-lags.md).

**How it showed.** Every move of `pump_delay_ps` was rejected unless it had `lag_s`, and a turn by hand cost 60 s.

**Cause.** `pump` was among the words that mark a knob of the sample's flow. In this field it usually means the laser.

**Fix.** The word is dropped. `pump_flow` is still known by its other word, but `pump_speed` now has the lag 0 unless one is declared. The manual says so.

**Test.** `control/undeclared_lags::knobs_that_change_the_sample_or_its_flow_need_a_lag`. It was seen failing.

**Cost.** None.

**Rank.** 2
