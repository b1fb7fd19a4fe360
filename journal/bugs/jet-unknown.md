# A jet was called off, or running, where nobody could tell

A reducer that started or was reloaded while the jet was out had never seen a ring, and counted blanks: the yield read 0 without a warning.
A change to buffer and to a much thinner jet at once read `jet off`.

**A reload** need not forget. The new reducer shares the ring's memory with the one that it replaces, unless a calibration comes or goes.

**The other two cannot be told from the frames.** No ring and no crystals is also an empty chip. A weak ring without crystals is also a stopped jet behind a window.
Such frames give no rate, and the warning is `jet unknown`. Every bit of a row's flags and of an entry's marks was taken, so blanks use the bit that
`KNOWN_RINGS` has in hits, and the ledger keeps one count an epoch, which only chooses the wording.

| Option, judged without a trial | Why not |
|---|---|
| Flag from the first frame until a ring or a hit | Every start on a dry sample would warn, and a short file without a ring would have no rate |
| Wait for 1,000 blanks, as for crystals that stop | They are 2.5 s of a yield of 0 at 400 Hz, which is about as long as a verdict takes. So it is 100, and 1,000 after a first hit |
| Let the first hit prove a dry sample | One frame of ice would end the doubt for good. It takes ten |
| Only reword `jet off` | The condition alone is what programs read |

On real processes at 400 Hz, a start with the jet out gave `jet unknown` and a yield between 0 and 98%. A reload gave `jet off` and no yield. Buffer in a fifth of the jet gave `jet unknown` and no yield.
