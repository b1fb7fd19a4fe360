# A second `clen` between two panels applied to all

**Found by.** A model that tested geometries, as a lead.

**How it showed.** The panels before it moved too, without a message.

**Cause.** The last value of a file-wide key counts. Versions of CrystFEL that take `clen` as a default give it only to later panels.

**Fix.** Such a file is refused with its line, and the message names `coffset`.

**Test.** `science/geometry::another_camera_length_between_two_panels_is_refused`.

**Cost.** A file that was accepted must be edited.
