# Half of a mend cut the trunk

**Found by** a model that reran an eased test in its old form.

**How it showed.** A chain of 100 sensors with 40% loss decayed to 28% coverage in 160 rounds, without a fault.

**Cause.** A mend of the trunk changes the child, its old parent and the new relays, and each used its part as soon as that came.
A parent that had its part stopped awaiting a child that had not. The gateway took that for another break, and mended again, on routes
that nobody held. It issued 99 such mends in 110 rounds, nearly all for hops that still worked by their detours.

**Fix.** A parent goes on awaiting a child that has been moved until that has sent its receipt. A hop that still works is moved only when
its new way has sent its receipts, and is not mended while an earlier mend on its way is unconfirmed. A hop that has been cut for two
rounds is moved at once, as before. No working hop is mended while the trunk owes receipts for mends of the last 12 rounds.
The chain now gets 4 to 9 mends in 200 rounds, and covers over 99% on three seeds.

**Cost.** A hop that works by a detour is moved a few rounds later, and two more updates follow. In those rounds a parent waits in vain.
After a storm, 10 or more of 1,000 letters are still out after 16 rounds on 9 seeds of 16, where they were on 4. Holding the later mends back for the letters
did not help, and the cause is not traced.

**Tests.** `tests/mesh/firmware/test_half_mends.py`.

**What failed.** At first a parent dropped a moved child that had been missing for 8 rounds. After a power cut, that child came back to a torn hop.

The downlink of that chain, with 50 hops that each lose 40%, still delivers only a fifth to two thirds of a schedule in 200 rounds.
Sending again after 24 rounds in place of 2, or parcels a quarter as long, changed nothing. More tries on each hop doubled its pace, and were not kept, as every site would pay for them.
