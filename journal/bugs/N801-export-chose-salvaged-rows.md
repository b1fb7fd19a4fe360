# N801: an export chose salvaged rows over whole records

**State.** Fixed.

**Found by.** A model that tested saving and had not written the code.

**How it showed.** An export called 6 of 624 hits lost that were sound on two nodes, in two runs of four.

**Cause.** That of N802. The salvaged rows ranked with the whole record that was sent again, and won by their id.

**Fix.** That of N802. Rows alone rank below any whole record.

**Test.** Those of N802.

**Cost.** None.
