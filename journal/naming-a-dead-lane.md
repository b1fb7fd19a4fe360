# When a silent lane is named

Seed 4000011 named no dead lane in 5 s. The first guess was its small share: with 4 known gaps, the ledger's patience was 17 s.

| Option | Outcome |
|---|---|
| Name any lane after 3.5 s if frames are absent | Not built. A thin lane that is silent by chance would be blamed for any loss |
| Do so if it is the only silent one, and alone accounts for all absent frames | Kept. By itself it names a lane with 7% of the frames in 5 s in 3 of 3 tests, against none |
| Only a lane's newest frame ends its silence | Kept. A trace of the seed showed a block that was saved 2 s after the lane's death. It restarted the silence, and was learnt as a gap. The alarm now comes after 3.4 s |
