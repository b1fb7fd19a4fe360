# N19: beam times of 0.2 shared one identity, and one export's folder

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** Team B's export into the same folder succeeded, with team A's files.
- **Cause:** The identity of an upgraded folder follows from its path and the credentials, which 0.2 teams reused.
- **Fix:** For such an identity, the export compares the random stream ids of the folder's receipts with those that the nodes hold. The identity
  itself stays, since each machine must work it out alone.
- **Test:** `adapters/export_whole::a_folder_takes_only_one_of_two_old_beam_times_that_share_an_identity`.
- **Cost:** None.
