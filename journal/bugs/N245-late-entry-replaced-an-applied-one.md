# N245: a late entry of the witness replaced one that the store had been given

- **Found by** a model that tested the core, by reading. A test in virtual time then showed it, with entries that it saves itself. It was not shown on real processes.
- **How it showed:** An agent ends with an entry witnessed but not committed, and its successor's first entry is held up. The store is opened again and takes the former. Once the latter lands, a store that
  was rebuilt from the witness would get it in the former's place.
- **Cause:** The witness did not say which of two entries with one number an opening had taken.
- **Fix:** The opening's note names the last entry that it has applied, and no later term of the opening before replaces that.
- **Test:** `test_a_late_entry_does_not_replace_the_one_that_an_opening_has_applied`, in `tests/control/test_one_history.py`.
- **A gap in that fix:** If the agent ended between applying the entry and writing the note, the next one found nothing to apply, and named no entry. The store now gets that name in the
  entry's own commit, and every opening notes it. `test_a_late_entry_does_not_replace_one_whose_agent_ended_just_after_applying_it` shows it, also in virtual time only.
- **Cost:** One more key in that note, and in the store.
