# The yield's upper limit from few hits

## The problem

Yield is hit rate times index rate. Each has limits that are exact 3.3 deviations out, and their distances on the log scale
were added as the root of their squares. Exact sums over all counts showed that the truth then lies above the upper limit far
more often than the intended 0.05%. Upwards, the likelihood of a small count falls faster than a normal one, so a moderate error in
both factors is likelier than that sum allows. Downwards it falls more slowly, and the sum errs on the safe side.

## Options

- **One Poisson count of crystals**, from the summed relative variances. It is exact when every hit is indexed, but it forgets that an
  index rate cannot pass 1. For a sample of 7 from many hits its distance would be 0.78, against a true 0.41. Worked by hand only.
- **The quantile of a product of two beta variables** is exact, but needs a search for each estimate. Not built.
- **A cross term** 2rab beside a² + b², where a and b are the two distances and r = ca. It fades as hits grow.

Misses as a multiple of the intended share, around 7, 18, 50 and 150 hits:

| Index rate, share sampled | c = 0 | c = 1/4 | c = 1/3 |
|---|---|---|---|
| 0.3, all | 0, 3.1, 2.0, 1.4 | 0, 0.8, 1.0, 0.9 | 0, 0.7, 0.8, 0.8 |
| 0.65, all | 15.6, 4.4, 2.3, 1.5 | 1.0, 1.3, 1.1, 1.0 | 0.4, 1.0, 0.8, 0.9 |
| 0.65, 30% | 13.7, 10.0, 3.3, 1.8 | 0.2, 2.4, 1.6, 1.3 | 0, 1.6, 1.3, 1.1 |
| 0.9, 30% | 17.3, 8.7, 3.9, 2.3 | 2.7, 3.6, 2.4, 1.7 | 1.2, 2.6, 2.0, 1.5 |

## Choice

The cross term with c = 1/3. Its worst case, a sample of about five in which nearly all index, misses in 0.13%. An epoch's interval promises 1%.
