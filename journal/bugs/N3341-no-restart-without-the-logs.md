# N3341: `up` restarted no node once its logs were removed

**State.** Fixed.

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** After `rm -r data/.logs`, a killed edge node stayed down, while `up` said every 5 s that it would start again.

**Cause.** The log could not be opened, and the error was suppressed.

**Fix.** The folder is made again. If that fails, the process prints where `up` does. Any other failure to start is logged.

**Test.** `deploy/supervisor::a_process_is_started_again_though_the_folder_of_logs_was_removed`. The finder's script passes.

**Cost.** None.
