# Were any tests loosened since 0.3.0?

A model that wrote none of the changes read every test, checker and limit that was changed or removed since 0.3.0 (eb1b08c). Where reading left a doubt,
it ran the old test on today's code. No scenario, seed or limit of a drill had changed.

## Looser, and put back

| Test | What had changed | Now |
|---|---|---|
| etcd takes twice its quota | Three timeouts were forgiven, so a compaction that stalls commits would pass | The old test, which passes. On a stalled machine it can fail: see [8.4c](bugs/8.4c-large-commits-time-out.md) |
| A member outlives the rollback | An empty store was always forgiven, so founding the cluster anew every time would pass | It is forgiven only if the old member has a later term than the copies, and so may win |
| Two deadlines in `test_shift.py`, and one behind a dip | They were kept as expected failures, but the tests beside them had no deadline at all | Those hold today's times: 4.5 s, 4 s, and 17 of 20 in 6 s with all in 11 s |
| Yield after the indexing rate | The limit of 2.5 s was gone | An expected failure, beside a limit of 6 s |
| Twofold and larger changes in 0.4 s, and 1.45 times in 1.6 s | Raised to 1.3 and 2.6 s. Four other tests were given longer stays for the same reason | An expected failure |
| A slow jet must wait over 1.6 s | It had become a ratio | Both apply |
| A shift that has been rough waits longer | Deleted. Both shifts wait 2.2 s | An expected failure |
| A twofold change behind a random loss, in seven cases | Deleted or inverted, [with reason](bugs/5.5-lost-hits-called-worse.md) | Expected failures |
| Intervals hold throughout | The benchmark looked at few results in the first 1.2 s | The test looks at all of those again, and passes |
| Ice rings at a shadow | The expected failure had been moved to ten times the light | It has both workloads |
| A folder without its stamp | The new story keeps the spare | The old story is an expected failure beside it |

## As strict as before

| Test | Why |
|---|---|
| A repair goes before new frames | It picks its samples by the alarm, since the gauge now also counts before repair has compared |
| A busy node repairs what the archive lacks first | The limits are unchanged, with the link up. With it down the old order fails, as it must: the archive's word lapses |
| Rows that name no lane | It reads every node, not one |
| The drill's viewer | The recorder is not the product. The check of each stated age is unchanged, a test ties the recorder to the client, and the audit checks the real client |
| Lanes are dismissed at a drill's end | They save nothing more after `drain_s`. Only the last results come up to 3 s later, and only if a lane had not finished |
| `test_experiments_system.py` on 0.2.2 | That was the newest folder at 0.3.0, so the workload is the same |
| The audit's content of a version | It leaves out `remote.age_s` and `stale`, which have a check of their own |
| The outbox, the drill's counts, and the audit's pixels | Stricter |

The other changes follow a deliberate change of behaviour or of a signature, or moved to another file. The test that fears never grow went with the code that it
tested. A restart of the detector is tested with `ended` unset, since a series that says it has ended needs no last transition.

## A second reading

Another model, which had written none of them, read the tests that were changed later. It found two looser than they need be.

- As it proposed, the seeded truth now allows the longest lag only for a turn by hand that carries on a motion of the same knob. That is what the manual says today. In 0.3.0 the
  changing readback explained that stamp, so this is a cost of counting stamps, and the changelog has it.
- It proposed that the first run after a false start with the link down should lie below 200, and not merely above 1. That was tried and left out: in virtual time
  the run is 864,001, the leap for an unknown time, and no bound is promised. On real processes it was 265.

## A third reading: the new saving path, verdict model, gateways and epoch store

A model that wrote none of them read every changed or deleted line of the tests from f9dc6e66 to 65842466. Most follow a rename. Where the reason for a change was in doubt, it put the old
line back and ran the test. No test hid a loss of acknowledged frames or a wrong count. Four allow less of the product than 0.6.0 did, each by a decision that is on record.

