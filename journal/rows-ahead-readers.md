# Rows ahead of their pixels: the readers are in, the senders are not

No count or verdict needs pixels, so a frame's row and peaks are to be saved ahead of them, as a batch of the kind `ROWS`. Storage, the ledger, exports and
the audit read that kind. Nothing writes it yet.

The senders are in `experiments/rows-ahead.patch`, with their own journal entry and figures. `git am -3` applies it. It keeps counts and verdicts going
on full disks, and results are fresh 97.8% of the time with pixels at 20 times the network, against 15% (virtual time). It stays out because:

- One test of `tests/edge/test_full_links.py` fails with it, at 0.787 against 0.8. Another passes only with its own seed.
- The room that it keeps for rows stops pixels earlier on a filling disk.
- Nobody else has tried its second version on real processes.

The first version sent every late row, and a full gateway dropped pixels. It passed only after four fault tests were made easier, and on slow disks it saved
95 small hits whole where 0.4.0 saved 162. That is why the second limits rows to a share of the bytes.
