# Can a newcomer find the file?

A language model that had seen only the README, the architecture page and the names of the files was asked for the file of each of ten changes, which it had not chosen.
It found five at the first try and four at the second. The target was all ten.

It missed the limit on a tune's moves, which is in `model/trials.py`. Polarisation, the start of trimming, the alarm for a dead lane and the test for ice took two tries.
The architecture page now names those five. The trial was not repeated with other changes.
