# N1102: the longest run of bad sectors was mended only from the start of a page

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** By reading. A run of a 64th of a segment that begins inside a page ends in the same parity group.

**Cause.** Two pages of one group could be told apart only by single bits.

**Fix.** Their damage does not overlap, so each sector boundary is tried as the place where it parts.

**Test.** `tests/storage/test_parity.py`, `test_the_longest_run_of_bad_sectors_is_mended_wherever_in_a_page_it_begins`.

**Cost.** None.

**Rank.** 3
