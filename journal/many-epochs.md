# A move every 2 s

## The problem

A program that steers opens 43,000 epochs in a shift. Each poll of the page sorted every result. A summary read every book, and
[held up the ledger for 0.4 s](quick-takeovers.md). The search for the best setting looked at each rival in Python, and began cold
after a takeover. The page took 14 s to open.

## The choices

All figures are from single runs on a heavily loaded AMD EPYC. Those of the API are of 43,000 scripted epochs (`tests/api/shift.py`).

| Change | What it gave |
|---|---|
| The API keeps results encoded, with an index of versions, clock times and trials | A poll of the cards takes 5 ms, and took 80. The history takes 7 ms, and took 37 |
| Long lists are made and sent in pieces of 200 | Other viewers need not wait. The whole list takes longer: 0.85 s, against 0.53 |
| The page and `beamloop epochs` list the last 1,500 epochs unless asked for all | The page opens in 2.3 s in a new browser and 1.0 s again, against 14 and 15. The command takes 0.64 s, against 3.7 |
| Facts about all books are arrays, of which only changed rows are read again (`Columns`) | A summary takes 28 ms at 29,000 epochs |
| Rivals are sifted as arrays, and a standby searches too | 800 searches over random histories with late changes gave the same answers as before. A successor names a best setting 0.96 s after the kill |
| Lists of the epochs with frames, and of those that have not expired | `reference_of` and `young_books` take no more calls with ten times the epochs. A whole catch-up was not timed again |
| A retired transition keeps no lessons | They were 14 kB of the 37 kB of evidence that a move left |

## Measured

`python -m benchmarks.ledger.many_epochs --within 960`, which reached 29,000 epochs: two ledgers, an API process and SQLite, with stand-in
logs at 500 frames/s. With a move every 2 s and the page's polls, the active ledger took 0.66 of a core (0.53 at 600 epochs), and
commits were at most 0.16 s apart. Results were fresh 0.61 s after the leader was killed. Every final count was right.

While they were fed about 35 times too fast, the ledgers changed places 29 times. After the last of those, results turned final at 8 a second
for 100 s. The cause was not found.

## What is still open

**Memory is not flat.** From 2,200 to 29,000 epochs a ledger grew from 420 to 1,080 MB, the API from 156 to 275 and the store from 59 to 162.
About half of the ledger's growth is packed evidence. The checkpoint has that too, but a comparison would have to wait for the disk.

Each checkpoint still writes the names of all books. Completeness, merge plans and user metrics still go through every epoch, and so does
the first search after a trial is won. A summary looks at each distinct setting of the knobs that separate data sets.

## Processor time in one epoch, and in the quick drill

At 60 frames/s, a ledger goes from 0.20 of a core to 0.31 in an epoch's first minute, and then stays at 0.43. Half of that is `WanderModel.fit`,
whose work follows the slices and not the frames. After a minute it fits both ends. The older end's fit cannot be kept without changing
answers, since its inputs depend on the whole epoch. It was left alone.

`benchmarks/system/drill_cpu.py` on the quick drill at 1,000 frames/s, on four overloaded cores, gave 149 s against 146 s for 0.4.0. Before the first frame it was
45 s against 34. Both runs failed the drill's checks and were starved, so this does not explain the rise at 10,000 frames/s.
