# N492: a busy machine called a healthy user metric hung

- **Found by** a model that ran `make test` on two cores.
- **How it showed:** `api/user_metrics_system::the_example_is_shown_everywhere_beside_one_that_cannot_be_loaded` failed. The example that takes photons gave `hung`, or no value for a minute.
- **Cause:** A function runs on idle time, but `timeout_s` went by the clock. And its first call had to load the kernels that unpack pixels, on idle time too, again after each `hung`.
- **Fix:** The limit counts only the time in which the function, its threads or its processes compute or sleep. So does the limit on its import. The kernels are loaded before the priority falls.
- **Test:** `user_metrics/runner::a_function_that_waits_for_a_core_is_not_hung`, and `::a_function_that_computes_for_ever_is_hung` against the opposite mistake.
  The system test passes on two cores. Beside two more processes that spin on those cores, no call fails either, but results turn stale and the metric node can miss a query.
- **Cost:** On a machine with no idle core, an endless loop is called `hung` only once it has had `timeout_s` of processor time.
