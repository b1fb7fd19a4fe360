# N14: `experiment delete` deleted the running experiment through a link

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** With node folders linked to their disks, as the manual advises, deleting `default` removed the whole target, and with it all 78
  hits of the running experiment. A link `latest` to the current experiment passed for an earlier one.
- **Cause:** `rmtree` was given the link's target.
- **Fix:** No link is followed, be it a node's folder or the experiment's. The command names them and fails.
- **Test:** `deploy/experiments::deleting_an_experiment_leaves_exports_backups_and_what_lies_behind_links` and
  `::a_link_to_an_experiment_is_no_way_to_delete_it`.
- **Cost:** Linked folders are removed by hand.
