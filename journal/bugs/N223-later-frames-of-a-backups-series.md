# N223: the manual and an alarm misplaced the later frames of a backup's series

- **Found by** a model that tested the operator's tools on real processes.
- **How it showed:** A backup from the middle of a series was put back with the link down. 2,545 later frames of that run were counted and exported, though the manual and the alarm said that another past is in no result.
- **Cause:** They belong to a run that the hutch knows, and so to its last transition. That is where frames go whose setting cannot be vouched for, and they are in no verdict.
- **Fix:** The manual and the alarm now say so. The counting is unchanged, so there is no new test.
