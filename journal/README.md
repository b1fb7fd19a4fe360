# The journal

Each entry is one design decision: the problem, the options with their numbers, what failed, and the choice.
Entries tell what was true when they were written. [The manual](../docs/README.md) describes the present.
[bugs/](bugs) has the cause of each bug, and what was tried.

## Measurements and limits

- [Figures that the manual gave before release 0.7.0](earlier-figures.md)
- [The baseline, and what has been gained since](baseline.md)
- [Measurements, run by run](measurements.md)
- [The usual design, on the same drills](fifo.md)
- [Which known issues are limits](limits.md)
- [What only real machines showed](real-machines.md)
- [The surge at full size, on sixteen edge machines](the-surge-at-full-size.md)
- [Where the time goes in the surge, on 16 edge machines and 400 workers](where-the-time-goes.md)
- [Release 0.7.0 on many machines: power losses, the surge and 35.7 kHz](release-0.7.0-at-scale.md)
- [The surge on sixteen machines, after the speed work](the-surge-after-0.7.0.md)

## Reducing frames

- [Comparing a pixel with its own past](pedestal-tracking.md)
- [Near misses: keeping frames that a wrong setting rejects](near-misses.md)
- [Keeping the pixels that a mask hides](hidden-pixels.md)
- [Finding peaks: a cheap scan, then an exact test](peak-finding.md)
- [Keeping ice, streaks and stuck pixels out of the hit count](false-hits.md)
- [Storing hits as entropy-coded photon counts](stored-pixels.md)
- [Coding pixels at the entropy](pixels-at-the-entropy.md)
- [A frame that hangs the reducer, or crashes it](poisonous-frames.md)
- [The user says which photon energy counts](photon-energy.md)
- [Only the agent decides which settings apply](settings-in-force.md)
- [What an epoch keeps, and where](epoch-setups.md)
- [The first start on two cores](first-start.md)
- [Constants for each storage cell](bursts.md)
- [What a hit costs the reducer](cost-of-a-hit.md)
- [A cheaper hit, in the same format](a-cheaper-hit.md)
- [The lane at the limit](the-lane-at-the-limit.md)

## Sending frames

