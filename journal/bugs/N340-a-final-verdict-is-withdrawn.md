# N340: the verdict of a final epoch is withdrawn

- **Found by** a model that tested on real processes.
- **How it showed:** A move was called better, and then frames of its epoch went missing. After the store and every ledger lost their disks, the final epoch was undecided, with no new record.
  That happened to 3 of 3 epochs with SQLite, and 2 of 3 with etcd. Losing only the store or only the ledger changed nothing. No count fell, and no call was reversed.
- **Cause:** A call stands on less evidence than it takes to make it, so only the published result knows of it. Under 5,000 batches, neither `FinalResults` nor `ResultSaver` saves that result.
  Later it is saved only once a ledger's tenure lasts 30 s.
- **Fix:** Open. No fix was tried.
- **Test:** `tests/ledger/test_final_verdicts.py`. It is an expected failure if frames go missing for 3 s, and passes if none do.

The same tester later saw it once in an epoch that became final beyond 5,000 batches. By reading, `recall_final_results` is skipped once the history has been read.
