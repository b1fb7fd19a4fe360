# N2781: a busy ledger never gave the history of five shifts

**State.** Fixed. No release had it.

**Found by.** A model, at 216,000 epochs, with the whole cluster on one core.

**How it showed.** `history` over the whole experiment ended with status 503 after five seconds, every time. For some seconds afterwards, other viewers' summaries and lists were refused too.

**Cause.** It looks at 400 scattered epochs, and the ledger decoded a page of 100 epochs of the map for each. That took longer than the API waits. The API then asked for all 400 again, while the ledger still worked on the earlier questions.

**Fix.** Only the wanted epoch of a page is decoded. A ledger sends what it has after a quarter of a second, and the API asks for the rest.

**Test.** `ledger/old_epochs::a_slow_ledger_gives_old_results_in_several_answers` and `control/long_history::one_packed_epoch_is_read_without_decoding_the_others_of_its_page`.

**Rank.** 3
