# N1094: `--no-pixels` paired new lattices with an old energy

**State.** Fixed.

**Found by.** A model that had not written the code, and tested the operator's tools on real processes.

**How it showed.** After `reindex --energy-from geometry`, an export with `--no-pixels` into the same folder gave the data set orientations
for 9613.5 eV. Its scripts read 9537.2 eV from the old CXI file.

**Cause.** An older CXI file was accepted beside a new stream if only their frame numbers agreed.

**Fix.** One rule: an epoch whose CXI file the folder has is written with pixels, whatever the command says.

**Test.** `adapters/export_whole::an_export_without_pixels_renews_the_cxi_file_beside_a_stream_that_it_renews` fails without the fix. The
finder's case failed on real processes before the fix, and passes after it.

**Cost.** `--no-pixels` into such a folder takes as long as a full export of the epochs that have changed.

**Rank.** 1
