# N424: a CBF's distance was taken for the reading of a stage

- **Found by** a model that tested on real processes.
- **How it showed:** With `clen` as an encoder's path and a `coffset` of 573 mm, a frame from 351 mm was replayed at 924 mm, without a note.
- **Cause:** A CBF has no such path, so its header's whole distance stood in, and `coffset` was added.
- **Fix:** If the panels' median `coffset` is over 1 mm, the file is refused with that cause, unless the distance is given.
- **Test:** `adapters/files::a_cbf_header_is_not_taken_for_the_reading_of_a_stage`. The case is refused on real processes.
- **Cost:** None.
