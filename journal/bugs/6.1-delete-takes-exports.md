# 6.1: `experiment delete` deleted exports

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** Exports in the data folder went with the experiment `default`, even another team's.
- **Cause:** Every folder with a stamp counted as the experiment's, and exports and backups bear stamps too. Links were followed.
- **Fix:** Only folders named after the experiment's nodes go, with its logs. It refuses if those belong to two experiments, and leaves a link and
  says so.
- **Test:** `deploy/experiments::deleting_an_experiment_leaves_exports_backups_and_what_lies_behind_links`.
- **Cost:** What lies behind a linked node folder must be emptied by hand.
