# A mesh that a revision made deeper was installed with the old timing

**Found by** a model testing revisions, and by seed 95 of the fault simulation. No release had it.

**How it showed.** After a revision that took 200 sensors from 5 to 23 hops, 35 of the next 60 rounds covered under half.

**Cause.** The fix for long histories kept one list of layouts for all revisions, and with it revision 0's function for laying
flash out. So routes were made for the old timeline, while the firmware booted with the new.

**Fix.** Each layout is laid out for its own revision's timing. It costs nothing. The planned mesh takes its timetable from
each layout too.

**Test.** `test_flash_is_laid_out_for_the_timing_of_its_own_revision`. No attempt failed.