- [Lanes that share their cores](lanes-that-share-their-cores.md)
- [Getting large frames through TCP: the cost was not where we thought](frame-path.md)
- [Reducing a frame where it lies](frames-in-place.md)
- [Where a frame's time goes between the lane and the reducer](edge-throughput.md)
- [Fewer passes over a frame, and fewer threads to pass it through](frame-loops.md)
- [What the pipeline adds to the reducer, at 2% hits](frame-overheads.md)
- [Where a hit's processor time goes](hit-path.md)
- [The pixels' path inside one node](one-node-s-pixel-path.md)
- [Writing new segments over trimmed ones](reused-files.md)
- [What a small save costs an edge node](small-saves.md)
- [Lanes that fall behind](lanes-that-fall-behind.md)
- [Several processes for the pixels of one machine](logs-on-a-machine.md)
- [When a lane sends a frame again, and what credit is for](lane-credit.md)
- [Overload costs frames, not freshness](overload.md)
- [Frames come before work that can wait](frames-come-first.md)
- [The redesign of sending](sending.md)
- [Rows go ahead of their pixels](rows-ahead.md)
- [A share of a full network for rows](a-share-for-rows.md)

## Detectors and counters

- [One arbiter for a JUNGFRAU's machines](jungfrau-arbiter.md)
- [Joining a JUNGFRAU's parts by numbers and ids](jungfrau-joining.md)
- [No lag is 0 merely because it was left out](lags.md)
- [A stream as a frame counter](dectris-gateway.md)
- [Dating DECTRIS images by the detector's clock](detector-clock.md)
- [Joining a JUNGFRAU's modules](jungfrau-gateway.md)
- [A process for each port of a JUNGFRAU, and a shared ring](jungfrau-ring.md)
- [Noticing a module that is a shot out of step](modules-out-of-step.md)
- [Dating a JUNGFRAU's frames by PING](dating-by-ping.md)
- [Several machines for one JUNGFRAU](jungfrau-machines.md)
- [When the detector's header disagrees with the epoch](detector-header.md)
- [A sender or counter with wrong numbers harms only itself](bad-sources.md)
- [A step of the counter needs time or a saved frame](counter-steps.md)
- [Each epoch has its own frame rate](measured-frame-rate.md)
- [Who numbers a series when no agent can](runs-without-agents.md)

## Storage and the archive

- [Sets of batch ids in place of cursors](two-copy-log.md)
- [The holder repairs, and only pixels are trimmed](repair-and-trimming.md)
- [Parity in place of a race with the scrub](parity.md)
- [A tree of volumes, in place of a list of segments](volumes.md)
- [Finding the batches of a range of frames](frame-index.md)
- [Pixels yield to peak lists through one shared signal](archive-window.md)
- [An archive node counts what has changed](archive-at-scale.md)
- [The node's latency](the-node-s-latency.md)
- [Threads that never take the GIL](threads-without-the-gil.md)

## The control store

- [Noticing a restored backup](noticing-a-restored-backup.md)
- [A store that may have forgotten](store-witness.md)
- [Running etcd](etcd-members.md)
- [What a minute without a quorum costs](a-minute-without-a-quorum.md)
- [When enough edge nodes have answered](doing-without-a-rack.md)
- [Handing a lease over for a lost path](handing-over-for-a-lost-path.md)
- [What the code assumed of disks, etcd and NFS](outside-services.md)
- [Old epochs and commands are packed, not dropped](packed-history.md)

## Steering

- [The watermark: which frames have their final epoch](watermark.md)
- [Who decides a command](sequencing-commands.md)
- [A move that has waited](moves-that-wait.md)
- [A stamp and a stop for each knob](a-stamp-and-a-stop-for-each-knob.md)
- [Reasons have codes](reason-codes.md)
- [Talking only to the IOC](direct-ioc-connections.md)
- [Believing a motor record](motor-record-faults.md)

## Counting

- [Results never go back](results-never-go-back.md)
- [Long experiments and the centre's return, measured](five-shifts-measured.md)
- [Counting behind a watermark](counting.md)
- [Counts follow all of a frame's records](counts-follow-all-records.md)
- [Coverage that needs nobody's memory](monotone-coverage.md)
- [Tags for pump and probe](tags.md)
- [One setting, kept for hours](long-epochs.md)
- [Takeovers in a long shift, and from a ledger that is slow](quick-takeovers.md)
- [A fault matrix that got worse: the standby was still starting](slow-starts.md)
- [A ledger that comes back with an old or empty disk](ledger-catch-up.md)
- [The ledger's processor time at 60% hits](ledger-cpu.md)
- [The leading ledger in a surge](the-leader-in-a-surge.md)
- [Judging in a second process](judging-in-a-second-process.md)
- [A brief fold: the rest of the leading ledger's loop](a-brief-fold.md)
- [The age of a result](the-age-of-a-result.md)
- [A ledger that ended by itself](ledger-crashes.md)
- [Ledger failover without a step backwards](ledger-failover.md)
- [A ledger that keeps every frame, in bounded memory](ledger-memory.md)
- [A move every 2 s](many-epochs.md)
- [One log of results](one-log-of-results.md)
- [Viewers get the ledger's spare time](spare-time.md)
- [A backlog must not make current results stale, nor load move the lease](backlog-and-handovers.md)
- [Old epochs on disk](old-epochs-on-disk.md)

## Indexing

- [How the indexer searches, and when it believes itself](indexer-search.md)
- [The indexer beside TORO and xgandalf](indexer-against-peers.md)
- [One indexing version for each epoch](indexing-versions.md)
- [A yield verdict without the link](hutch-indexing.md)
- [Remote metrics come from a sample, in the order of sending](sampling.md)
- [Credit, leases and bad hits between the scheduler and the indexers](brokers-and-slots.md)
- [Keeping a centre of full size busy](full-centre.md)
- [Measuring the beam centre and the distance](geometry-refinement.md)
- [Finding the cell](cell-search.md)
- [Connecting the geometry estimate and the cell search to a running cluster](advice.md)
- [Giving up early on ice](cheap-failures.md)

## Verdicts

- [An upset within its wait teaches nothing](upsets-teach-nothing.md)
- [A wait belongs to its move](a-wait-belongs-to-its-move.md)
- [The 5% of false verdicts, by its upper limit](the-five-percent-by-its-upper-limit.md)
- [The last cases over 5% of false verdicts](the-last-cases-over-five-percent.md)
- [A verdict judges the move, and not the minute](judging-the-move.md)
- [Verdicts learn how the jet wanders, and keep every explanation alive](wander.md)
- [Ordinary changes get a verdict, and fears must not fade](ordinary-changes.md)
- [The fear of a rough jet fades by the deadline](fear-and-the-deadline.md)
- [Upsets are learnt for each knob, from a wary start](upsets-by-knob.md)
- [Smooth upsets among real changes, and the level that an upset leaves](smooth-upsets-and-the-level-after.md)
- [Drop-outs of the jet in verdicts](dropouts.md)
- [Missing frames widen intervals by the shape of the loss](missing-frames.md)
- [Crystals in screened frames count in the yield](screened-frames-in-the-yield.md)
- [The yield's upper limit from few hits](yield-from-few-hits.md)
- [The quick statement](quick-statement.md)
- [A comparison of distant epochs must hold on both routes](two-routes-must-agree.md)
- [Every setting competes for the best](best-setting.md)
- [Judging and the sweep cost less](cheaper-judging.md)
- [What real processes added to the virtual figures](verdicts-on-real-processes.md)
- [Measuring a knob](commissioning.md)
- [A knob's kind decides whether its verdicts wait](knob-kinds.md)
- [One model for verdicts](one-model-for-verdicts.md)
- [Checking the 5% of false verdicts](checking-the-five-percent.md)

## Trials and tuning

- [Trials: order, statistic and who runs them](trials.md)
- [Quick trials: which setting gave more](quick-trials.md)
- [A trial waits for its knob's upset time](upsets-in-trials.md)
- [Finding the jet and holding it](tune.md)

## Data sets

- [The order and the shots of later values](later-values.md)
- [Predicted completeness](completeness.md)
- [Integrating stills](integration.md)
- [A merge that does not depend on the order of arrival](merging.md)
- [Integrating and merging live](live-merging.md)
- [Leaving out a stretch](leaving-out-a-stretch.md)
- [A metric of one's own](user-metrics.md)
- [Merging by digests](merging-by-digests.md)

## Files

- [Each shot's own values: maps, time series, and parts during the shift](shot-values.md)
- [Reading slsReceiver's files port by port](slsreceiver-files.md)
- [Reading files as facilities write them](facility-files.md)
- [Fields of a file that change its photons or its mask](file-fields.md)
- [Geometry keys that were read and dropped](geometry-keys.md)
- [An export for DIALS, and by data set](export-for-dials-and-by-data-set.md)
- [Exporting as fast as hits were taken](export-speed.md)

## Viewers

- [Counting loss from frames](loss-from-frames.md)
- [The dashboard](dashboard.md)
- [A live view from what is stored anyway](live-view.md)
- [A thousand viewers, and quick commands](many-viewers.md)
- [What a viewer may be shown](viewers-never-step-back.md)
- [Who may steer](api-safety.md)

## Operating

- [Does a cluster of 0.6.0 upgrade under beam?](upgrading-from-0.6.0.md)
- [Keeping experiments apart](experiments.md)
- [One vocabulary in the code](one-vocabulary.md)
- [Nodes join and leave by a list that only moves forwards](membership.md)
- [Installing a build one machine at a time](rolling-upgrades.md)
- [Making "all is well" true](health.md)
- [One list of conditions, and the logbook](conditions.md)
- [When a silent lane is named](naming-a-dead-lane.md)
- [Naming outages: a centre that moves, an empty archive, a dead lane, a path that drops large packets](naming-outages.md)

## Testing

- [The bug round after 0.7.0](bug-round-of-0.8.0.md)
- [The audit of release 0.7.0](audit-of-0.7.0.md)
- [A newcomer reads the manual](a-newcomer-reads-the-manual.md)
- [Tiers of tests, and cores of their own](test-tiers.md)
- [One code for real machines and for a seeded simulation](seeded-simulation.md)
- [Wrong wall clocks in the simulation](wall-clocks-in-the-simulation.md)
- [Frames that are real enough, and cheaper than the pipeline](simulated-frames.md)
- [Reading back and checking a long drill](drill-readback.md)
- [A drill that several processes, and several machines, agree on](drill-runner.md)
- [Every fault on every role, one after another](fault-matrix.md)
- [Auditing several machines](audit-on-several-machines.md)
- [Were any tests loosened since 0.3.0?](review-of-changed-tests.md)
- [Do the promises hold on the new saving path?](checking-the-new-saving-path.md)
- [Can a newcomer find the file?](finding-files.md)
- [The audit of release 0.5.0](audit-of-0.5.0.md)
- [What the fixes since 0.5.0 cost](cost-of-the-fixes.md)
