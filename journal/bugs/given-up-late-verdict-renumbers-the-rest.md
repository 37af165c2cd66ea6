# Giving up a late verdict renumbered the later ones

**Found by** a model reading the operator's tools.

**How it showed.** After `--accept-loss` had given up the note of a late verdict, each later one had a number that was lower by one in `/api/late`. A client that went
on after the last number that it had read passed over the next new one.

**Cause.** A late verdict's number is its place among the notes whose ids begin with `late-`, and a placeholder had another id.

**Fix.** A survivor that cannot give out a note says whether its index lists that as a late verdict. The placeholder is then a late verdict too: a refusal that
names the loss. Its seal lies in a further field of its body, so no reader had to change.

**Cost.** A repair's reply has one more field. A survivor of 0.4.0 does not send it, and one whose index is damaged too cannot know. The numbers then move as before.

**Test.** `test_late_verdicts_keep_their_numbers_when_an_earlier_one_is_given_up`.

**Attempts that failed.** None.
