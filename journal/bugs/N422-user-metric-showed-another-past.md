# N422: a user metric showed the means of another past

- **Found by** a model that tested on real processes.
- **How it showed:** A backup was put back, and the metric node's folder stayed. An epoch without hits then read 28 peaks a frame, from 2,020 of its 810 frames.
- **Cause:** Sums were known by their epoch's number alone.
- **Fix:** They name its run and first frame. Those that do not fit the map, or reach past their epoch's end, are not shown, and the epoch is averaged again.
- **Test:** `user_metrics/averaging::sums_of_another_past_are_not_shown_after_a_backup_is_put_back`. The case passes on real processes.
- **Cost:** The saved sums have one more field. Older ones open, and are checked only by their length. Until the node has read the map, it shows what it has saved.
