# N2004: a headline contradicted its figures

**State.** Fixed.

**Found by.** Two models, which used the page and the terminal of release 0.6.0.

**How it showed.** In three ways:

1. "Undecided: likely about 25% more" stood above "7.48%, was 8.16%" and "×1.16", also when no knob had changed.
2. "Yield fell by 50% at most" stood above a rise from 3.4% to 18.6%.
3. `status` printed `indexing rate 100.0% 40.8% = same x1.00`.

**Cause.** An undecided headline rounded the factor to one of eleven steps, and kept its last words until the factor had nearly reached the next. But an undecided yield's limits always take in 1.
The second was the wording for an upper limit beyond elevenfold, which gave only the lower one. In the first and third, the factor was of the seconds beside the move and the figures were of whole epochs, and nothing said so.

**Fix.** An undecided headline names no direction and no size. A wide interval gives both its limits. Each table labels its figures as means, and its verdicts as being at the move.
Where the two whole epochs compare differently from the factor, the verdict's `detail` gives their ratio and says why (`verdicts/whole_epochs.py`). The statistics are unchanged.

**Other options.** None of these was built.

| Option | Why not |
|---|---|
| Take the factor from the whole epochs | It would then disagree with the call, which must not rest on the jet's drift |
| Show the two levels at the move in place of the means | The factor also allows for missing strata, drop-outs and screened frames, so it is not exactly their ratio either. It would add a field to every result for a model that is due to be replaced |
| Work out the remark in each viewer | That needs the earlier epoch's result in the stream, or the same rule in Python and JavaScript. In `detail` it reaches every viewer from one place |

**Test.** `verdicts/words_agree` looks at the results of 24 simulated shifts on six kinds of jet, and compares every pair of their epochs both ways.

**What is left.** A tag's verdict has the labels, but not the remark. So has a result that an earlier release stored, and it keeps its old headline.

**Cost.** People no longer get a likely size in the headline while a modest change is undecided. The factor, its limits and the quick statement remain.

**Rank.** 1