| The product does less | What the test allowed, and allows | Why it stands |
|---|---|---|
| `edge/full_memory` | A surge that overflowed the lane, but not the sender's ring, lost nothing. Now it costs pixels. Eight tests went with the second reading of a buffer | The changelog has it. The test that is left still demands every row, fresh results and one reading of each block |
| `edge/outbox` | Every new frame within 0.35 s after an outage. Now only those that open a period, and all others within 1.1 s | Oldest first is the design. The openings keep results fresh, and old frames had no limit before |
| `verdicts/risk` | The shares of the 5% had to add up. Now they are measured, on counting noise alone | The sum is no longer true, so it cannot be put back. Only measurements on other jets can stand in for it |
| `verdicts/upsets` | All twofold changes behind the first dips within 11 s | It is kept whole, as an expected failure |

| As strict as before | How that is known |
|---|---|
| `ledger/failover` waits for the last outcome before it wipes the disks | With the old set-up three tests fail, only because outcomes of the next epoch are saved after the wipe. Nothing is absent |
| `verdicts/ordinary_changes` has a burst twice as long | The shorter one no longer misleads the first looks, so the test's own premise failed |
| `adapters/jungfrau_stream` has a buffer of 200 frames | Every older test also passes with 50. One new test needs more |
| `science/merging` no longer gives `Merge` a crystal twice | `HeldFrames.keep_listed` now decides what is lacking, and one task works on a window. `refine/live_merging` and the audit's `merges_end_with_every_crystal_once` hold that |
| `ledger/glimpses` takes eight seeds | An expected failure now needs all eight to pass before it counts as cured |
| `api/dashboard` waits for "settled", not "Accepted" | A later line still checks that the replies were `rejected` and `accepted` |
| `verdicts/knob_memory` wants no verdict for 8 s, not 10 | The knob declares 8 s, and the test now forbids `worse` throughout |
| `storage/precedence` wants the archive to keep up | That reverses the old demand, on purpose. `edge/catching_up` still shows that catching up costs no frame |

Tests of running nodes of release 0.5, of many checkpoint files and of the gateway's fetch went with their code. The rename had garbled some names of tests, which are mended.

The audit had fallen behind the product in one check: it took near misses for sampled blanks, and so failed every plan with `--weak`. It now tells them apart, and checks that they are kept.

The same model read the tests that changed after 65842466, as their authors named them. Those of the compiled sockets and disks, of the one log of results and of the list of conditions are as strict.
One had a gap: it showed only that the disk had not given up direct writes. It now asks the kernel whether the file's pages are cached.
Three tests of verdicts allow less of the product than before. `drift` needs a change of 2.5 times, not 1.75, across a move of 30 s: that is a cost of keeping the 5% on long moves. `so_far` allows its figure to be 5% old,
and takes that limit from the code. `hutch` lets the dense sample last 0.5 s longer. The 11 s behind the first dips is no longer an expected failure.

## A fourth reading: the last changes before 0.7.0

A model that wrote none of them read the changes that the third reading had not seen, and every changed or deleted line of the tests, the audit and the scenarios since e842a881.
No change hid a loss or a wrong count. No scenario changed.

| Looser | What had changed | Now |
|---|---|---|
| The scales of a time series | The limit of 5% became 2% plus a sixth of the change, which is up to 12% | It is capped at 5% up to a change of 40%, and at 8% beyond. Two runs gave the same scales: at most 2.9% and 6.8% off. **The product cannot meet 5% beyond that** |
| `ledger/handover`, the alarm of a slow takeover | The ledger's turns took 0.3 s, not 0.2, so an alarm that came at 4 s would have passed | The first alarm must say 2 s. The old turn passes too, but only just, since the takeover has become quicker |
| Trials, tunes, steering on the page, and Bluesky's search | Their demo may use four cores, not two | **It stands.** The workload and the assertions are the same, and none of them is about speed. But nothing shows any more that a trial or a tune ends on two slow cores, where it did not. `api/demo` still gets a plain verdict on two |
| `verdicts/upsets`, 18 of 20 within 6 s behind the first dips | It is an expected failure again, as in 0.6.0 | It stands. The product calls 17, which is the price of keeping the 5% (N2546) |
| The checker of "every frame lies in exactly one epoch" | It excuses frames that were never sent, at the end of a series that the counter forgot, if the last epoch gives no fraction | It stands, since nothing tells the pipeline of such a frame. It excused any run of such a story, and now only those that had ended when the counter forgot |
| `links` | Nothing ties an entry of the manual's known issues to a test | It stands. The check moved to the journal's list, where it allows no row without a test and finds more expected failures |

