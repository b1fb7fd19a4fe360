# N171: An archive that was behind let a run be used again

**Found by** two models on real processes.

**How it showed.** A hutch was recovered with the link up. The archive had frames of run 2, but not the entry that began it. Run 2 was given again, and showed 264 hits for 47.
A backup did the same if the archive had missed the forgotten run, or if there was no archive.

**Cause.** Run numbers were left out only if the archive did not answer. But an answer proves nothing about what the archive never got.

**Fix.** One rule replaces that: numbers are left out whenever the store is opened and no edge node has run since the last agent did. The archive is still waited for, but only for its epochs.

**Test.** `tests/control/test_forgotten_runs.py`. Three older tests expected the very next number after such a start. They now expect one above all that were used.

**Cost.** Run numbers leap at every restart of the whole hutch, by ten for each second since the last change. The epochs from before it can be indexed again only once every archive node has answered the active agent.

**Considered.** Asking the archive for its highest run, or pulling the witness first, would not cover a run that never reached the archive.
