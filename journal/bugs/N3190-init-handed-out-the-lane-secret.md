# N3190: `init` gave the lanes' secret to the centre and the workers

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** With the files that the printed `rsync` commands copy, a worker's machine sent frames, and 273 hits were
published of 93 that were taken.

**Cause.** The commands listed what to leave out, and the list was not extended when `lane.secret` came.

**Fix.** They list what each machine needs, from `files_for`, which follows `Trust.includes`. Any other file of the folder stays
behind. The changelog says how to replace the leaked secret.

**Test.** `deploy/init::the_copy_commands_give_a_machine_only_the_credentials_that_it_needs`. The case
`init_hands_the_lane_secret_to_centre_and_workers` failed before, and passes unchanged.

**Cost.** Sites that followed 0.7.0's commands must replace their credentials.
