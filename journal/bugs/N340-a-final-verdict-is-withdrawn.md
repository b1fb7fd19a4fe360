# N340: the verdict of a final epoch is withdrawn

- **Found by** a model that tested on real processes.
- **How it showed:** A move was called better, and then frames of its epoch went missing. After the store and every ledger lost their disks, the final epoch was undecided, with no new record.
  That happened to 3 of 3 epochs with SQLite, and 2 of 3 with etcd. Losing only the store or only the ledger changed nothing. No count fell, and no call was reversed.
- **Cause:** A call stands on less evidence than it takes to make it, so only the published result knows of it. Under 5,000 batches, neither `FinalResults` nor `ResultSaver` saves that result.
  Later it is saved only once a ledger's tenure lasts 30 s.
  And the saved results were recalled only while the history was being read.
- **Fix:** Every result is saved before it is shown as final, however short the history, and is recalled after every restore of the store. It is saved again when one of
  its calls changes through news of the other epoch. The time since the last copy of all results is handed on in `Progress`, so short tenures add up.
- **Test:** `tests/ledger/test_final_verdicts.py`, and `test_results_are_copied_though_every_tenure_is_shorter_than_the_time_between_copies` in `test_lost_store.py`.
  On real processes, 2 of 3 verdicts were withdrawn before the fix and none after it.
- **Cost:** `final` comes one save later, by up to 0.3 s, and only while two edge nodes can save. A late frame makes a final epoch `closed` for that moment. Every takeover after a
  restart of the store reads the ledgers' records, which now hold each final epoch's windows. `Progress` and `final-1` have one optional field each.
- **Not covered:** Results that an earlier release showed as final in a short history were never saved, and the upgrade does not save them.
