# N3215: old figures stood under a new choice, and a reload dropped the aim

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** Under load, the map and Compare kept their figures beside another choice. After a reload, "Not yet" became "Enough".

**Cause.** The map changed only when an answer came. Compare's lists move on to a new epoch by themselves, and its figures went only at the next poll. The aim was kept in a variable.

**Fix.** Both are cleared when their lists change. The aim is kept for the tab. A choice by hand in Compare was already cleared at once, by the code.

**Test.** `tests/api/test_dashboard_choices.py` and `tests/shots/test_chip_system.py`, in a browser.

**Cost.** None.
