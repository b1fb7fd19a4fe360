# N712: Whoever writes to etcd can move motors

**State.** Fixed, within the limits below.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Store nodes believed any entry of an existing etcd cluster, such as a move that is still to be made.

**Cause.** A value had only a checksum.

**Fix.** In an existing cluster, each value has an HMAC of its experiment, key and content. Raising the stored format to 4 first signs all
entries in place, while commits go on. From then on an unsigned entry counts as damage. The nodes' own list of members says when, and not
etcd, where the writer could undo it. A new experiment with credentials raises its format as soon as all its nodes answer.

**What was not chosen.** A new prefix for signed entries needs no conversion, but rebuilds the store under beam. The store nodes' own
members are not signed: writing to them takes the hutch's key, and their backups would not open after a change of secret.

**Test.** In `control/etcd_harm`, `a_value_that_was_written_without_the_hutchs_secret_is_not_believed` and
`an_existing_etcd_is_signed_while_in_use_and_then_believes_nobody_else`.

**Cost.** 40 bytes and one HMAC for each value. After a change of secret, the operator deletes the keys to have them rebuilt.

**Left.** A writer can still stop the store, delete entries, or put back an old value of a key. What it wrote before the format was raised
is signed with the rest. The result PV has no token, `by` is the sender's own claim, and user metrics run with the node's rights.
