# N862: exporter's secret made edges delete pixels

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** With only the centre's secret, a process made both edge nodes trim though no archive existed.

**Cause.** `AskHoldings` is both a read and the permission to delete, and archive nodes and exporters had the same secret.

**Fix.** `init` makes `archive.secret`, for edge and archive nodes. The archive proves it over the edge node's name and clock reading. An
edge node that has it ignores a word without the proof, and raises an alarm. Copying goes on either way.

**Test.** `test_only_the_holder_of_the_archives_secret_is_believed` in `tests/archive/test_trust.py`. The finder's case passes on real
processes.

**Cost and limits.** One HMAC a poll, and a new field with a default. An edge node without the file believes the centre's secret as before,
so older clusters are safe only once they have made it. Demanding it at once would stop trimming during an upgrade under beam.
