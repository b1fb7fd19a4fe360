# N2583: a poll without news got an error

**State.** Fixed. No release had it.

**Found by.** A model, in the API's logs after a run of an hour.

**How it showed.** 551 polls of `GET /cards?since=` got status 500.

**Cause.** An empty list asked `anext` for the default `()`. CPython 3.11 raises `SystemError` for a default that is a tuple. The current result changes with every commit, so a poll is empty only while results are late.

**Fix.** The default is `None`.

**Test.** `api/many_epochs::a_poll_that_finds_no_news_gets_an_empty_list`.

**Rank.** 3
