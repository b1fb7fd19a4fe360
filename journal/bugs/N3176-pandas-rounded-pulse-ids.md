# N3176: pandas rounded 64-bit ids once one was missing

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** `pandas.DataFrame(client.frames())` gave floats, and nearly every id was another number.

**Cause.** pandas turns a masked array of integers into floats.

**Fix.** A column with gaps and numbers above 2**53 is a masked array of Python's integers.

**Test.** `tests/shots/test_client_tables.py`. The case `dataframe_of_the_table_rounds_pulse_ids` passes: 0 of 95 ids are wrong.

**Cost.** Such a column takes five times the memory.