| As strict as before, or stricter | How that is known |
|---|---|
| `api/live_view_system` scrolls to a caption | The page refreshes only panels near the screen (`page.js`), so a user must scroll too. Every assertion is kept |
| `ledger/spare_time` works for 0.3 s, not 0.1 | The test needs a task that has used up its share, and the share had grown. It still demands the timeout, and the end at the moment of cancelling |
| `shots/time_series_system` counts crystals | Each bin's count is now exact, where only the sum was |
| `control/halts` | It runs with a standby too, and demands the original reply where it accepted `unknown` |
| `verdicts/so_far` and `verdicts/hutch` | The first no longer takes its limit from the code. The second has 0.6.0's 3 s at 0.6.0's wait, and two more waits |
| `api/manual` no longer sends one frame by the manual's sender | That asserted nothing. `api/new_beamline` runs the whole example, and checks that its frames count under two settings |
| `adapters/source`, `science/pixel_formats`, `edge/knob_energy`, `shots/faults`, `adapters/jungfrau_system` | They follow a signature, or spell more shots |
| The audit's upgrade from an earlier release skips the check of patched fields | That build has no patch. The plain `--upgrade` still makes the check |
| `ledger/dispatch` keeps the log down for 30 s, not 5, and `ledger/history` has near misses | Both ask more. `ledger/advice` follows a signature, and `api/workers` a longer sentence |
| `releases/opening` waits 0.2 s longer for each epoch | That serves the new folder with its many epochs. It is a time-out, not a limit on speed, and the test compares more than before |

## The draw in the tests of commissioning

`test_an_upset_of_the_indexing_rate_alone_is_found` failed once in CI: it measured 2.8 s where it allows 2. The procedure draws the side of each move, and averages the stays of each side.
The tests fixed the jet's noise but not that draw, so a failure could not be replayed. Over 100 draws, a jet without an upset was given one of 0.8 or 2.8 s four times, and one of 1.5 s was given 2.8 s twice.
None of those 200 was too short. So chance makes about 3% of such measurements too long, which only makes verdicts wait. The failing case itself was not counted.
The tests now fix the draw with the seed 0, the first that we tried. Their limits are unchanged.

## A fifth reading: the speed work after 0.7.0

A model that wrote none of them read every changed or deleted line of the tests, the simulator, the audit and the benchmarks since 58371d50, and the new tests that use real time, files or processes.
It ran only single tests in virtual time. No change hid a loss or a wrong answer. No scenario or checker changed, and no benchmark's load became lighter.

| Looser | What had changed | Now |
|---|---|---|
| `edge/short_machines`, second copies after a restart | After it failed, it took the mean of five seeds in place of its one run | The old test, which passes, since repair now leaves more of the link to new copies |
| `adapters/jungfrau_ports`, the longest wait | It checked the ring's limit, and no longer the frames that really wait | It checks both. At most 295 wait, where 306 are allowed |
| The same test, "the lanes never run dry" | At least 125 frames wait, not 250 | It stands. The queue is half as long by design, and its least is 140 |
| `net/bulk`, large copies are checked off the loop | Its hit of 600 kB became "just over the code's limit", which would follow any rise of that limit | It names 2 MiB. **Up to that size, the loop now does the hashing,** where the limit was 256 KiB |
| Two new expected failures in `control/high_counter` | They were not strict, and any error would have satisfied them | Both are strict, and need a failed assertion |
| The audit's plan `trials` | The plan was unchanged, but a trial of a jet knob now outlasts its 25 s. So "ends at the winner" had nothing to check | With `--trials`, its knob has the kind `timing`, which takes the old path. The plan was not run again. A site for several machines is written before its plan is known, and still has a jet knob |

These stand, because the product now does less on purpose:

