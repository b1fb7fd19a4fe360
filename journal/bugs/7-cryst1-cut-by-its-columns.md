# A CRYST1 record was cut by its columns

- **Found by** the model that fixed it, trying files as people type them.
- **How it showed:** With one space missing, a record of `I 4` was read as `P 21`, which is space group 4. With decimal commas, 79,100 was read as 79. A record with single spaces was
  refused for a space group of `''`.
- **Cause:** The library reads the record by columns, and takes what it can from each.
- **Fix:** What it reads must agree with the record's words. Otherwise the message shows the columns.
- **Test:** `science/typed_cryst1`.
- **Cost:** None. Records that were read rightly are still read.
