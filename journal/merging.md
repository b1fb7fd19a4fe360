# A merge that does not depend on the order of arrival

## The problem

Workers and brokers die and work is repeated, yet the final figures must equal an undisturbed merge's. Scaling and the
indexing ambiguity both compare a crystal with the others, and the usual live method compares it with those that came before.

## What each crystal is compared with

Only the chosen design was built. The others were ruled out by reasoning.

| Option | Judgement |
|---|---|
| The running merge | Depends on the order, and a restart gives other figures |
| Nothing: each crystal's own Wilson plot | Cannot resolve an ambiguity |
| All crystals, again and again | Memory and work follow the crystals |
| A seed of the lowest hashes among all | Changes all through the shift, and each change means merging again |
| The first 2,000 frames | A poor start spoils the whole shift |
| The 2,000 lowest hashes among the earliest 2,000 x 8^n | Chosen. It is a function of the set, changes once for each eightfold growth, and merging again adds at most 8/7 to the work |

With the reference fixed, a crystal's terms are rounded to whole numbers, so sums combine in any order. One bit for each
frame keeps a repeat out. One core merges 21,000 crystals a second, of 364 reflections each (AMD EPYC).

## Keeping noise from agreeing with itself

| Change | Without it | With it |
|---|---|---|
| A reference for each half | 6,000 unrelated crystals in P4 had CC1/2 0.17 | 0.00 |
| Taking off the mean of 10 neighbours in resolution | With 100 neighbours, 0.07, and growth promised a resolution. The test of symmetry called unrelated intensities 4/mmm | No resolution up to 60,000 crystals |

Frames go to the halves in blocks of 16, since neighbours may show one crystal.

## Settling the ambiguity

The real CPV stream has 289 crystals, so 145 a half. Each row is of 12 ways to split them. A split counts if the halves
correlate less than half as well when one is relabelled.

| Model's error | Choice of labelling | Splits resolved |
|---|---|---|
| Fixed at 0.2 | The best | 9 |
| Fixed at 0.2 | Shared by likelihood, with rising trust | 9 |
| Fitted to the seed (5.5) | The best | 10 |
| Fitted to the seed | Shared by likelihood, with rising trust | 12, and each agrees with their majority on 92 to 96% of the crystals |

The guess was that sharing alone would do it. In the chosen row the halves correlate at 0.20 to 0.23, and at 0.03 or less
when one is relabelled. With offsets worked out from the stream's bases, 10 of 12 were resolved and the others said that
they were not. Simulated P4, P6 and P3 had every crystal right, and P4 did so from 40 crystals.

## Growth

Scaling CC1/2 as if noise fell with the number of crystals promised 2.29 Å for an eighth of them, which really gave 2.42 to
2.47 Å: a few strong crystals carry much of the weight. So the point for fewer crystals is measured, on half of them. Going
up, the same error is on the safe side: 2.18 to 2.41 Å were promised for eight times the crystals, which gave 2.0 Å.

## Light minus dark

The halves' differences are correlated, and tags are shuffled by swapping them in one of each half's two groups. Keeping
hundreds of shuffles would multiply the memory. Pairing a real difference with a shuffled one let the signal leak into the
null, which left a correlation of 0.70 at only 5.5 sigmas. The threshold of 5 sigmas is reckoned for looking without a break.
In 200 shifts with tags drawn at random on 2,000 crystals, looked at 20 times each, the highest value was 3.1 and the
standard deviation 0.93.

## Not yet in the product

