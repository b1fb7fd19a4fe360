# N712: Whoever writes to etcd can move motors

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** etcd's users and roles are not supported. The result PV has no token, `by` is the sender's own claim, and user metrics
run with the node's rights.

**Cause.** The store's entries are trusted.

**Fix.** None was built. It needs a new feature, signed entries, and a new format of the control store.

**Test.** `control/etcd_harm::a_value_that_was_written_without_the_hutchs_secret_is_not_believed` is an expected failure.

**Cost.** None.
