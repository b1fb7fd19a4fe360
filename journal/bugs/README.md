# Bugs from N601 on

All were found by models. An id without a link has had no attempt yet. [Known issues](../../docs/reference/known-issues.md) describes the open ones.

| Rank | Means |
|---|---|
| 1 | Data is lost, frames count twice or under the wrong setting, a motor does the wrong thing, the cluster stays down, somebody gets in, or plain use silently gives a wrong answer |
| 2 | Another wrong answer, crash, hang or loss; or one of the above that needs a second fault or a wrong declaration |
| 3 | A lesser broken promise, or a small error that the manual states |
| L | No fix is thought possible. It is open until that argument has been checked |
| S | Only more speed would cure it |

| Id | Rank | State |
|---|---|---|
| N601 | L | open |
| [N602](N602-repair-left-out-archived-pixels.md) | 1 | fixed |
| [N603](N603-results-counted-pixels-that-the-archive-lost.md) | 1 | fixed |
| [N604](N604-both-copies-in-one-rack.md) | 1 | fixed |
| N605 | L | open |
| N606 | 3 | open |
| N607 | 2 | open |
| N608 | 2 | open |
| [N609](N609-jump-of-the-energy-by-hand.md) | 1 | open |
| N610 | 2 | open |
| N611 | 2 | open |
| N612 | S | open |
| N613 | 2 | open |
| N614 | S | open |
| N615 | 2 | open |
| N616 | 2 | open |
| N617 | 2 | open |
| N618 | S | open |
| N619 | 3 | open |
| N620 | 2 | open |
| N621 | 2 | open |
| N622 | 3 | open |
| N623 | 2 | open |
| N624 | 3 | open |
| N625 | 2 | open |
| [N626](N626-counter-that-reads-high.md) | 1 | open |
| N627 | 2 | open |
| N628 | 1 | open |
| N629 | 1 | open |
| N630 | 1 | open |
| N631 | 2 | open |
| N632 | 2 | open |
| [N633](N633-cut-off-rack-called-missing.md) | 1 | open |
| N634 | 2 | open |
| N635 | L | open |
| N636 | L | open |
| N637 | L | open |
| N638 | 3 | open |
| N639 | 2 | open |
| N640 | 2 | open |
| N641 | 3 | open |
| N642 | 3 | open |
| N643 | S | open |
| N644 | 2 | open |
| N645 | 3 | open |
| N646 | 3 | open |
| N647 | S | open |
| N648 | S | open |
| N649 | 3 | open |
| [N650](N650-trials-trusted-a-knob-that-seemed-calm.md) | 1 | open |
| N651 | 2 | open |
| N652 | S | open |
| N653 | L | open |
| N654 | 2 | open |
| N655 | L | open |
| N656 | L | open |
| N657 | L | open |
| [N658](N658-stop-needed-the-store.md) | 1 | fixed |
| N659 | L | open |
| N660 | 2 | open |
| N661 | 2 | open |
| N662 | S | open |
| N663 | 1 | open |
| N664 | L | open |
| N665 | L | open |
| N666 | 2 | open |
| N667 | L | open |
| N668 | 1 | open |
| N669 | 3 | open |
| N670 | 2 | open |
| N671 | 2 | open |
| N672 | S | open |
| N673 | S | open |
| N674 | L | open |
| N675 | L | open |
| N676 | 3 | open |
| N677 | L | open |
| N678 | 3 | open |
| N679 | 3 | open |
| N680 | L | open |
| N681 | 3 | open |
| N682 | 2 | open |
| N683 | 3 | open |
| N684 | 3 | open |
| N685 | 3 | open |
| N686 | 3 | open |
| N687 | 2 | open |
| N688 | 3 | open |
| N689 | 2 | open |
| [N690](N690-a-failing-merge-stayed-working.md) | 2 | fixed |
| [N691](N691-a-vertical-polarisation-could-not-be-given.md) | 1 | fixed |
| [N692](N692-a-large-mtz-file-was-refused.md) | 2 | fixed |
| N693 | 2 | open |
| N694 | 2 | open |
| N695 | 2 | open |
| N696 | 3 | open |
| N697 | L | open |
| N698 | 2 | open |
| N699 | S | open |
| N700 | 2 | open |
| N701 | 1 | open |
| N702 | 3 | open |
| N703 | L | open |
| N704 | L | open |
| N705 | 3 | open |
| N706 | L | open |
| N707 | 3 | open |
| N708 | 2 | open |
| N709 | 3 | open |
| N710 | 3 | open |
| N711 | 2 | open |
| N712 | 3 | open |
| [N713](N713-changing-data-kept-the-tokens.md) | 1 | fixed |
| N714 | 3 | open |
| N715 | 2 | open |
| N716 | L | open |
| N717 | 3 | open |
| N718 | 2 | open |
| N719 | 3 | open |
| [N801](N801-export-chose-salvaged-rows.md) | 1 | fixed |
| [N802](N802-salvaged-rows-passed-for-whole-records.md) | 2 | fixed |
| [N803](N803-dead-node-stayed-paused.md) | 2 | fixed |
| [N804](N804-silent-nodes-pixels-were-called-lost.md) | 2 | fixed |
| [N805](N805-trimming-took-the-mask.md) | 2 | fixed |
| [N806](N806-agent-that-reaches-one-rack.md) | 1 | open |
| [N807](N807-move-while-series-is-unlisted.md) | 1 | open |
| [N808](N808-new-agent-forgot-held-frames.md) | 2 | open |
| [N809](N809-restarted-ledger-forgot-held-frames.md) | 2 | open |
| N810 | 2 | open |
| N811 | 2 | open |
| [N812](N812-store-outage-during-a-move.md) | 3 | open |
| N813 | 3 | open |
| N814 | 3 | open |
| [N815](N815-late-images-got-later-thresholds.md) | 1 | open |
| [N816](N816-late-frames-got-a-later-energy.md) | 1 | open |
| [N817](N817-backlog-passed-for-prompt.md) | 1 | open |
| [N818](N818-restarted-module-counted-shots-twice.md) | 1 | open |
| [N819](N819-late-receiver-made-a-new-run.md) | 1 | open |
| [N820](N820-outage-joined-two-acquisitions.md) | 1 | open |
| [N821](N821-hdf5-joined-different-shots.md) | 1 | open |
| [N822](N822-hdf5-gain-mode-was-ignored.md) | 1 | open |
| [N823](N823-hdf5-raw-words-passed-for-photons.md) | 1 | open |
| [N824](N824-full-buffer-hid-acquisitions.md) | 2 | open |
| N825 | 2 | open |
| [N826](N826-frames-of-too-few-ports-were-not-missing.md) | 2 | open |
| [N827](N827-acquisition-begun-in-an-outage-stayed-stale.md) | 2 | open |
| N828 | 2 | open |
| N829 | 3 | open |
| N830 | 3 | open |
| N831 | 3 | open |
| [N832](N832-tune-undid-a-turn-back.md) | 1 | open |
| [N833](N833-aborted-tune-went-on.md) | 1 | fixed |
| [N834](N834-tune-rested-where-it-lost-the-beam.md) | 1 | fixed |
| [N835](N835-hold-swept-in-the-dark.md) | 1 | open |
| [N836](N836-ended-tune-moved-later.md) | 1 | fixed |
| [N837](N837-hold-outlived-an-outage.md) | 1 | fixed |
| [N838](N838-second-motor-started-after-stop.md) | 1 | fixed |
| [N839](N839-ctrl-c-let-the-motor-run.md) | 1 | fixed |
| [N840](N840-peak-in-a-flat-distance.md) | 1 | fixed |
| [N841](N841-stored-tune-ended-every-api.md) | 1 | fixed |
| N842 | 2 | open |
| N843 | 2 | open |
| [N844](N844-stop-with-a-used-id.md) | 2 | fixed |
| N845 | 2 | open |
| N846 | 2 | open |
| N847 | 3 | open |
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
| N875 | 2 | open |
| [N876](N876-the-nxmx-master-lacked-required-fields.md) | 3 | fixed |
| N877 | 2 | open |
| N878 | 3 | open |
| N879 | 3 | open |
| [N1001](N1001-slow-export-undid-a-later-ones-data-set.md) | 1 | fixed |
| [N1002](N1002-dials-script-lacked-earlier-epochs.md) | 1 | fixed |
| [N1003](N1003-paused-store-misled-a-trial-about-its-client.md) | 2 | fixed |
| N1004 | 1 | open |
| N1005 | 1 | open |
| N1006 | 1 | open |
| N1007 | 1 | open |
| N1008 | 1 | open |
| [N1009](N1009-an-export-without-pixels-stripped-another-epoch.md) | 3 | fixed |
| N1010 | 2 | open |
| N1011 | 1 | open |
| N1012 | 1 | open |
| N1013 | 2 | open |
| N1014 | 1 | open |
| N1015 | 3 | open |
| N1016 | 2 | open |
| N1017 | 1 | open |
| N1018 | 1 | open |
| N1019 | 1 | open |
| N1020 | 1 | open |
| N1021 | 1 | open |
| N1022 | 2 | open |
