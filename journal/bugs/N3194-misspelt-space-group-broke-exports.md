# N3194: a misspelt space group broke every export

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** `steer --cell` accepted `P4(3)2(1)2`. Every later export ended without a manifest.

**Cause.** The group was first looked at when the scripts of a data set were written.

**Fix.** `init`, `steer` and `reindex` refuse a group that is unknown or does not fit the cell. A group that was stored earlier is
left out of the data set, whose scripts then ask for one. The agent still starts with such a file, so that an upgrade cannot stop
it.

**Test.** `control/generated_input::a_wrong_space_group_is_refused_when_it_is_steered_and_still_read_where_it_was_stored` and
`adapters/export_data_sets::a_stored_space_group_that_cannot_be_used_stops_no_data_set`. The case
`misspelt_space_group_breaks_every_export` failed before, and passes unchanged.

**Cost.** None.
