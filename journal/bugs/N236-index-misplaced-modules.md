# `index` misplaced modules if the last one lacked a panel

**Found by.** A model that tested the command.

**How it showed.** Of 30 exact stills, 3 were indexed.

**Cause.** The stream's reader worked out a module's rows otherwise than the geometry's parser.

**Fix.** The geometry keeps that number.

**Test.** `science/stream::modules_keep_their_rows_if_the_last_lacks_a_panel`. The command indexes 30 of 30.

**Cost.** None.