| Test | What it no longer demands |
|---|---|
| `control/dead_racks`, and a deleted test of `control/lone_rack` | That a hutch of two racks opens its store after a restart beside a dead rack. That opening was N1903. The tests now demand the wait, and the way out by `retire` |
| `adapters/jungfrau_acquisitions` | That a backlog of like acquisitions without ids counts if no port lost anything. Those sound frames are now in doubt, and enter no verdict or merge (N3545) |
| Trials in `api/hutch`, `api/trial_runner`, the demo and most rows of `benchmarks.verdicts.trials` | That a jet knob with `upset_s = 0` gets a quick trial. Their knob now has the kind `timing`, so **their times say nothing of a jet knob**, which takes seven times as long for a twofold change. Its trials are tested only in virtual time |
| `edge/outbox` | That a lane gives way to its node at once. A record must now be 0.3 s late, and the test has a case on each side of that |

The rest is as strict or stricter. `science/pixel_formats` drops two ways of dividing that the kernel no longer uses. `members/earlier_experiments` had asked for frames whose every copy it had destroyed.
`members/system` waits until the API lists both retired nodes, and then asserts what it did. Half of the old expected failure on a JUNGFRAU's lost first frame now passes, and the other half is still expected to fail (N3741).

The seeded simulation changed after seed 570011 had failed: its API processes now answer for their health, as real ones do. That mends the stand-in, and the checker is the same. A series that turns up late
needs a newer stored format, which is raised only once every storing node has answered. That wait was already in the product.
The new default `kind = "timing"` of the trials' fixture also took the wait out of `api/trial_waits`, which failed and has its jet knob back. No other user of the fixture declares a wait with that kind.

**Promises.** The bound on a result's age now assumes that monotonic clocks keep running at about the same rate, which the code takes as 1%. That assumption is new, and the guarantees state it.
They now also say that a JUNGFRAU's first frames can go uncaptured, which only its how-to page said.

**What the seeded simulation does not see.** Its disks never reuse a file, and its judging child runs inside the ledger's process. `storage/reused_files` and one test on a real child cover those.

**Chance.** No new test has a limit in wall time. The new property test of ages also passed 1,500 fresh draws. `control/copied_folders` now needs a temporary folder that records times of birth,
and `storage/reused_files` one that grants leases, as ext4 does. Elsewhere they would fail every time.

## The third pass

The model that attacked each group of fixes also read its changed tests. These ask less than before:

| Test | What changed | Outcome |
|---|---|---|
| `edge/counting_first` | It was deleted with its rule (N3861) | Its first test is back as an expected failure, in `edge/short_of_both` |
| `refine/giving_way` | Backfill beside a lane that never catches up takes 84 to 90 s, where it had to end in 45. Urgent hits have a steady share | It stands, as the cost of N3864 and N3865 |
| `verdicts/upsets`, `verdicts/screened` | Three limits on the time to a verdict are missed since the 5% was mended | They are expected failures, beside passing tests with wider limits |
| `shots/due_ids` | After a tool has run on, it corrects by frame and no longer by id, which cannot be told from N3502 | It stands |
| `api/commissioning` | It has 20 draws in place of one, and two misses were allowed after they had been seen (N3923) | The demand for none is an expected failure |
| `api/demo`, the trial and tune on two cores | It is restored as an expected failure that is not strict, so it cannot fail | It stands, since its outcome depends on the host |
| `ledger/disputed_frames`, `edge/knob_energy` | Other peaks no longer make a dispute (N3802) | They stand, and demand that another time does |
| `control/high_counter` | Its long outage lasts 65 s in place of 295, and a gateway must hold the frames | It stands. It now allows no frame beyond those taken |
| `adapters/jungfrau_shared_runs` | Three tests no longer demand tags that were guesses (N3823) | They stand, and still demand an exact set of tagged acquisitions |
| `api/losses::a_yes_is_taken_back_between_two_looks` | It is new. Its wait went from 1.1 to 1.8 s when a Yes was made to outlast a quick arming | It holds the promise of 2 s, but no longer shows that the answer changes between two looks |
| `api/alarm_codes`, `shots/follow_faults` | An equality had become a subset, and duplicates were let through | Both are as strict as before again |
