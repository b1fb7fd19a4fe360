# 4.5: six tabs kept Stop from arriving

**Found by.** A model that tested the page in a browser.

**How it showed.** Stop never left the browser, and the table and Best froze under LIVE. With a paused ledger, three tabs delayed
it by 3 s.

**Cause.** A browser has six connections to a server. Each tab held one for its stream, and more for questions that waited for the
ledger.

**Fix.** One tab reads the stream and passes it on (Web Locks and a BroadcastChannel). Questions from all tabs go through three
lanes of one connection each. With a trial's, that is five. A part that is not refreshed for 3 s turns grey.

**Test.** `tests/api/test_dashboard_commands.py`, `test_with_ten_tabs_...`.

**Cost.** Questions to the ledger from one browser take turns. Hidden tabs refresh only their headline.
