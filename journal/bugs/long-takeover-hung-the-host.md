# A takeover along a very long trunk hung the host

**Found by** a model testing meshes of odd shapes.

**How it showed.** Three of four gateways died along a line of 480 sensors. The host then spun for ever, and no further round was saved.

**Cause.** A report was due after the round's end. `Link.start` sends nothing there and leaves the time as it is, so `Link.send` took the same slot again without end.

**Fix.** No slot beyond the round is a chance to send, whoever asks for it. And [no report is due so late any more](takeover-blinded-the-deputy.md). It costs nothing: any run that this changes would have hung.

**Test.** `test_a_message_has_no_chance_beyond_the_rounds_end`.
