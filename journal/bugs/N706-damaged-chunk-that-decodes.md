# N706: a damaged LZ4 chunk that still decodes is saved

**State.** Beyond fixing.

**Rank.** L

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** A flipped bit among a chunk's literals gives other pixels.

**Cause.** Neither Stream V2 nor its chunks have a checksum.

**Why no fix is possible.** The damaged chunk is the sound chunk of another image, byte for byte.

**Test.** `test_a_chunk_with_a_flipped_bit_among_its_literals_is_refused` in `tests/science/test_chunks.py`, expected to fail.

**Cost.** None.
