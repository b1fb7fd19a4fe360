# Bugs from N601 on

All were found by models. An id without a link has no record yet. [Known issues](../../docs/reference/known-issues.md) describes the open ones, and [expected-failures.md](expected-failures.md) names their tests.

| Rank | Means |
|---|---|
| 1 | Data is lost, frames count twice or under the wrong setting, a motor does the wrong thing, the cluster stays down, somebody gets in, or plain use silently gives a wrong answer |
| 2 | Another wrong answer, crash, hang or loss; or one of the above that needs a second fault or a wrong declaration |
| 3 | A lesser broken promise, or a small error that the manual states |
| L | No fix is thought possible. It is open until that argument has been checked |
| S | Only more speed would cure it |

| Id | Rank | State |
|---|---|---|
| [N274](N274-rough-plates-got-no-cell.md) |  | fixed |
| [N601](N601-second-disk-lost-before-repair.md) | L | beyond fixing |
| [N602](N602-repair-left-out-archived-pixels.md) | 1 | fixed |
| [N603](N603-results-counted-pixels-that-the-archive-lost.md) | 1 | fixed |
| [N604](N604-both-copies-in-one-rack.md) | 1 | fixed |
| [N605](N605-nodes-wrongly-said-to-be-off.md) | L | beyond fixing |
| [N606](N606-two-disks-that-are-one.md) | 3 | fixed |
| [N607](N607-the-frames-of-another-past-were-in-no-epoch.md) | 2 | fixed |
| [N608](N608-folders-under-an-earlier-data-are-not-repaired.md) | 2 | fixed in part |
| [N609](N609-jump-of-the-energy-by-hand.md) | 1 | fixed |
| [N610](N610-cut-off-lane-keeps-old-thresholds.md) | 2 | fixed |
| [N611](N611-reused-buffer-outside-the-sample.md) | 2 | fixed |
| [N612](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N613](N613-overloaded-lanes-save-less.md) | 2 | fixed |
| [N614](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N615](N615-the-fault-matrix-failed-on-a-busy-host.md) | 2 | open |
| [N616](N616-rows-waited-behind-pixels.md) | 2 | open |
| [N617](N617-slow-disks-at-a-surges-start.md) | 2 | fixed |
| [N618](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N619](N619-stale-when-lanes-share-a-machine.md) | 3 | fixed |
| [N620](N620-blocks-were-stored-several-times.md) | 2 | fixed |
| [N621](N621-shortage-gives-up-pixels-that-had-room.md) | 2 | fixed |
| [N622](N622-good-block-taken-for-deadly.md) | 3 | open |
| [N623](N623-raw-frames-lost-in-rolling-restarts.md) | 2 | fixed |
| [N624](N624-reducer-crash-ends-the-sender.md) | 3 | open |
| [N625](N625-held-functions-owned-their-pixels.md) | 2 | fixed |
| [N626](N626-counter-that-reads-high.md) | 1 | fixed |
| [N627](N627-undeclared-lags.md) | 2 | fixed in part |
| [N628](N628-series-got-a-second-run.md) | 1 | fixed |
| [N629](N629-forgotten-series-was-never-counted.md) | 1 | fixed |
| [N630](N630-no-run-in-an-outage.md) | 1 | fixed |
| [N631](N631-change-of-gateway-waited-for-claims.md) | 2 | fixed |
| [N632](N632-returning-rack-commits-nothing.md) | 2 | open |
| [N633](N633-cut-off-rack-called-missing.md) | 1 | fixed |
| [N634](N634-held-images-were-called-missing.md) | 2 | fixed |
| [N635](N635-lost-last-images-are-not-captured.md) | L | beyond fixing |
| [N636](N636-series-that-nothing-witnessed.md) | L | beyond fixing |
| [N637](N637-a-running-ratio-can-fall.md) | L | beyond fixing |
| [N638](N638-stray-frames.md) | 3 | beyond fixing |
| [N639](N639-counter-that-falls-back.md) | 2 | beyond fixing |
| [N640](N640-runs-rested-on-wall-clocks.md) | 2 | fixed |
| [N641](N641-an-old-experiments-backup-lowers-versions.md) | 3 | fixed |
| [N642](N642-arming-during-a-load.md) | 3 | open |
| [N643](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N644](N644-client-turned-stale-late.md) | 2 | beyond fixing |
| [N645](N645-naming-a-dead-lane.md) | 3 | open |
| [N646](N646-overloaded-ledgers-swap-the-lease.md) | 3 | fixed |
| [N647](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N648](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N649](N649-times-are-inferred-from-the-counter.md) | 3 | open |
| [N650](N650-trials-trusted-a-knob-that-seemed-calm.md) | 1 | fixed |
| [N651](N651-trials-trust-a-declared-0.md) | 2 | fixed |
| [N652](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N653](N653-a-trial-misses-a-slow-effect.md) | L | beyond fixing |
| [N654](N654-move-undid-a-recent-turn.md) | 2 | beyond fixing |
| [N655](N655-a-move-fails-if-the-agent-is-lost-as-it-sends-it.md) | L | beyond fixing |
| [N656](N656-a-gateways-address-passes-for-the-iocs.md) | L | beyond fixing |
| [N657](N657-epics-cannot-fence-a-lost-agent.md) | L | beyond fixing |
| [N658](N658-stop-needed-the-store.md) | 1 | fixed |
| [N659](N659-commands-of-different-clients-have-no-order-of-issue.md) | L | beyond fixing |
| [N660](N660-limits-just-after-a-jump.md) | L | open |
| [N661](N661-hold-stayed-on-the-floor.md) | 2 | open |
| [N662](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N663](N663-first-upset-of-a-trusted-knob-was-called.md) | 1 | beyond fixing |
| [N664](N664-long-upsets-are-learnt-late.md) | L | beyond fixing |
| [N665](N665-a-step-during-a-move.md) | L | beyond fixing |
| [N666](N666-the-table-of-false-verdicts-was-old.md) | 2 | open |
| [N667](N667-so-far-at-the-end-of-an-upset.md) | L | beyond fixing |
| [N668](N668-a-move-that-stops-the-jet-has-no-verdict.md) | 1 | fixed |
| [N669](N669-a-hit-that-hangs-the-indexer.md) | 3 | fixed |
| [N670](N670-an-overload-keeps-in-step-with-a-pattern.md) | 2 | open |
| [N671](N671-a-drill-missed-a-verdict-deadline.md) | 2 | open |
| [N672](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N673](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N674](N674-no-verdict-on-a-flipping-jet.md) | L | beyond fixing |
| [N675](N675-a-random-loss-hides-a-change.md) | L | beyond fixing |
| [N676](N676-lost-frames-lengthened-the-wait.md) | 3 | fixed |
| [N677](N677-epochs-far-apart.md) | L | beyond fixing |
| [N678](N678-stills-without-an-odd-index-are-not-indexed.md) | 3 | beyond fixing |
| [N679](N679-no-cell-is-found-for-rough-plates.md) | 3 | open |
| [N680](N680-a-wrong-cell-or-centre-gives-some-false-lattices.md) | L | beyond fixing |
| [N681](N681-nearly-symmetric-cells.md) | 3 | fixed |
| [N682](N682-weak-plates-beside-salt-were-neither-hits-nor-indexed.md) | 2 | open |
| [N683](N683-rare-salt-counted-as-hits.md) | 3 | fixed |
| [N684](N684-ice-rings-at-a-shadow-give-false-peaks.md) | 3 | open |
| [N685](N685-a-steady-crystal-of-single-pixels-is-taken-for-hot-pixels.md) | 3 | beyond fixing |
| [N686](N686-a-bright-mottled-background-makes-hits.md) | 3 | beyond fixing |
| [N687](N687-a-stopped-jet-behind-a-window-counts-as-blanks-after-a-start.md) | 2 | beyond fixing |
| [N688](N688-hits-are-screened-only-once.md) | 3 | open |
| [N689](N689-a-reused-indexing-version-kept-the-wrong-intensities.md) | 2 | fixed |
| [N690](N690-a-failing-merge-stayed-working.md) | 2 | fixed |
| [N691](N691-a-vertical-polarisation-could-not-be-given.md) | 1 | fixed |
| [N692](N692-a-large-mtz-file-was-refused.md) | 2 | fixed |
| [N693](N693-the-merge-does-not-keep-up-with-6000-hits-a-second.md) | 2 | fixed |
| [N694](N694-the-prediction-ignored-masks-and-said-enough-by-itself.md) | 2 | fixed |
| [N695](N695-differences-from-dials-on-real-frames.md) | 2 | fixed |
| [N696](N696-two-dead-nodes-fail-every-export-of-an-earlier-experiment.md) | 3 | fixed |
| [N697](N697-an-export-without-a-node-lacks-what-only-that-node-knows-of.md) | L | beyond fixing |
| [N698](N698-the-scripts-had-not-been-run.md) | 2 | fixed |
| [N699](N612-ids-that-only-named-a-missed-speed.md) | S | closed without a fix |
| [N700](N700-duplicate-hid-a-lost-packet.md) | 2 | beyond fixing |
| [N701](N701-modules-of-different-shots.md) | L | beyond fixing |
| [N702](N702-dead-module-stops-verdicts.md) | 3 | fixed |
| [N703](N703-dead-gateway-loses-its-buffer.md) | L | beyond fixing |
| [N704](N704-backlog-from-the-first-image.md) | L | beyond fixing |
| [N705](N705-joining-gateway-took-drift-for-delay.md) | 3 | fixed |
| [N706](N706-damaged-chunk-that-decodes.md) | L | beyond fixing |
| [N707](N707-scales-and-masks-of-facilities.md) | 3 | fixed |
| [N708](N708-the-centres-secret-can-make-up-records.md) | 2 | fixed in part |
| [N709](N709-the-workers-secret-reads-any-archived-batch.md) | 3 | fixed in part |
| [N710](N710-connections-within-a-site-are-not-encrypted.md) | 3 | fixed in part |
| [N711](N711-local-users-on-loopback.md) | 2 | fixed in part |
| [N712](N712-whoever-writes-to-etcd-can-move-motors.md) | 3 | fixed in part |
| [N713](N713-changing-data-kept-the-tokens.md) | 1 | fixed |
| [N714](N714-a-folder-without-both-stamps-passes-for-release-0-2.md) | 3 | open |
| [N715](N715-a-missed-retire-kept-the-next-experiment-from-beginning.md) | 2 | fixed |
| [N716](N716-an-empty-store-waits-for-every-edge-node.md) | L | beyond fixing |
| [N717](N717-the-compiled-tls-loop-reads-a-private-pointer-of-cpython.md) | 3 | fixed |
| [N718](N718-narrow-partner-test-passed-by-its-seed.md) | 2 | fixed |
| [N719](N719-checks-that-a-release-lacked.md) | 3 | open |
| [N801](N801-export-chose-salvaged-rows.md) | 1 | fixed |
| [N802](N802-salvaged-rows-passed-for-whole-records.md) | 2 | fixed |
| [N803](N803-dead-node-stayed-paused.md) | 2 | fixed |
| [N804](N804-silent-nodes-pixels-were-called-lost.md) | 2 | fixed |
| [N805](N805-trimming-took-the-mask.md) | 2 | fixed |
| [N806](N806-agent-that-reaches-one-rack.md) | 1 | fixed |
| [N807](N807-move-while-series-is-unlisted.md) | 1 | fixed |
| [N808](N808-new-agent-forgot-held-frames.md) | 2 | fixed |
| [N809](N809-restarted-ledger-forgot-held-frames.md) | 2 | fixed |
| [N810](N810-series-of-an-outage-got-wrong-times.md) | 2 | fixed |
| [N811](N811-glimpse-called-old-frames-fresh.md) | 2 | fixed |
| [N812](N812-store-outage-during-a-move.md) | 3 | fixed |
| [N813](N813-store-outage-wasted-all-but-31-series.md) | 3 | fixed |
| [N814](N814-restarted-ledger-gave-no-glimpse.md) | 3 | fixed |
| [N815](N815-late-images-got-later-thresholds.md) | 1 | fixed |
| [N816](N816-late-frames-got-a-later-energy.md) | 1 | fixed |
| [N817](N817-backlog-passed-for-prompt.md) | 1 | fixed |
| [N818](N818-restarted-module-counted-shots-twice.md) | 1 | fixed |
| [N819](N819-late-receiver-made-a-new-run.md) | 1 | fixed |
| [N820](N820-outage-joined-two-acquisitions.md) | 1 | fixed |
| [N821](N821-hdf5-joined-different-shots.md) | 1 | fixed |
| [N822](N822-hdf5-gain-mode-was-ignored.md) | 1 | fixed |
| [N823](N823-hdf5-raw-words-passed-for-photons.md) | 1 | fixed |
| [N824](N824-full-buffer-hid-acquisitions.md) | 2 | fixed |
| [N825](N825-series-got-the-count-before.md) | 2 | fixed |
| [N826](N826-frames-of-too-few-ports-were-not-missing.md) | 2 | fixed |
| [N827](N827-acquisition-begun-in-an-outage-stayed-stale.md) | 2 | fixed |
| [N828](N828-unseen-end-gave-no-warning.md) | 2 | fixed |
| [N829](N829-lost-last-images-never-turned-missing.md) | 3 | fixed |
| [N830](N830-partial-readout-was-refused.md) | 3 | fixed |
| [N831](N831-placed-modules-were-refused.md) | 3 | fixed |
| [N832](N832-tune-undid-a-turn-back.md) | 1 | fixed |
| [N833](N833-aborted-tune-went-on.md) | 1 | fixed |
| [N834](N834-tune-rested-where-it-lost-the-beam.md) | 1 | fixed |
| [N835](N835-hold-swept-in-the-dark.md) | 1 | fixed |
| [N836](N836-ended-tune-moved-later.md) | 1 | fixed |
| [N837](N837-hold-outlived-an-outage.md) | 1 | fixed |
| [N838](N838-second-motor-started-after-stop.md) | 1 | fixed |
| [N839](N839-ctrl-c-let-the-motor-run.md) | 1 | fixed |
| [N840](N840-peak-in-a-flat-distance.md) | 1 | fixed |
| [N841](N841-stored-tune-ended-every-api.md) | 1 | fixed |
| [N842](N842-closed-terminal-cancelled-a-hold.md) | 2 | fixed |
| [N843](N843-tune-called-late-frames-missing.md) | 2 | fixed |
| [N844](N844-stop-with-a-used-id.md) | 2 | fixed |
| [N845](N845-stalled-hold-exited-with-0.md) | 2 | fixed |
| [N846](N846-new-series-repeated-a-turn-by-hand.md) | 2 | fixed |
| [N847](N847-first-live-look-said-no-frames.md) | 3 | fixed |
| [N848](N848-huge-count-of-decisions.md) | 3 | fixed |
| [N849](N849-mtz-cell-and-wavelength.md) | 1 | fixed |
| [N850](N850-merge-ends-at-first-distance.md) | 1 | fixed |
| [N851](N851-mtz-files-of-one-sample-had-opposite-indexings.md) | 1 | fixed |
| [N852](N852-slow-crystals-agree-with-themselves.md) | 1 | fixed |
| [N853](N853-leave-out-after-a-pause.md) | 1 | fixed |
| [N854](N854-a-merge-stayed-with-a-broker-without-workers.md) | 2 | fixed |
| [N855](N855-not-enough-blamed-the-aim-for-the-symmetry.md) | 2 | fixed |
| [N856](N856-quality-ignored-a-leave-out-just-made.md) | 2 | fixed |
| [N857](N857-nine-data-sets-starved-every-merge.md) | 2 | fixed |
| [N858](N858-the-merge-never-heard-of-added-archive-nodes.md) | 2 | fixed |
| [N859](N859-data-set-kept-a-corrected-geometry.md) | 1 | fixed |
| [N860](N860-one-error-left-a-gateway-deaf.md) | 1 | fixed |
| [N861](N861-N873-wild-frame-age.md) | 1 | fixed |
| [N862](N862-exporters-secret-made-edges-delete-pixels.md) | 1 | fixed |
| [N863](N863-export-of-an-epoch-lacked-unplaced-hits.md) | 1 | fixed |
| [N864](N864-shipped-service-could-not-replace-the-tokens.md) | 1 | fixed |
| [N865](N865-export-deleted-the-users-files.md) | 1 | fixed |
| [N866](N866-safe-to-restart-the-only-gateway.md) | 1 | fixed |
| [N867](N867-N868-earlier-experiments-lost-a-moved-archive.md) | 2 | fixed |
| [N868](N867-N868-earlier-experiments-lost-a-moved-archive.md) | 2 | fixed |
| [N869](N869-export-called-a-moved-archives-hits-lost.md) | 2 | fixed |
| [N870](N870-N871-scripts-failed-on-the-real-programs.md) | 2 | fixed |
| [N871](N870-N871-scripts-failed-on-the-real-programs.md) | 2 | fixed |
| [N872](N872-the-crystfel-script-twinned-a-pseudo-symmetric-lattice.md) | 2 | fixed |
| [N873](N861-N873-wild-frame-age.md) | 2 | fixed |
| [N874](N874-centres-report-hid-a-dead-edge-node.md) | 2 | fixed |
| [N875](N875-export-of-a-backup-did-without-the-archive.md) | 2 | fixed |
| [N876](N876-the-nxmx-master-lacked-required-fields.md) | 3 | fixed |
| [N877](N877-reports-stayed-bright-without-the-api.md) | 2 | fixed |
| [N878](N878-live-view-spoke-of-a-transition.md) | 3 | fixed |
| [N879](N879-hold-claimed-a-commands-target.md) | 3 | fixed |
| [N1001](N1001-slow-export-undid-a-later-ones-data-set.md) | 1 | fixed |
| [N1002](N1002-dials-script-lacked-earlier-epochs.md) | 1 | fixed |
| [N1003](N1003-paused-store-misled-a-trial-about-its-client.md) | 2 | fixed |
| [N1004](N1004-missed-acquisition-lost-all-later-ones.md) | 1 | fixed |
| [N1005](N1005-late-queue-counted-an-acquisition-again.md) | 1 | fixed |
| [N1006](N1006-hiccup-split-an-acquisition.md) | 1 | fixed |
| [N1007](N1007-restarted-gateway-forgot-its-doubts.md) | 1 | fixed |
| [N1008](N1008-upgrade-with-new-data-kept-the-tokens.md) | 1 | fixed |
| [N1009](N1009-an-export-without-pixels-stripped-another-epoch.md) | 3 | fixed |
| [N1010](N1010-acquisition-of-too-few-ports.md) | 2 | fixed |
| [N1011](N1011-outage-joined-short-acquisitions.md) | 1 | fixed |
| [N1012](N1012-threshold-loaded-an-edited-mask.md) | 1 | fixed |
| [N1013](N1013-deleted-mask-blocked-thresholds.md) | 2 | fixed |
| [N1014](N1014-store-restart-counted-first-copies-as-two.md) | 1 | fixed |
| [N1015](N1015-cut-off-standby-wasted-frames.md) | 3 | fixed |
| [N1016](N1016-cut-off-racks-pixels-were-called-lost.md) | 2 | fixed |
| [N1017](N1017-bluesky-began-a-tune-after-stop.md) | 1 | fixed |
| [N1018](N1018-successor-rested-in-the-dark.md) | 1 | fixed |
| [N1019](N1019-failover-forgot-a-turn-back.md) | 1 | fixed |
| [N1020](N1020-hold-swept-after-a-blink.md) | 1 | fixed |
| [N1021](N1021-cancel-halted-nothing-after-a-command.md) | 1 | fixed |
| [N1022](N1022-takeover-renewed-a-holds-patience.md) | 2 | fixed |
| [N1023](N1023-an-mtz-kept-its-indexing-after-a-leave-out.md) | 1 | fixed |
| [N1024](N1024-quality-repeated-a-mended-failure.md) | 3 | fixed |
| [N1025](N1025-nxmx-times-were-the-epochs-start.md) | 3 | fixed |
| [N1026](N1026-lost-home-node-stopped-all-runs.md) | 1 | fixed |
| [N1027](N1027-forgotten-series-waited-for-an-arming.md) | 1 | fixed |
| [N1028](N1028-first-frames-of-a-forgotten-series.md) | 2 | fixed |
| [N1029](N1029-format-rose-past-silent-nodes.md) | 2 | fixed |
| [N1030](N1030-two-runs-in-a-half-upgraded-cluster.md) | 1 | fixed |
| [N1031](N1031-mixed-builds-give-no-run-in-an-outage.md) | 2 | fixed |
| [N1032](N1032-lost-pixels-counted-as-saved-again.md) | 2 | fixed |
| [N1033](N1033-pause-put-ports-a-round-apart.md) | 1 | fixed |
| [N1034](N1034-pause-dropped-a-healthy-module.md) | 1 | fixed |
| [N1035](N1035-short-tail-joined-the-run-before.md) | 3 | open |
| [N1036](N1036-long-backlog-lost-hits-after-a-mask.md) | 1 | fixed |
| [N1037](N1037-lone-module-hid-an-acquisition.md) | 2 | fixed |
| [N1038](N1038-one-stop-halted-later-moves-by-hand.md) | 2 | fixed |
| [N1039](N1039-N1040-a-move-was-blamed-for-a-shutter-or-an-unwatched-jet.md) | 1 | fixed |
| [N1040](N1039-N1040-a-move-was-blamed-for-a-shutter-or-an-unwatched-jet.md) | 2 | fixed |
| [N1041](N1041-hold-goes-on-after-a-forgotten-stop.md) | 2 | fixed |
| [N1042](N1042-stop-of-one-move-needs-the-active-agent.md) | 2 | fixed |
| [N1043](N1043-a-flat-upset-misleads-a-trial.md) | 1 | fixed |
| [N1044](N1044-a-large-disk-with-19-gb-free-stopped-every-merge.md) | 2 | fixed |
| [N1045](N1045-found-series-listed-again.md) | 1 | fixed |
| [N1046](N1046-rack-loss-gave-two-runs.md) | 1 | fixed |
| [N1047](N1047-a-repair-beside-an-old-head-lowered-coverage.md) | 1 | fixed |
| [N1048](N1048-a-folder-that-was-copied-again-kept-the-last-teams-tokens.md) | 1 | fixed |
| [N1049](N1049-forgotten-series-got-a-later-setting.md) | 1 | fixed |
| [N1050](N1050-restarted-nodes-first-copies-counted-as-two.md) | 2 | fixed |
| [N1051](N1051-a-metric-of-photons-hid-the-hits-whose-pixels-came-late.md) | 2 | fixed |
| [N1052](N1052-one-flat-basis-of-a-plug-in-stopped-every-export.md) | 2 | fixed |
| [N1053](N1053-small-step-went-to-zero.md) | 1 | fixed |
| [N1054](N1054-a-repeated-export-still-replaced-the-users-files.md) | 1 | fixed |
| [N1055](N1055-an-earlier-experiment-lost-an-added-archive-node-that-had-moved.md) | 2 | fixed |
| [N1056](N1056-the-export-of-a-backup-ignored-archive-nodes-that-were-added-since.md) | 2 | fixed |
| [N1057](N1057-partition-gave-two-runs.md) | 1 | fixed |
| [N1058](N1058-writing-an-export-anew-forgot-nxmx-and-the-sensor.md) | 2 | fixed |
| [N1059](N1059-a-tune-of-two-knobs-took-both-to-move-the-ring.md) | 1 | fixed |
| [N1060](N1060-an-unreadable-archive-secret-counted-as-none.md) | 2 | fixed |
| [N1061](N1061-figures-of-the-old-polarisation-were-called-current.md) | 3 | fixed |
| [N1062](N1062-an-export-without-its-notes-overwrote-edits.md) | 1 | fixed |
| [N1063](N1063-wall-clock-ended-a-doubt.md) | 1 | fixed |
| [N1064](N1064-older-agent-told-no-doubts.md) | 1 | fixed |
| [N1065](N1065-held-up-tail-got-a-second-run.md) | 1 | fixed |
| [N1066](N1066-restarted-receiver-split-an-acquisition.md) | 2 | fixed |
| [N1067](N1067-a-replaced-api-machine-took-the-last-teams-token.md) | 2 | fixed |
| [N1068](N1068-another-past-was-not-exported-from-a-stopped-hutch.md) | 3 | fixed |
| [N1069](N1069-one-low-module-hid-hits.md) | 1 | fixed |
| [N1070](N1070-scale-near-one-unmasked-gaps.md) | 1 | fixed |
| [N1071](N1071-a-drifted-pedestal-passed-for-beam.md) | 1 | fixed |
| [N1072](N1072-a-stall-of-saving-passed-for-a-leap-of-the-counter.md) | 2 | fixed |
| [N1074](N1074-stray-frames-passed-for-a-lag-of-the-counter.md) | 2 | fixed |
| [N1075](N1075-an-upgrade-took-one-virtual-disk-for-two.md) | 1 | fixed |
| [N1076](N1076-a-low-module-set-the-frames-offset.md) | 1 | fixed |
| [N1077](N1077-a-low-module-lit-a-closed-shutter.md) | 1 | fixed |
| [N1078](N1078-a-hold-kept-a-fit-that-a-stopped-jet-had-made-too-narrow.md) | 2 | fixed |
| [N1079](N1079-a-forgotten-tail-was-in-no-epoch.md) | 1 | fixed |
| [N1080](N1080-the-register-forgot-uncounted-series.md) | 2 | fixed |
| [N1081](N1081-no-run-before-the-edge-nodes-were-upgraded.md) | 2 | fixed |
| [N1082](N1082-a-deposed-agent-gave-second-runs.md) | 2 | fixed |
| [N1083](N1083-an-older-successor-used-a-run-again.md) | 2 | fixed |
| [N1084](N1084-a-decided-stop-never-reached-a-record.md) | 1 | fixed |
| [N1085](N1085-a-hiccup-left-a-move-half-made.md) | 2 | fixed |
| [N1086](N1086-a-late-cancel-ended-the-next-hold.md) | 2 | fixed |
| [N1087](N1087-page-cannot-confirm-a-sample-after-a-hold.md) | 1 | fixed |
| [N1088](N1088-agent-failover-ends-a-hold-of-a-motor-record.md) | 2 | fixed |
| [N1089](N1089-page-gives-a-trial-too-little-time.md) | 2 | fixed |
| [N1090](N1090-old-stop-of-a-page-halts-a-later-move.md) | 2 | fixed |
| [N1091](N1091-counter-outage-ends-a-hold.md) | 2 | fixed |
| [N1092](N1092-a-paused-agent-dated-frames-late.md) | 3 | fixed |
| [N1093](N1093-a-link-named-default-was-not-handed-over.md) | 1 | fixed |
| [N1094](N1094-no-pixels-paired-new-lattices-with-an-old-energy.md) | 1 | fixed |
| [N1095](N1095-writing-anew-kept-the-uncorrected-geometry.md) | 1 | fixed |
| [N1096](N1096-a-users-copy-of-an-epoch-was-listed-twice.md) | 2 | fixed |
| [N1097](N1097-an-edited-master-was-overwritten.md) | 2 | fixed |
| [N1098](N1098-an-mtz-file-had-less-than-its-figures.md) | 1 | fixed |
| [N1099](N1099-the-newest-space-group-was-ignored.md) | 2 | fixed |
| [N1101](N1101-unread-hits-were-called-lost.md) | 2 | fixed |
| [N1102](N1102-unaligned-bad-sectors-were-not-mended.md) | 3 | fixed |
| [N1103](N1103-raw-path-took-no-sample.md) | 2 | fixed |
| [N1104](N1104-on-reduced-came-twice.md) | 3 | fixed |
| [N1120](N1120-the-audit-misjudged-a-halt.md) | 3 | fixed |
| [N1121](N1121-a-cut-off-node-kept-raw-frames-by-old-settings.md) | 2 | fixed |
| [N1150](N1150-enough-gave-up-on-a-busy-ledger.md) | 2 | fixed |
| [N1151](N1151-programs-that-started-together-chose-the-same-port.md) | 3 | fixed |
| [N1152](N1152-a-late-port-stayed-masked.md) | 2 | fixed |
| [N1153](N1153-a-step-of-the-pedestal-passed-for-beam.md) | 2 | fixed |
| [N1154](N1154-drift-rounded-the-wrong-way.md) | 3 | fixed in part |
| [N1155](N1155-one-shots-mask-refused-a-replay.md) | 3 | fixed |
| [N1156](N1156-a-stray-gave-an-ended-series-a-tail.md) | 2 | fixed |
| [N1157](N1157-single-shots-misdated-the-next-series.md) | 2 | fixed |
| [N1162](N1162-a-hold-chased-a-drop-out-that-began-during-a-move.md) | 3 | fixed |
| [N1163](N1163-both-ledgers-stood-by-after-a-restart.md) | 2 | fixed |
| [N1164](N1164-use-failed-before-the-first-result.md) | 3 | fixed |
| [N1202](N1202-forgotten-series-is-dated-late.md) | 3 | beyond fixing |
| [N1220](N1220-an-orderly-stop-left-frames-in-no-epoch.md) | 2 | fixed |
| [N1221](N1221-a-few-late-readings-gave-a-wrong-rate.md) | 3 | fixed |
| [N1222](N1222-a-silent-gateways-transition-was-dated-late.md) | 3 | fixed |
| [N1251](N1251-an-absent-batch-lost-final-verdicts.md) | 2 | fixed |
| [N1252](N1252-a-glimpse-called-a-paused-lanes-frames-fresh.md) | 3 | fixed |
| [N1253](N1253-a-store-restart-waited-for-every-old-verdict.md) | 3 | fixed |
| [N1301](N1301-per-photon-calibration-was-rescaled.md) | 2 | fixed |
| [N1302](N1302-wide-compressed-frames-overflowed.md) | 2 | fixed |
| [N1320](N1320-drift-within-a-module.md) | 2 | fixed in part |
| [N1321](N1321-acquisition-after-a-restarted-module-was-lost.md) | 2 | fixed |
| [N1322](N1322-restart-after-a-clock-step-split-a-run.md) | 3 | fixed |
| [N1401](N1401-cancelled-trial-makes-its-waiting-turn.md) | 3 | fixed |
| [N1402](N1402-paused-api-resumed-a-tune.md) | 2 | fixed |
| [N1403](N1403-nan-in-a-fit-ended-every-api.md) | 3 | fixed |
| [N1404](N1404-script-missed-a-turn-in-its-own-move.md) | 2 | fixed |
| [N1405](N1405-hung-api-ended-a-trial.md) | 3 | fixed |
| [N1406](N1406-paused-bluesky-tune-returned-nothing.md) | 3 | fixed |
| [N1407](N1407-cancel-needed-the-store.md) | 2 | fixed |
| [N1408](N1408-kept-pixels-were-in-no-export.md) | 1 | fixed |
| [N1409](N1409-pedestal-drift-hid-weak-hits.md) | 1 | fixed |
| [N1410](N1410-missed-trigger-joined-two-acquisitions.md) | 2 | fixed |
| [N1411](N1411-queue-of-a-restarted-module-counted-twice.md) | 2 | fixed |
| [N1412](N1412-warning-of-a-reload-was-copied.md) | 3 | fixed |
| [N1420](N1420-numpy-epoch-raised-a-type-error.md) | 3 | fixed |
| [N1421](N1421-a-knob-named-focus-broke-use.md) | 3 | fixed |
| [N1422](N1422-silent-knobs-were-called-moved-by-hand.md) | 3 | fixed |
| [N1423](N1423-a-stop-withdrew-a-manual-request-silently.md) | 2 | fixed |
| [N1424](N1424-the-waiting-half-of-a-move-ignored-a-person.md) | 2 | fixed |
| [N1425](N1425-a-cancel-stranded-a-half-written-turn.md) | 2 | fixed |
| [N1426](N1426-the-stop-of-an-ended-move-halts-a-turn-by-hand.md) | 3 | fixed in part |
| [N1427](N1427-a-cancelled-tune-was-reported-as-stalled.md) | 3 | fixed |
| [N1450](N1450-page-retries-a-start-in-silence.md) | 3 | fixed |
| [N1520](N1520-a-closed-shutter-was-not-dark.md) | 2 | fixed |
| [N1521](N1521-a-step-of-the-pedestal-passes-for-a-ring.md) | 2 | open |
| [N1601](N1601-a-standby-on-the-same-machine-passed-for-a-spare.md) | 2 | fixed |
| [N1602](N1602-a-slow-export-deleted-the-masters.md) | 2 | fixed |
| [N1603](N1603-a-killed-export-left-a-stream-of-other-events.md) | 2 | fixed |
| [N1604](N1604-optional-work-could-end-the-ledger.md) | 3 | fixed |
| [N1605](N1605-a-note-could-hold-control-characters.md) | 3 | fixed |
| [N1606](N1606-one-error-ended-a-counters-own-assigning.md) | 2 | fixed |
| [N1607](N1607-leave-out-ignored-after.md) | 3 | fixed |
| [N1620](N1620-a-worker-never-tried-an-indexer-again.md) | 3 | fixed |
| [N1701](N1701-a-streak-with-ice-or-salt-in-the-same-frame-counted-as-a-hit.md) | 2 | fixed |
| [N1702](N1702-seventeen-aims-or-four-space-groups-starved-each-other.md) | 2 | fixed |
| [N1703](N1703-growth-promised-a-resolution-for-noise.md) | 3 | fixed |
| [N1704](N1704-a-weak-beginning-left-the-indexing-unresolved.md) | 3 | fixed |
| [N1705](N1705-a-second-search-fitted-plates-to-a-wrong-cell.md) | 3 | fixed |
| [N1720](N1720-edited-facts-ended-the-export.md) | 3 | fixed |
| [N1721](N1721-an-epochs-edited-geometry-was-overwritten.md) | 2 | fixed |
| [N1722](N1722-an-earlier-data-was-forgotten-with-another-cluster-file.md) | 1 | fixed |
| [N1723](N1723-a-cxi-file-was-known-by-its-stream-or-receipt.md) | 1 | fixed |
| [N1724](N1724-a-reindexed-space-group-was-ignored.md) | 1 | fixed |
| [N1725](N1725-retire-waited-for-the-original-of-a-copied-data.md) | 3 | fixed |
| [N1726](N1726-a-link-to-a-lost-disk-stopped-repair.md) | 2 | fixed |
| [N1727](N1727-an-edit-of-the-same-size-entered-the-data-set.md) | 2 | fixed |
| [N1800](N1800-a-backlog-was-hashed-three-times.md) | 2 | fixed |
| [N1801](N1801-a-lane-was-not-ready-beside-a-lone-node.md) | 3 | fixed |
| [N1802](N1802-the-audit-took-a-tunes-halt-for-a-second-move.md) | 3 | fixed |
| [N1820](N1820-the-register-gave-a-permitted-run-again.md) | 1 | fixed |
| [N1821](N1821-a-slow-series-misdated-the-next.md) | 2 | fixed |
| [N1822](N1822-a-reindexing-after-a-pause-misdated-its-epoch.md) | 3 | fixed |
| [N1823](N1823-a-backup-after-an-upgrade-used-a-run-again.md) | 1 | fixed |
| [N1824](N1824-fresh-glimpses-of-short-series-are-called-old.md) | 3 | fixed |
| [N1840](N1840-an-acquisition-joined-a-run-that-had-ended.md) | 1 | fixed |
| [N1841](N1841-a-short-series-ignores-the-counter-pv.md) | 3 | beyond fixing |
| [N1842](N1842-a-partial-readout-was-blamed-on-the-network.md) | 3 | fixed |
| [N1843](N1843-a-late-tail-put-a-port-a-round-ahead.md) | 2 | fixed |
| [N1844](N1844-a-module-of-the-next-short-acquisition.md) | 2 | fixed |
| [N1845](N1845-a-port-with-its-own-delay-stayed-masked.md) | 2 | fixed |
| [N1846](N1846-a-port-stays-masked-in-short-acquisitions.md) | 2 | fixed |
| [N1860](N1860-hung-hits-made-a-gain-go-back.md) | 3 | fixed |
| [N1861](N1861-a-cancel-in-an-outage-halted-every-motor.md) | 2 | fixed |
| [N1862](N1862-long-upsets-that-vary-were-unlearnt.md) | 1 | fixed |
| [N1863](N1863-half-a-move-follows-a-turn-back.md) | 2 | fixed |
| [N1864](N1864-a-cancel-halts-again-after-the-outage.md) | 3 | fixed |
| [N1880](N1880-an-export-tried-only-one-batch-of-a-hit.md) | 2 | fixed |
| [N1881](N1881-backfill-changed-the-indexing-of-mtz-files.md) | 1 | fixed |
| [N1882](N1882-going-back-to-an-earlier-data-hid-repaired-copies.md) | 2 | fixed |
| [N1883](N1883-one-epoch-was-merged-into-two-data-sets.md) | 3 | fixed |
| [N1884](N1884-an-orderly-stop-on-a-full-disk-passed-for-a-death.md) | 3 | fixed |
| [N1885](N1885-nothing-is-merged-below-the-merged-figures.md) | 3 | fixed |
| [N1886](N1886-enough-repeated-a-mended-failure.md) | 3 | fixed |
| [N1887](N1887-a-requested-sample-had-no-crystals.md) | 3 | fixed |
| [N1888](N1888-each-merge-plan-reads-every-epoch.md) | S | fixed |
| [N1900](N1900-a-rolled-back-machine-opened-an-old-store.md) | 1 | fixed |
| [N1901](N1901-the-watermarks-keepers-lay-in-too-few-racks.md) | 1 | fixed |
| [N1902](N1902-two-full-disks-kept-the-store-sealed.md) | 2 | fixed |
| [N1903](N1903-a-rolled-back-rack-opens-an-old-store.md) | 1 | fixed |
| [N2001](N2001-a-wrong-mask-erased-acknowledged-pixels.md) | 1 | fixed |
| [N2002](N2002-wrong-threshold-discards-every-crystal.md) | 1 | fixed |
| [N2003](N2003-advice-missed-a-jump-of-the-beam.md) | 1 | fixed |
| [N2004](N2004-a-headline-contradicted-its-figures.md) | 1 | fixed |
| [N2005](N2005-dials-split-the-merge-by-wavelength.md) | 1 | fixed |
| [N2006](N2006-lost-packets-kept-an-earlier-frames-rows.md) | 1 | fixed |
| [N2007](N2007-swissfels-factor-was-taken-for-a-photon.md) | 1 | fixed |
| [N2008](N2008-regions-of-interest-passed-for-later-shots.md) | 1 | fixed |
| [N2009](N2009-both-copies-lay-on-one-disk-in-silence.md) | 1 | fixed |
| [N2010](N2010-metrics-hid-a-stopped-jet.md) | 2 | fixed |
| [N2011](N2011-a-late-stop-looked-like-a-success.md) | 2 | fixed |
| [N2012](N2012-three-stage-calibration-lost-per-photon.md) | 2 | fixed |
| [N2013](N2013-enough-gave-mixed-answers.md) | 2 | fixed |
| [N2014](N2014-version-10-renamed-the-rows-read.md) | 2 | fixed |
| [N2015](N2015-a-lost-frame-was-called-damage.md) | 2 | fixed |
| [N2016](N2016-empty-frames-counted-as-blanks.md) | 3 | fixed |
| [N2017](N2017-a-sparse-file-was-blamed-on-its-mask.md) | 3 | fixed |
| [N2018](N2018-hashes-cost-most-of-a-machines-rate.md) | 2 | fixed |
| [N2019](N2019-stale-at-five-times-the-capacity.md) | 2 | open |
| [N2020](N2020-a-takeover-stalled-the-merge-of-many-epochs.md) | 2 | fixed |
| [N2021](N2021-restarts-and-takeovers-grew-with-age.md) | 2 | fixed |
| [N2022](N2022-workers-starve-the-ledger.md) | 2 | fixed |
| [N2023](N2023-frames-of-ice-swamped-the-indexer.md) | S | fixed |
| [N2024](N2024-a-slow-centre-delayed-a-modest-verdict.md) | 3 | fixed |
| [N2025](N2025-simulated-drift.md) | 3 | fixed |
| [N2100](N2100-mask-over-the-solvent-ring-says-jet-off.md) | 3 | fixed |
| [N2101](N2101-a-short-stall-dropped-near-misses.md) | 2 | fixed |
| [N2102](N2102-near-misses-of-a-lower-energy-spoilt-hit-rates.md) | 2 | fixed |
| [N2103](N2103-near-misses-in-the-sample-of-blanks.md) | 2 | fixed |
| [N2104](N2104-cut-off-lane-lost-two-raw-blocks.md) | 2 | fixed |
| [N2121](N2121-a-late-halt-in-an-upgrade.md) | 3 | open |
| [N2122](N2100-mask-over-the-solvent-ring-says-jet-off.md) | 3 | fixed |
| [N2123](N2123-a-metric-saw-masked-pixels.md) | 3 | fixed |
| [N2140](N2140-a-monitor-before-the-shutter.md) | 1 | fixed |
| [N2160](N2160-a-stray-under-a-skipped-run-gets-an-epoch.md) | 3 | fixed |
| [N2161](N2161-read-only-credentials-stopped-a-machine.md) | 1 | fixed |
| [N2162](N2162-an-edge-machine-with-a-new-disk-was-refused.md) | 2 | fixed in part |
| [N2163](N2163-a-hard-link-makes-a-folder-look-copied.md) | 3 | fixed |
| [N2180](N2180-stall-barred-moves-for-good.md) | 2 | fixed |
| [N2181](N2181-unsaved-frames-were-never-captured.md) | 2 | fixed |
| [N2182](N2182-turn-during-a-rest-skipped-its-wait.md) | 2 | fixed |
| [N2183](N2183-laser-knobs-were-refused.md) | 2 | fixed |
| [N2184](N2184-a-silent-late-move-lengthens-transitions.md) | 3 | open |
| [N2220](N2220-advice-misses-a-jump-where-few-hits-index.md) | 1 | fixed |
| [N2221](N2221-trouble-that-goes-on-is-said-to-have-passed.md) | 2 | fixed |
| N2222 | 3 | fixed |
| N2223 | 3 | fixed |
| [N2240](N2240-tune-tests-failed-beside-another-demo.md) | 3 | fixed |
| [N2260](N2260-hdf5-runs-of-several-files-could-not-be-read.md) | 2 | fixed |
| [N2270](N2270-power-cycle-lost-an-acquisition.md) | 1 | fixed in part |
| [N2271](N2271-restarted-gateway-masked-a-restarted-receiver.md) | 2 | fixed |
| [N2272](N2272-jitter-of-the-energy-hid-swissfels-factor.md) | 1 | fixed |
| [N2273](N2273-dead-first-port-hid-an-hdf5-run.md) | 2 | fixed |
| [N2274](N2274-faint-signal-doubted-a-true-group.md) | 2 | fixed |
| [N2275](N2275-halves-that-die-in-turn.md) | 3 | fixed in part |
| [N2276](N2276-numbers-set-back-while-the-gateway-was-down.md) | 3 | open |
| [N2277](N2277-a-shadow-doubts-a-true-group.md) | 3 | open |
| [N2300](N2300-a-lack-of-cores-passes-for-a-full-network.md) | 3 | fixed |
| [N2320](N2320-the-archive-still-falls-behind.md) | S | fixed |
| [N2321](N2321-narrow-networks-still-delay-rows.md) | 2 | open |
| [N2340](N2340-a-stale-correction-hides-weak-spots.md) | 2 | fixed |
| [N2341](N2341-the-tracker-stops-measuring.md) | 3 | fixed |
| [N2342](N2342-a-step-darkens-faint-light.md) | 2 | open |
| [N2360](N2360-id-changed-in-an-acquisition.md) | 2 | fixed |
| [N2380](N2380-steps-that-few-counts-hide.md) | 2 | fixed |
| [N2500](N2500-one-lane-leaves-cores-idle.md) | S | open |
| [N2501](N2501-any-node-could-stop-a-lanes-reducer.md) | 3 | fixed |
| [N2520](N2520-the-alarm-lost-outlived-its-cause.md) | 2 | fixed |
| [N2521](N2521-copies-timed-out-in-a-healthy-queue.md) | 3 | fixed |
| [N2522](N2522-a-short-pause-unbalanced-the-links.md) | S | fixed |
| [N2540](N2540-lost-hits-beside-other-losses.md) | 2 | fixed |
| [N2541](N2541-long-slices-crashed-the-ledger.md) | 2 | fixed |
| [N2542](N2542-swelling-upsets-were-learnt-as-a-rough-jet.md) | 2 | fixed |
| [N2543](N2543-commissioning-missed-upsets-of-indexing.md) | 2 | fixed |
| [N2544](N2544-a-poor-setting-led-after-a-trial.md) | 3 | fixed |
| [N2545](N2545-arming-just-after-a-move.md) | 3 | fixed |
| [N2546](N2546-a-declaration-that-is-far-too-short.md) | 2 | fixed |
| [N2547](N2547-false-verdicts-in-a-failover.md) | 2 | fixed |
| [N2560](N2560-a-dead-machine-held-up-the-next-acquisition.md) | 2 | fixed |
| [N2561](N2561-an-overloaded-jungfrau-gateway-collapsed.md) | 2 | fixed |
| [N2580](N2580-an-agent-read-all-saved-results-at-each-start.md) | 2 | fixed |
| [N2581](N2581-a-fold-that-failed-during-a-question-was-passed-over.md) | 2 | fixed |
| [N2582](N2582-each-connection-kept-its-call-numbers.md) | 3 | fixed |
| [N2583](N2583-a-poll-without-news-got-an-error.md) | 3 | fixed |
| [N2600](N2600-a-glimpse-mixed-late-frames-with-new-ones.md) | 2 | fixed |
| [N2601](N2601-stranded-rows-were-saved-one-by-one.md) | 2 | fixed |
| [N2602](N2602-the-audit-differed-from-an-epoch-that-had-reopened.md) | 3 | fixed |
| [N2603](N2603-the-agent-waited-behind-edge-nodes.md) | 3 | fixed |
| [N2660](N2660-moving-beside-a-late-stop.md) | 3 | fixed |
| [N2720](N2720-a-retried-stop-halted-a-later-move.md) | 3 | fixed |
| [N2721](N2721-a-burst-on-slow-disks-waits-to-be-counted.md) | 3 | open |
| [N2722](N2722-an-added-node-ended-at-its-start.md) | 3 | fixed |
| [N2740](N2740-late-images-were-dated-by-their-arrival.md) | 3 | fixed |
| [N2741](N2741-a-table-silently-lacked-frames-on-silent-nodes.md) | 2 | fixed |
| [N2742](N2742-near-misses-read-zero-while-the-history-was-read.md) | 3 | fixed |
| [N2743](N2743-a-glimpse-took-a-late-gateways-frames-for-fresh.md) | 2 | fixed |
| [N2744](N2744-a-split-stay-was-judged-against-the-wrong-epoch.md) | 2 | fixed |
| [N2760](N2760-a-wander-that-starts-afresh.md) | 2 | fixed |
| [N2780](N2780-a-backlog-of-short-series-never-cleared.md) | 2 | fixed |
| [N2781](N2781-a-busy-ledger-never-gave-the-whole-history.md) | 3 | fixed |
| [N2800](N2800-a-late-stream-splits-a-run-at-a-restart.md) | 2 | fixed |
| [N2820](N2820-a-starved-archive-node-keeps-its-share.md) | 3 | fixed |
| [N2821](N2821-a-ledger-that-stood-down-does-not-relieve.md) | 3 | fixed |
| [N3001](N3001-one-file-server-passed-for-two-disks.md) | 2 | fixed in part |
| [N3004](N3004-restored-batches-lacked-pixels.md) | 2 | fixed |
| [N3007](N3007-acknowledgements-slowed-at-10-khz.md) | 3 | fixed in part |
| [N3009](N3009-a-surge-needs-a-whole-core-of-the-ledger.md) | 2 | fixed |
| [N3010](N3010-near-misses-take-half-of-the-disk.md) | 2 | open |
| [N3013](N3013-unknown-knob-had-no-lag.md) | 2 | fixed |
| [N3019](N3019-a-refused-table-broke-off.md) | 2 | fixed |
| [N3020](N3020-stale-while-a-backlog-clears.md) | 2 | fixed |
| [N3022](N3022-the-first-result-waits-if-the-store-is-lost-just-after-an-upgrade.md) | 2 | open |
| [N3023](N3023-a-hanging-disk-holds-up-the-ledgers-loop.md) | 2 | fixed in part |
| [N3027](N3027-acquisitions-that-were-set-back-were-refused.md) | 2 | fixed in part |
| [N3032](N3032-a-restarted-scan-was-called.md) | 2 | fixed |
| [N3034](N3034-commissioning-found-upsets-that-were-not-there.md) | 2 | fixed |
| [N3040](N3040-scales-of-a-time-series.md) | 2 | open |
| [N3041](N3041-conditions-that-stay.md) | 2 | fixed |
| [N3042](N3042-noise-as-hits.md) | 2 | fixed |
| [N3043](N3043-the-demo-on-two-slow-cores.md) | 3 | open |
| [N3048](N3048-system-tests-on-few-cores.md) | 3 | fixed in part |
| [N3051](N3051-gateways-that-were-cut-apart-made-two-runs.md) | 2 | fixed in part |
| [N3101](N3101-pause-with-a-high-counter.md) | 1 | fixed in part |
| [N3102](N3102-late-lane-stored-hits-as-blanks.md) | 1 | fixed |
| [N3103](N3103-overload-lowered-the-hit-rate.md) | 1 | fixed |
| [N3104](N3104-restart-counted-only-blanks.md) | 1 | fixed |
| [N3105](N3105-lane-read-a-returned-loan.md) | 1 | fixed |
| [N3106](N3106-slow-copy-began-again-for-ever.md) | 2 | fixed |
| [N3107](N3107-near-misses-crowded-out-hits.md) | 2 | fixed |
| [N3108](N3108-near-misses-filled-the-partners-disk.md) | 2 | fixed |
| [N3109](N3109-trimming-deleted-rows.md) | 2 | fixed |
| [N3110](N3110-acknowledged-frames-were-briefly-called-missing.md) | 2 | fixed |
| [N3111](N3111-half-built-connection.md) | 3 | fixed |
| [N3112](N3112-a-module-stored-a-photon-high.md) | 1 | fixed in part |
| [N3113](N3113-lanes-stopped-reducing.md) | 2 | fixed |
| [N3114](N3114-workers-take-cores-while-lanes-lose-frames.md) | 2 | fixed |
| [N3115](N3115-new-series-lengthened-transitions.md) | 3 | fixed in part |
| [N3116](N3116-the-ledger-waits-behind-the-lanes.md) | S | fixed |
| [N3120](N3120-final-verdicts-were-erased-while-two-edge-nodes-were-silent.md) | 1 | fixed |
| [N3121](N3121-old-epochs-lost-their-coverage-while-two-edge-nodes-were-silent.md) | 1 | fixed |
| [N3122](N3122-two-api-processes-disagreed-on-an-old-epoch.md) | 1 | fixed |
| [N3123](N3123-two-viewers-made-old-epochs-vanish.md) | 1 | fixed |
| [N3124](N3124-a-map-lacked-frames-while-the-agent-was-down.md) | 1 | fixed |
| [N3125](N3125-a-map-left-out-the-first-epochs.md) | 2 | fixed |
| [N3126](N3126-follow-called-all-hits-exported-despite-damage.md) | 2 | fixed |
| [N3130](N3130-a-gain-behind-a-dip-was-called-no-change.md) | 1 | fixed |
| [N3131](N3131-upsets-end-was-put-down-to-a-later-move.md) | 1 | fixed |
| [N3132](N3132-jet-put-back-got-no-wait.md) | 1 | fixed |
| [N3133](N3133-ledger-with-a-new-disk-forgot-a-wait.md) | 1 | fixed |
| [N3134](N3134-reindexing-judged-old-moves-by-a-later-measurement.md) | 1 | fixed |
| [N3135](N3135-commissioning-missed-the-way-there.md) | 1 | fixed |
| [N3136](N3136-forgotten-commissioning-came-back.md) | 1 | fixed |
| [N3137](N3137-commissioning-stopped-all-verdicts.md) | 1 | fixed in part |
| [N3138](N3138-a-gain-behind-a-short-dip-was-never-called.md) | 2 | fixed |
| [N3139](N3139-wait-gives-up-on-a-move-that-the-next-series-judges.md) | 2 | fixed |
| [N3140](N3140-bluesky-judges-two-knobs-against-the-way-between.md) | 2 | fixed |
| [N3141](N3141-a-stop-acted-twice.md) | 1 | fixed in part |
| [N3142](N3142-lost-control-disk-strands-a-trial.md) | 2 | fixed |
| [N3143](N3143-many-armings-outdate-a-move.md) | 3 | fixed |
| [N3150](N3150-an-overload-never-ended.md) | 1 | fixed |
| [N3151](N3151-a-silent-machine-shifted-the-tags.md) | 1 | fixed in part |
| [N3152](N3152-quick-acquisitions-shared-a-run.md) | 1 | fixed in part |
| [N3153](N3153-a-returning-machine-split-the-run.md) | 1 | fixed |
| [N3154](N3154-gateways-fought-over-dead-rows.md) | 2 | fixed |
| [N3155](N3155-restarted-source-swapped-the-tags.md) | 1 | fixed |
| [N3156](N3156-plain-knobs-were-seen-only-when-asked.md) | 1 | fixed |
| [N3157](N3157-source-on-a-running-stream-stayed-stale.md) | 1 | fixed |
| [N3158](N3158-source-with-a-thread-was-never-restarted.md) | 1 | fixed |
| [N3159](N3159-an-odd-value-cost-the-frame.md) | 2 | fixed |
| [N3160](N3160-the-manuals-source-yielded-pulse-ids.md) | 2 | fixed |
| [N3161](N3161-batches-went-to-transitions.md) | 2 | fixed |
| [N3162](N3162-early-exception-ended-up.md) | 2 | fixed |
| [N3163](N3163-a-bunch-id-was-a-double.md) | 1 | fixed |
| [N3164](N3164-replay-joined-other-pulses.md) | 1 | fixed |
| [N3165](N3165-a-missed-burst-frame-refused-the-file.md) | 2 | fixed |
| [N3166](N3166-replay-refused-values-beside-each-frame.md) | 3 | fixed |
| [N3167](N3167-hdf5-modules-lay-side-by-side.md) | 3 | fixed |
| [N3170](N3170-values-were-dropped-while-a-node-was-silent.md) | 1 | fixed |
| [N3171](N3171-a-late-request-undid-a-correction.md) | 1 | fixed |
| [N3172](N3172-a-value-went-to-another-shot-with-that-id.md) | 1 | fixed |
| [N3173](N3173-values-reached-no-frame-of-a-burst.md) | 1 | fixed |
| [N3174](N3174-merge-compared-readbacks-exactly.md) | 1 | fixed |
| [N3175](N3175-a-delay-on-an-edge-fell-into-the-bin-below.md) | 1 | fixed |
| [N3176](N3176-pandas-rounded-pulse-ids.md) | 1 | fixed |
| [N3177](N3177-dry-wells-left-the-rates.md) | 1 | fixed |
| [N3178](N3178-a-stepped-stage-could-not-be-binned.md) | 2 | fixed |
| [N3179](N3179-a-negative-monitor-was-said-to-read-zero.md) | 2 | fixed in part |
| [N3180](N3180-loss-in-bursts.md) | 1 | fixed |
| [N3181](N3181-dead-lane-at-arming.md) | 1 | fixed |
| [N3182](N3182-unwatched-loss-understated.md) | 1 | fixed |
| [N3183](N3183-nothing-was-lost.md) | 1 | fixed |
| [N3184](N3184-order-from-clocks.md) | 2 | fixed |
| [N3185](N3185-logbook-of-the-shift-report.md) | 2 | fixed |
| [N3186](N3186-old-turns-by-hand.md) | 3 | fixed |
| [N3187](N3187-false-alarms.md) | 3 | fixed |
| [N3190](N3190-init-handed-out-the-lane-secret.md) | 1 | fixed |
| [N3191](N3191-new-experiment-edited-the-metadata.md) | 1 | fixed |
| [N3192](N3192-one-bad-disk-kept-up-from-starting.md) | 1 | fixed |
| [N3193](N3193-earlier-export-had-todays-settings.md) | 1 | fixed |
| [N3194](N3194-misspelt-space-group-broke-exports.md) | 2 | fixed |
| [N3195](N3195-stopped-cluster-without-a-folder.md) | 2 | fixed |
| [N3196](N3196-systemd-stopped-every-node.md) | 2 | fixed |
| [N3197](N3197-on-part-ran-twice-at-once.md) | 2 | fixed |
| [N3198](N3198-follow-on-a-full-disk-and-the-pvs-unit.md) | 3 | fixed |
| [N3201](N3201-stopped-trial-is-called-better.md) | 1 | fixed |
| [N3202](N3202-a-map-painted-what-was-not-shot.md) | 1 | fixed |
| [N3203](N3203-best-names-a-setting-that-was-just-beaten.md) | 2 | fixed |
| [N3204](N3204-the-preview-favoured-near-misses.md) | 2 | fixed |
| [N3205](N3205-rejected-command-misplaces-a-trials-motor.md) | 2 | fixed |
| [N3206](N3206-long-note-cut.md) | 2 | fixed |
| [N3207](N3207-yes-on-contrary-evidence.md) | 2 | fixed |
| [N3208](N3208-no-outlasts-its-cause.md) | 2 | fixed |
| [N3209](N3209-events-keep-only-the-end.md) | 2 | fixed |
| [N3210](N3210-not-enough-while-crystals-waited.md) | 2 | fixed |
| [N3211](N3211-the-demo-cannot-show-jet-off.md) | 3 | fixed |
| [N3212](N3212-logbook-hides-older-entries.md) | 3 | fixed |
| [N3213](N3213-stopped-trial-is-said-to-have-kept-a-setting.md) | 3 | fixed |
| [N3214](N3214-going-back-asks-for-a-default-threshold.md) | 3 | fixed |
| [N3215](N3215-old-figures-stood-under-a-new-choice.md) | 3 | fixed |
| [N3216](N3216-advice-to-test-a-move-does-not-work.md) | 3 | fixed |
| [N3301](N3301-falling-rate-with-a-high-counter.md) | 1 | fixed |
| [N3302](N3302-a-passing-error-erased-the-checkpoint.md) | 2 | fixed |
| [N3303](N3303-rearming-was-taken-for-a-leap.md) | 3 | fixed |
| [N3304](N3304-tune-began-against-an-outdated-epoch.md) | 1 | fixed |
| [N3305](N3305-new-agent-restarted-the-time-limit.md) | 2 | fixed |
| [N3306](N3306-one-slow-store-node.md) | 3 | fixed |
| [N3321](N3321-find-best-measures-its-first-position-in-the-upset.md) | 2 | fixed |
| [N3322](N3322-confirmation-for-a-lost-agent-vouches-for-a-knob.md) | 2 | fixed |
| [N3323](N3323-a-tag-without-hits-had-no-contrast.md) | 3 | fixed |
| [N3324](N3324-wait-for-move-returns-within-a-manual-knobs-lag.md) | 3 | fixed |
| [N3325](N3325-result-pv-does-not-name-the-sample.md) | 3 | fixed |
| [N3326](N3326-stop-after-a-confirmation-says-that-it-worked.md) | 2 | fixed |
| [N3327](N3327-late-stop-within-a-long-lag-exits-with-0.md) | 2 | fixed |
| [N3328](N3328-absent-tag-gave-a-wrong-change.md) | 2 | fixed in part |
| [N3329](N3329-gateway-motor-starts-after-a-stop.md) | 1 | fixed |
| [N3330](N3330-move-overwrites-a-turn-while-the-gateway-answers.md) | 1 | fixed |
| [N3341](N3341-no-restart-without-the-logs.md) | 2 | fixed |
| [N3342](N3342-quota-stopped-trimming.md) | 2 | fixed in part |
| [N3343](N3343-restored-experiment-lost-later-settings.md) | 2 | fixed |
| [N3344](N3344-merge-took-a-field-for-the-knob.md) | 2 | fixed |
| [N3345](N3345-resuming-overwrote-the-kept-settings.md) | 2 | fixed |
| [N3346](N3346-an-edited-geometry-broke-other-exports.md) | 3 | fixed |
| [N3347](N3347-init-left-the-mask-file-behind.md) | 3 | fixed |
| [N3411](N3411-loops-failed-for-ever-without-a-word.md) | 2 | fixed |
| [N3412](N3412-follow-ended-on-a-full-disk-or-stuck-at-one-hit.md) | 2 | fixed |
| [N3421](N3421-long-dips-among-few-hits-hide-a-change.md) | 2 | open |
| [N3431](N3431-a-port-stayed-masked.md) | 2 | fixed |
| [N3432](N3432-a-hung-disk-stopped-a-gateway.md) | 2 | fixed |
| [N3471](N3471-a-shadow-passes-for-a-drift.md) | 2 | fixed |
| [N3501](N3501-a-stray-pulse-id-made-values-vanish.md) | 1 | fixed |
| [N3502](N3502-pulses-without-a-frame-gave-values-to-another-round.md) | 1 | fixed in part |
| [N3503](N3503-a-stall-erased-the-values-of-earlier-rounds.md) | 1 | fixed |
| [N3504](N3504-a-drifting-jitter-passed-for-the-whole-delay.md) | 1 | fixed |
| [N3505](N3505-no-table-once-the-gateway-has-died.md) | 2 | fixed |
| [N3506](N3506-a-gap-passed-values-to-the-next-round.md) | 1 | fixed |
| [N3511](N3511-failed-change-let-near-misses-fill-the-disk.md) | 2 | fixed |
| [N3512](N3512-long-outage-ended-the-steady-epoch.md) | 3 | fixed |
| [N3513](N3513-flow-knobs-passed-for-positions.md) | 2 | fixed |
| [N3514](N3514-new-agent-lengthened-a-transition.md) | 3 | fixed in part |
| [N3521](N3521-second-move-is-credited-with-the-firsts-effect.md) | 2 | fixed |
| [N3522](N3522-steps-within-waits-were-never-learnt.md) | 2 | fixed |
| [N3523](N3523-a-second-signal-left-the-knob-away.md) | 3 | fixed |
| [N3524](N3524-resuming-revoked-a-newer-measurement.md) | 3 | fixed |
| [N3531](N3531-on-part-loses-exported-shell-functions.md) | 2 | fixed |
| [N3532](N3532-a-signal-to-the-group-frees-the-lock-of-a-running-command.md) | 3 | fixed |
| [N3533](N3533-old-epochs-lose-their-windows-after-a-ledger-of-0.7.0-has-led.md) | 3 | fixed |
| [N3534](N3534-follow-calls-all-hits-exported-once-the-ledger-knows-of-the-loss.md) | 2 | fixed |
| [N3535](N3535-final-epochs-reopen-when-silent-nodes-return.md) | 3 | fixed |
| [N3541](N3541-cell-255-of-other-detectors-was-dropped.md) | 2 | fixed |
| [N3542](N3542-machines-masked-the-whole-detector.md) | 2 | fixed in part |
| [N3543](N3543-a-machine-without-frames-keeps-a-port-masked.md) | 3 | fixed |
| [N3544](N3544-a-forgotten-run-of-a-source-lists-frames-never-taken.md) | 3 | fixed |
| [N3545](N3545-like-acquisitions-are-joined-without-a-mark.md) | 2 | fixed |
| [N3551](N3551-resuming-twice-overwrote-settings.md) | 2 | fixed |
| [N3552](N3552-resumed-export-elsewhere.md) | 2 | fixed |
| [N3553](N3553-a-slow-disk-hid-the-added-nodes.md) | 2 | fixed |
| [N3554](N3554-a-shadow-passed-for-a-fall.md) | 1 | fixed |
| [N3555](N3555-cluster-file-without-a-last-newline.md) | 3 | fixed |
| [N3556](N3556-real-bright-frames-lost-a-photon.md) | 1 | fixed |
| [N3557](N3557-faulty-pixels-passed-for-a-fall.md) | 2 | fixed in part |
| [N3561](N3561-lost-pixels-dated-an-outage-from-the-start-of-its-epoch.md) | 2 | fixed |
| [N3562](N3562-a-returning-api-process-prolonged-an-outage.md) | 2 | fixed |
| [N3563](N3563-the-upgrade-brings-back-acknowledged-outages.md) | 3 | fixed |
| [N3564](N3564-a-past-event-forgot-nodes-with-a-hyphen-in-their-names.md) | 3 | fixed |
| [N3571](N3571-a-halt-that-failed-counted-as-carried-out.md) | 2 | fixed |
| [N3572](N3572-wait-gave-up-on-a-knob-without-a-wait.md) | 2 | fixed |
| [N3573](N3573-find-best-failed-without-a-time-limit.md) | 3 | fixed |
| [N3581](N3581-empty-nodes-did-not-ask-added-edge-nodes.md) | 2 | fixed |
| [N3621](N3621-strays-are-read-again-and-again-with-new-frames.md) | 3 | fixed |
| [N3629](N3629-a-cancelled-task-left-its-work-unawaited.md) | 3 | fixed |
| [N3630](N3630-a-slow-ledger-was-late-after-a-restore.md) | 3 | fixed in part |
| [N3641](N3641-inherited-watermarks-were-too-young.md) | 3 | fixed |
| [N3642](N3642-a-slow-frame-clock-hid-a-high-counter.md) | 1 | fixed |
| [N3643](N3643-an-opening-waited-for-retired-nodes.md) | 3 | fixed |
| [N3661](N3661-a-slow-backlog-silences-a-nodes-feed.md) | 2 | fixed |
| [N3721](N3721-values-ahead-of-their-frames-reached-other-runs.md) | 1 | fixed |
| [N3722](N3722-quick-statement-credited-another-knob.md) | 2 | fixed |
| [N3723](N3723-a-value-took-the-tolerance-of-its-namesake.md) | 2 | fixed |
| [N3724](N3724-a-halt-at-rest-let-the-move-run.md) | 2 | fixed |
| [N3725](N3725-a-failed-stop-function-passed-for-a-stop.md) | 2 | fixed |
| [N3741](N3741-a-dead-machines-last-frames-are-not-captured.md) | 3 | open |
| [N3742](N3742-gateways-of-two-releases-split-an-acquisition.md) | 2 | fixed |
| [N3761](N3761-status-hid-a-new-warning.md) | 3 | fixed |
| [N3762](N3762-a-drained-node-said-that-it-was-not.md) | 3 | fixed |
| [N3801](N3821-fresh-results-had-an-old-hit-rate.md) | 3 | fixed in part |
| [N3802](N3802-a-hit-that-was-reduced-twice-was-disputed.md) | 1 | fixed |
| [N3803](N3803-a-backlog-made-frames-without-a-jet-blanks.md) | 1 | fixed |
| [N3804](N3804-a-lack-of-memory-hung-a-lane.md) | 2 | fixed |
| [N3821](N3821-fresh-results-had-an-old-hit-rate.md) | 2 | fixed in part |
| [N3822](N3822-a-slow-failure-passed-for-a-stop.md) | 2 | fixed |
| [N3823](N3823-a-second-lost-frame-swaps-the-tags.md) | 2 | fixed |
| [N3824](N3824-a-single-shot-takes-frames-of-the-next.md) | 2 | fixed |
| [N3825](N3825-a-stray-id-cost-the-run-before-its-values.md) | 2 | fixed |
| [N3826](N3826-a-lane-idled-for-a-node-behind-a-narrow-path.md) | 3 | fixed in part |
| [N3827](N3827-one-failing-knob-made-a-stop-halt-the-others-again.md) | 2 | fixed |
| [N3828](N3828-values-for-held-up-frames-were-lost.md) | 2 | fixed in part |
| [N3842](N3842-a-dismissed-child-logged-a-traceback.md) | 3 | fixed |
| [N3843](N3843-ice-hid-what-follow-lacked.md) | 2 | fixed |
| [N3844](N3844-follow-forgot-added-archive-nodes.md) | 2 | fixed |
| [N3846](N3846-the-upgrade-kept-a-loss-that-never-was.md) | 3 | fixed |
| [N3861](N3861-counting-first-cost-pixels.md) | 1 | fixed |
| [N3862](N3862-a-starved-archive-node-shut-its-window.md) | 3 | fixed |
| [N3863](N3863-a-starved-reader-passed-for-a-full-network.md) | 3 | fixed |
| [N3864](N3864-urgent-hits-starved-behind-a-lane.md) | 2 | fixed |
| [N3865](N3865-backfill-took-cores-from-a-lane-after-20-s.md) | 2 | fixed |
| [N3881](N3881-an-export-replaced-the-users-own-report.md) | 3 | fixed |
| [N3882](N3882-a-node-raised-the-format-too-far.md) | 3 | fixed |
| [N3883](N3883-a-wait-for-a-core-skewed-a-disks-time.md) | 3 | fixed |
| [N3901](N3901-a-knob-without-a-stop-function-passed-for-stopped.md) | 3 | fixed |
| [N3902](N3902-a-wall-clock-let-a-move-pass-a-stop.md) | 2 | fixed |
| [N3921](N3921-a-long-move-needs-a-larger-change.md) | 3 | open |
| [N3922](N3922-quick-statement-credited-a-second-move.md) | 2 | fixed in part |
| [N3923](N3923-commissioning-can-miss-a-lone-dip.md) | 3 | open |
| [N3941](N3941-acknowledged-outage-hid-lost-pixels.md) | 2 | fixed |
| [N3942](N3942-alarms-were-read-by-patterns.md) | 2 | fixed |
| [N3943](N3943-yes-outlasted-a-loss.md) | 2 | fixed |
| [N3944](N3944-a-stall-at-the-end-of-a-trigger-failed-the-scan.md) | 3 | fixed |
| [N3945](N3945-late-frames-of-old-epochs-stayed-lost.md) | 3 | fixed |
| [N3961](N3961-like-acquisitions-in-a-stall.md) | 3 | open |
| [N3981](N3981-an-outside-move-without-a-stop-function-passed-for-stopped.md) | 3 | fixed |
| [N3982](N3982-held-frames-lost-their-setting-in-a-pause.md) | 3 | fixed |
| [N3983](N3983-pauses-split-the-epoch-of-a-move.md) | 3 | open |
| [N3991](N3991-a-gateway-went-by-the-centres-secret.md) | 3 | fixed |
| [N3992](N3992-senders-of-0-7-0-no-longer-started.md) | 3 | fixed |
| [N3993](N3993-an-export-lost-its-results-after-a-change-of-secret.md) | 3 | fixed |
| [N4001](N4001-a-returning-jet-hid-its-next-stop.md) | 2 | fixed |
| [N4002](N4002-a-lane-on-busy-cores-idles-for-a-narrow-path.md) | 3 | open |
| [N4011](N4011-one-missed-end-gives-a-wrong-tag.md) | 2 | open |
| [N4012](N4012-a-restart-brings-back-an-acknowledged-loss.md) | 3 | open |
| [N4021](N4021-a-correction-of-an-earlier-run-vanished.md) | 2 | fixed |
| [N4022](N4022-a-stray-id-at-a-runs-end-bars-values.md) | 3 | open |
| [N4041](N4041-a-starting-agent-let-a-map-lack-frames.md) | 3 | fixed |
