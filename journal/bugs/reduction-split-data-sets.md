# A new mask or threshold began a new data set

An epoch's setting holds the changes of the reduction beside the knobs. Each therefore separated data sets, so "Have we enough?" started again from no crystals,
and none could be declared `alignment`. They change no crystal, and are now passed over.
