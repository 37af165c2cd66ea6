# `replace-station` heard no survivor once the lost station had been gone for a while

**Found by** a model rerunning the case of an earlier bug. No release had the first of the two causes.

**How it showed.** A dozen seconds after the loss, the command said that a running station did not answer.

**Cause.** [The limit on beats](backlog-choked-a-narrow-link.md) holds them back until the peer has answered a clock sample. The beats to the lost station
had used it up, and the command, which connects under that name, answered no sample. It also took a survivor's request to borrow a mesh for a bad message,
and so lost the answer that it was waiting for.

**Fix.** The command answers clock samples as a station does, and passes over such requests.

**Cost.** None. The command of 0.4.0 answers no sample, so an upgraded station needs the upgraded command.

**Tests.** `tests/station/test_survivors.py`.

**Attempts that failed.** None.
