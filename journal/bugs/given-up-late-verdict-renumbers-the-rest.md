# Giving up a late verdict renumbers the later ones

**Found by** a model reading the operator's tools.

**How it shows.** After `--accept-loss` has given up the note of a late verdict, each later one has a number that is lower by one in `/api/late`. A client that goes
on after the last number that it has read passes over the next new one.

**Cause.** A late verdict's number is its place among the notes whose ids begin with `late-`, and a placeholder has another id.

**Still open.** No fix was tried. The survivor's index of the notes usually still has the id, but no message between stations carries it. Each reader of late
verdicts would also have to cope with one that has no body.

**Test.** `test_late_verdicts_keep_their_numbers_when_an_earlier_one_is_given_up` is marked `known_issue`.
