# A branch with no way out never looked for hails

**Found by** a model that tested lodgers on a region several hops deep.

**How it showed.** Nine sensors with sound links into the next mesh stayed out for 90 rounds, although they were hailed all the time.

**Cause.** Only an aggregator that gets no calls, or a child of the gateway, sent its branch to rest. In a branch that was cut off anywhere else,
parents went on confirming their children, and the few without a parent took each other's values. Only those few looked for hails.

**Fix.** Notes are kept until they are handed on. A sensor that has had no parent for 12 rounds, and finds its own complaint still about after 5,
sends its branch to rest.

**Cost.** A sensor without a parent complains every 16 rounds, where it did in its 8th, 40th and 160th.

**Test.** `test_a_branch_with_no_way_out_goes_to_rest_and_so_looks_for_invites`.

**What failed.** With the old, rare complaints, a sensor whose note had ended at a resting neighbour had none to find, and its branch stayed awake.
