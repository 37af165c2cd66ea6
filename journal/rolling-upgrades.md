# Upgrades, new gateways and lost keys without a stop

Processes greeted each other with a digest of the package's sources, so a changed comment made them refuse each other. That was safe, as nobody could forget to raise a number.
But thousands of gateways cannot stop together.

| what the greeting holds | result |
|---|---|
| A digest of the sources | No upgrade without a stop |
| A digest of the messages' types | A harmless new field still stops the fleet, and the bit codes are not covered |
| A number, by trust | Forgotten sooner or later, and then summaries are misread |
| **A number, with recorded messages** | A test fails when a type or a bit code changes without it, or changes so that the version before cannot follow |

The test cannot see a field whose meaning changes, or a new choice that is written a version too early. Those are rules for the author, in `net/admission.py`.
There is only one version so far. So the test of a rolling upgrade makes the next release itself: a copy with a higher number, and a new field in the beats, reports and replies.

Hosts pass radio frames to each other, and those are the firmware's own affair. Two hosts therefore still need the same release.

| where revoked keys are listed | result |
|---|---|
| In the log | One command would reach every station. But a station needs the others to read its log, a restore would bring keys back, and revoking two stations' keys could lock a cluster out for good |
| A list signed by the authority, which OpenSSL checks | A running connection is not checked again, and Python's contexts cannot drop a list |
| **A file of serial numbers in each process's folder, read again as it runs** | It is handed out as the keys are, and works before any log is open. The cost is a copy to each of three stations |

Stations used to admit only the gateways that their cluster file counted, and so needed a restart for one more. The key already proves that the gateway belongs, and the log says what its row is for, so that check is gone.
