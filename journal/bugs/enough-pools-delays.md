# `enough` pooled pump-probe delays

It said "Enough" with 75 pumped frames at the delay that was asked about, because it took all epochs of a sample and cell. `ledger/data_sets.py` now
defines a data set once, for the prediction and for the summary's target. Every knob separates data sets unless it is `alignment`. The opposite
default was rejected: a forgotten declaration now asks for too much beam time, where it would have ended a measurement early.
The summary counted the indexed frames of transitions too, and the prediction had to add them back. Both now leave them out.
