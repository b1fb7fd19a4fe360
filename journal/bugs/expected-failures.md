# Expected failures

Each of these tests is marked as an expected failure, because it shows an open bug, a missed target or a limit that cannot be removed.
The mark's `reason` says why it fails, and the bug's record says what was tried. Users read of the same faults, by symptom, in
[known issues](../../docs/reference/known-issues.md) and beside [the guarantees](../../docs/reference/guarantees.md).

Tests are named as `folder/file::test`, below `tests/` and without the `test_` prefixes. `tests/test_links.py` fails if an expected failure is
missing from this list, or if a listed test does not exist. When you fix a bug, remove its row here and its entry in the manual.

| Bug | Test |
|---|---|
| [N703](N703-dead-gateway-loses-its-buffer.md) | `adapters/dectris_held_images::images_outlive_the_death_of_the_gateway_that_alone_has_them` |
| [N704](N704-backlog-from-the-first-image.md) | `adapters/dectris_lateness::an_undated_series_that_is_held_up_from_its_start_does_not_count_under_the_next_setting` |
| [N635](N635-lost-last-images-are-not-captured.md) | `adapters/dectris_series::the_last_images_of_a_series_are_captured_though_they_never_arrive` |
| [N701](N701-modules-of-different-shots.md) | `adapters/jungfrau_acquisitions::a_module_that_is_out_of_step_is_masked_before_any_hit_has_come` |
| [N1035](N1035-short-tail-joined-the-run-before.md) | `adapters/jungfrau_acquisitions::a_first_fall_without_an_id_is_noticed_though_an_outage_hid_every_sign_of_it` |
| [N701](N701-modules-of-different-shots.md) | `adapters/jungfrau_acquisitions::a_port_that_lost_the_acquisition_before_a_first_fall_is_not_joined_with_it` |
| [N700](N700-duplicate-hid-a-lost-packet.md) | `adapters/jungfrau_stream::rows_that_repeat_an_earlier_frames_noise_are_masked_as_a_lost_packet` |
| [N644](N644-client-turned-stale-late.md) | `api/stale_timer::a_result_is_given_as_stale_at_once_in_a_busy_process` |
| [N639](N639-counter-that-falls-back.md) | `control/counter_glitches::frames_after_a_long_glitch_count_under_a_setting` |
| [N1841](N1841-a-short-series-ignores-the-counter-pv.md) | `control/counter_pv_series::the_pv_shows_the_lost_last_images_of_a_series_of_under_two_lags` |
| [N311](N311-equal-short-series-went-to-transitions.md), [N636](N636-series-that-nothing-witnessed.md) | `control/counting_left_to_the_pv::short_series_of_one_length_are_counted_though_the_pv_never_changes` |
| [N632](N632-returning-rack-commits-nothing.md) | `control/dead_racks::counting_goes_on_when_one_rack_returns_after_the_other_has_died` |
| [N708](N708-the-centres-secret-can-make-up-records.md) | `control/foreign_batches::the_centre_cannot_add_frames_to_a_stream_that_it_knows` |
| [N246](N246-a-backup-used-terms-again.md), [N641](N641-an-old-experiments-backup-lowers-versions.md) | `control/forgotten_runs::a_backup_of_an_experiment_that_is_a_hundred_days_old_uses_no_term_again` |
| [N640](N640-runs-rested-on-wall-clocks.md) | `control/forgotten_runs::a_backup_that_is_put_back_with_its_clock_uses_no_run_again` |
| [N655](N655-a-move-fails-if-the-agent-is-lost-as-it-sends-it.md) | `control/late_moves::a_move_is_made_though_agent_and_gateway_are_lost_as_it_is_sent` |
| [N607](N607-the-frames-of-another-past-were-in-no-epoch.md) | `control/lost_hutch::the_epochs_after_a_backup_come_back_with_the_archive` |
| [N1202](N1202-forgotten-series-is-dated-late.md) | `control/runs_without_agents::a_forgotten_series_has_its_true_clock_time` |
| [N642](N642-arming-during-a-load.md) | `control/slow_changes::a_new_series_does_not_send_a_whole_load_to_a_transition` |
| [N642](N642-arming-during-a-load.md) | `control/slow_changes::a_gateway_that_answers_slowly_costs_no_settled_frames` |
| [N649](N649-times-are-inferred-from-the-counter.md) | `control/slow_frame_rates::a_rate_under_half_a_hertz_is_measured` |
| [N649](N649-times-are-inferred-from-the-counter.md) | `control/slow_frame_rates::a_change_of_rate_within_a_series_is_measured_within_five_seconds` |
| [N654](N654-move-undid-a-recent-turn.md) | `control/turns_by_hand::a_move_does_not_undo_a_turn_within_the_readbacks_lag` |
| [N714](N714-a-folder-without-both-stamps-passes-for-release-0-2.md) | `deploy/joining::a_folder_that_has_neither_stamp_nor_spare_stays_in_its_experiment` |
| [N624](N624-reducer-crash-ends-the-sender.md) | `edge/lane_guards::a_crash_of_the_reducer_does_not_end_the_sender` |
| [N616](N616-rows-waited-behind-pixels.md) | `edge/narrow_network::every_frame_of_a_deep_surge_is_counted_within_two_seconds` |
| [N616](N616-rows-waited-behind-pixels.md) | `edge/narrow_network::pixels_get_nine_tenths_of_the_network_in_a_deep_surge` |
| [N616](N616-rows-waited-behind-pixels.md) | `edge/narrow_network::results_stay_fresh_in_a_surge` |
| [N622](N622-good-block-taken-for-deadly.md) | `edge/poisonous_frames::a_good_block_is_saved_though_three_nodes_are_killed_as_they_get_it` |
| [N621](N621-shortage-gives-up-pixels-that-had-room.md) | `edge/short_machines::a_lane_that_has_time_to_search_every_frame_counts_them_all` |
| [N615](N615-the-fault-matrix-failed-on-a-busy-host.md) | `edge/short_machines::every_frame_is_saved_while_the_cores_wait_for_their_host` |
| [N621](N621-shortage-gives-up-pixels-that-had-room.md) | `edge/short_machines::nodes_that_share_a_disk_fill_a_narrower_network_with_pixels` |
| [N670](N670-an-overload-keeps-in-step-with-a-pattern.md) | `edge/tagged_frames::an_overload_starves_no_part_of_a_senders_pattern` |
| [N645](N645-naming-a-dead-lane.md) | `ledger/dark_lanes::a_lane_that_died_before_the_ledgers_started_is_named` |
| [N645](N645-naming-a-dead-lane.md) | `ledger/dark_lanes::a_small_lane_is_named_within_five_seconds_though_others_lose_blocks` |
| [N638](N638-stray-frames.md) | `ledger/disputed_frames::a_stray_hit_with_the_time_of_a_real_blank_is_no_hit` |
| [N265](N265-ledgers-deposed-each-other.md) | `ledger/many_epochs::the_work_that_a_takeover_does_at_once_does_not_grow_with_the_epochs` |
| [N638](N638-stray-frames.md) | `ledger/missing::a_frame_that_was_saved_before_it_was_taken_does_not_stand_in_for_a_lost_one` |
| [N637](N637-a-running-ratio-can-fall.md) | `ledger/missing::included_over_captured_never_falls_in_an_open_epoch` |
| [N682](N682-weak-plates-beside-salt-were-neither-hits-nor-indexed.md) | `ledger/rechecks::a_weak_plate_with_full_circles_is_indexed_beside_salt` |
| [N637](N637-a-running-ratio-can-fall.md) | `ledger/running_coverage::the_included_share_of_an_open_epoch_never_falls` |
| [N608](N608-folders-under-an-earlier-data-are-not-repaired.md) | `members/earlier_experiments::a_data_folder_that_nothing_has_noted_is_found_further_away` |
| [N605](N605-nodes-wrongly-said-to-be-off.md) | `members/refusals::nodes_that_are_wrongly_said_to_be_off_acknowledge_nothing` |
| [N706](N706-damaged-chunk-that-decodes.md) | `science/chunks::a_chunk_with_a_flipped_bit_among_its_literals_is_refused` |
| [N685](N685-a-steady-crystal-of-single-pixels-is-taken-for-hot-pixels.md) | `science/detector_faults::a_crystal_whose_spots_light_one_pixel_may_stay_for_good` |
| [7.18](7.18-false-peaks-at-steps.md), [N686](N686-a-bright-mottled-background-makes-hits.md) | `science/detector_faults::a_very_bright_background_that_is_mottled_by_a_twentieth_makes_no_hit` |
| [N680](N680-a-wrong-cell-or-centre-gives-some-false-lattices.md) | `science/false_lattices::a_centre_that_is_off_by_a_spacing_gives_no_strained_lattice` |
| [N680](N680-a-wrong-cell-or-centre-gives-some-false-lattices.md) | `science/false_lattices::rough_stills_get_no_false_lattice_from_a_doubled_edge` |
| [7.6](7.6-two-shared-edges-give-a-false-lattice.md) | `science/false_lattices::short_lists_of_a_cell_that_shares_two_edges_get_no_false_lattice` |
| [7.6](7.6-two-shared-edges-give-a-false-lattice.md), [N678](N678-stills-without-an-odd-index-are-not-indexed.md) | `science/false_lattices::a_still_that_shows_no_odd_index_is_indexed_with_its_true_cell` |
| [N681](N681-nearly-symmetric-cells.md) | `science/nearly_symmetric_cells::an_asymmetry_that_no_single_crystal_shows_is_kept` |
| [N681](N681-nearly-symmetric-cells.md) | `science/nearly_symmetric_cells::crystals_that_vary_by_more_than_their_asymmetry_get_the_right_axes` |
| [N679](N679-no-cell-is-found-for-rough-plates.md) | `science/oriented_plates::the_cell_of_rough_plates_with_a_very_long_edge_is_found` |
| [N688](N688-hits-are-screened-only-once.md) | `science/screens::salt_that_a_wrong_centre_let_through_is_no_hit_once_the_geometry_is_corrected` |
| [N687](N687-a-stopped-jet-behind-a-window-counts-as-blanks-after-a-start.md) | `science/solvent::a_start_behind_a_window_with_a_ring_shows_that_the_jet_is_off` |
| [7.18](7.18-false-peaks-at-steps.md), [N684](N684-ice-rings-at-a-shadow-give-false-peaks.md) | `science/uneven_background::sharp_ice_rings_that_run_into_a_shadow_give_few_false_peaks` |
| [N601](N601-second-disk-lost-before-repair.md) | `storage/two_copies::two_disks_that_are_lost_at_once_cost_no_frame` |
| [5.7](5.7-trial-calls-a-slow-swing.md) | `verdicts/alternation::a_change_of_a_fifth_is_called_in_a_median_of_20_s` |
| [N674](N674-no-verdict-on-a-flipping-jet.md) | `verdicts/flipping_jets::twofold_changes_are_called_on_a_jet_that_often_flips_by_as_much` |
| [N663](N663-first-upset-of-a-trusted-knob-was-called.md) | `verdicts/knob_memory::a_first_upset_that_outlasts_the_wait_gets_no_verdict` |
| [5.1](5.1-upset-jet-gets-false-verdicts.md) | `verdicts/open_limits::95_percent_of_twofold_changes_on_a_drifting_jet_are_called_within_two_seconds` |
| [5.14](5.14-bursty-jet-in-short-stays.md) | `verdicts/open_limits::most_twofold_changes_on_a_fast_bursty_jet_are_called_in_short_stays` |
| [5.1](5.1-upset-jet-gets-false-verdicts.md) | `verdicts/open_limits::a_shift_whose_jet_has_been_rough_and_slow_waits_longer` |
| [N675](N675-a-random-loss-hides-a-change.md) | `verdicts/open_limits::a_random_loss_that_begins_or_ends_at_the_move_leaves_a_twofold_change_visible` |
| [N675](N675-a-random-loss-hides-a-change.md) | `verdicts/open_limits::slow_lanes_that_lose_more_in_one_epoch_leave_a_twofold_change_visible` |
| [N663](N663-first-upset-of-a-trusted-knob-was-called.md) | `verdicts/ordinary_changes::changes_of_a_calm_jet_are_called_once_ten_moves_have_been_calm` |
| [N666](N666-the-table-of-false-verdicts-was-old.md) | `verdicts/published_figures::the_share_of_false_verdicts_rests_on_a_thousand_moves_of_each_jet` |
| [N664](N664-long-upsets-are-learnt-late.md) | `verdicts/same_frames::an_upset_of_over_half_a_minute_is_learnt_from_one_move` |
| [N665](N665-a-step-during-a-move.md) | `verdicts/same_frames::a_step_of_the_jet_during_a_move_is_not_put_down_to_it` |
| [N667](N667-so-far-at-the-end-of-an-upset.md) | `verdicts/same_frames::the_end_of_a_long_first_upset_is_not_stated_of_the_next_move` |
| [N677](N677-epochs-far-apart.md) | `verdicts/same_frames::most_twofold_pairs_far_apart_on_a_drifting_jet_are_called` |
| [N653](N653-a-trial-misses-a-slow-effect.md) | `verdicts/same_frames::a_trial_sees_an_effect_that_comes_only_after_two_minutes` |
| [N671](N671-a-drill-missed-a-verdict-deadline.md) | `verdicts/shift::twofold_changes_of_yield_are_called_in_time` |
| [N671](N671-a-drill-missed-a-verdict-deadline.md) | `verdicts/shift::the_yield_follows_a_twofold_change_of_the_indexing_rate_in_time` |
| [N671](N671-a-drill-missed-a-verdict-deadline.md) | `verdicts/shift::twofold_changes_on_a_calm_jet_are_called_within_two_seconds` |
| [N660](N660-limits-just-after-a-jump.md) | `verdicts/tune::the_limits_of_a_hold_are_right_nine_times_in_ten_just_after_a_jump` |
| [N3741](N3741-a-dead-machines-last-frames-are-not-captured.md) | `adapters/jungfrau_shared_runs::a_first_frame_that_no_receiver_caught_is_listed_as_missing` |
| [N3741](N3741-a-dead-machines-last-frames-are-not-captured.md) | `adapters/jungfrau_shared_runs::the_last_frame_of_an_acquisition_is_listed_as_missing_though_its_machine_has_died` |
| [N3010](N3010-near-misses-take-half-of-the-disk.md) | `edge/near_misses::near_misses_take_little_of_the_room_that_hits_may_need` |
| [N3022](N3022-the-first-result-waits-if-the-store-is-lost-just-after-an-upgrade.md) | `ledger/lost_store::the_current_result_does_not_wait_for_the_history_though_the_log_has_no_copy_yet` |
| [N3023](N3023-a-hanging-disk-holds-up-the-ledgers-loop.md) | `ledger/old_epochs::an_old_epoch_is_not_read_from_the_disk_on_the_loop` |
| [N3040](N3040-scales-of-a-time-series.md) | `shots/time_series_system::every_scale_is_within_five_percent` |
| [N3421](N3421-long-dips-among-few-hits-hide-a-change.md) | `verdicts/changes_behind_dips::most_twofold_changes_behind_a_sharp_upset_are_called` |
| [N1154](N1154-drift-rounded-the-wrong-way.md) | `science/drifted_pedestal::a_whole_detector_that_has_fallen_in_very_bright_light_is_stored_rightly` |
| [N1320](N1320-drift-within-a-module.md) | `science/pedestal_tracker::a_drift_in_bursts_hides_no_weak_spots` |
| [N3557](N3557-faulty-pixels-passed-for-a-fall.md) | `science/drifted_pedestal::many_faulty_pixels_lift_no_small_module_in_faint_light` |
| [N3554](N3554-a-shadow-passed-for-a-fall.md) | `science/drifted_pedestal::whole_photons_of_a_module_s_drift_are_taken_off_and_flagged` |
| [N1426](N1426-the-stop-of-an-ended-move-halts-a-turn-by-hand.md) | `control/halts::the_stop_of_a_move_that_ended_unseen_leaves_a_later_turn_by_hand_alone` |
| [N3141](N3141-a-stop-acted-twice.md) | `control/halts::such_a_stop_is_not_written_again_to_a_record_that_a_person_has_started` |
| [N3630](N3630-a-slow-ledger-was-late-after-a-restore.md) | `ledger/handover::slow_ledgers_publish_in_time_whatever_the_timing` |
| [N2019](N2019-stale-at-five-times-the-capacity.md) | `edge/overload::results_stay_fresh_at_twelve_times_the_capacity_of_uneven_lanes` |
| [N3342](N3342-quota-stopped-trimming.md) | `storage/what_the_edge_keeps::archived_pixels_are_trimmed_under_a_quota_that_the_file_system_does_not_show` |
| [N621](N621-shortage-gives-up-pixels-that-had-room.md) | `edge/full_memory::a_surge_that_overflows_the_lane_but_not_the_ring_loses_nothing` |
| [N2546](N2546-a-declaration-that-is-far-too-short.md) | `verdicts/upsets::twofold_changes_are_called_in_time_behind_the_first_dips` |
| [N671](N671-a-drill-missed-a-verdict-deadline.md) | `verdicts/screened::a_twofold_change_is_called_under_salt_or_ice` |
| [N3921](N3921-a-long-move-needs-a-larger-change.md) | `verdicts/drift::nobody_is_told_that_waiting_will_not_help_while_a_steady_jet_can_still_bring_a_call` |
| [N3923](N3923-commissioning-can-miss-a-lone-dip.md) | `api/commissioning::an_upset_of_the_indexing_rate_alone_is_found` |
| [N3179](N3179-a-negative-monitor-was-said-to-read-zero.md) | `ledger/live_frames::bright_frames_with_a_negative_monitor_count_towards_the_hit_rate` |
| [N3043](N3043-the-demo-on-two-slow-cores.md) | `api/demo::on_two_cores_a_trial_and_a_tune_come_to_their_answers` |
| [N3861](N3861-counting-first-cost-pixels.md) | `edge/short_of_both::every_frame_of_a_long_surge_is_counted_within_a_second_and_the_disks_stay_busy` |
| [N4002](N4002-a-lane-on-busy-cores-idles-for-a-narrow-path.md) | `edge/short_machines::a_lane_whose_threads_sometimes_wait_for_a_core_does_not_hold_them_back_for_a_narrow_path` |
| [N3961](N3961-like-acquisitions-in-a-stall.md) | `adapters/jungfrau_shared_runs::a_machine_that_is_held_up_does_not_exchange_two_acquisitions_with_the_same_headers` |
| [N3961](N3961-like-acquisitions-in-a-stall.md) | `adapters/jungfrau_shared_runs::a_held_up_gateway_does_not_join_a_single_shot_that_one_port_lacks_with_the_next_acquisition` |
| [N2277](N2277-a-shadow-doubts-a-true-group.md) | `science/shadowed_merge::a_preferred_orientation_and_an_unmasked_shadow_do_not_doubt_a_true_group` |
| [N661](N661-hold-stayed-on-the-floor.md) | `verdicts/tune::one_search_that_misses_a_peak_does_not_overrule_one_that_found_it` |
| [N4012](N4012-a-restart-brings-back-an-acknowledged-loss.md) | `api/losses::an_acknowledged_loss_stays_so_while_the_ledger_starts_again` |
| [N4011](N4011-one-missed-end-gives-a-wrong-tag.md) | `adapters/jungfrau_shared_runs::a_machine_that_has_missed_one_end_gives_no_wrong_tag_after_a_single_shot` |
| [N3983](N3983-pauses-split-the-epoch-of-a-move.md) | `control/bursts_in_a_series::the_bursts_after_a_move_stay_in_the_epoch_that_is_judged_against_the_old_setting` |
| [N4022](N4022-a-stray-id-at-a-runs-end-bars-values.md) | `shots/due_ids::one_stray_id_at_the_end_of_a_run_bars_no_values` |
| [N3137](N3137-commissioning-stopped-all-verdicts.md) | `verdicts/changes_behind_dips::the_dips_of_a_commissioning_do_not_stop_later_verdicts` |
