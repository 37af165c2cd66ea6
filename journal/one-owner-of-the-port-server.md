# One owner for the port server

**The problem.** Races in a station failed two of four CI runs before 0.5.0. Each time, another thread read the live port server twice and saw two moments. The HTTP
interface reached into it in nine places, and ten comments said which attribute "any thread" might use. Reading found four more double reads that no test had hit.

**Options.**

| option | why not |
|---|---|
| Mend each read as it fails | That was done four times, and each new field is a new chance |
| A lock around the port server | A step can take seconds with 1,000 meshes, and the status must answer meanwhile, above all when that thread hangs |
| Send each question to the port's thread | The same wait. It was not built |
| **Publish one frozen `PortStatus` in each step** | Chosen. The replica node already does so |

What goes the other way, the sensors to watch and to fetch, waits on the thread for its next step. So it now also outlives the making of a new port server.

The status is published before the step's verdicts are handed on. At the step's end it would be too late, as a reader could see a withheld verdict before the revisions
that open it.

Deposits are the one exception. A thousand take 500 MB, and most lie in a scratch file, so a reader still fetches one itself. That read no longer changes anything
of the port server: the file marks a value that it has lost, and the port's thread acts on the mark.

**Cost.** Each step copies one reference for each peer, and the status can be a quarter of a second old.

**The double reads.**

| read | test |
|---|---|
| `pending` came from a later status than `last_saved` | `test_a_status_counts_each_round_once_while_it_is_saved` |
| A pending refusal was dated from a queue's new end and its old forecast | `test_pending_rounds_are_dated_from_the_end_of_the_log_that_they_follow` |
| A reader of a damaged deposit could discard the one that had just replaced it | `test_a_reader_of_a_damaged_deposit_cannot_discard_the_one_that_replaces_it` |

`test_the_backend_answers_without_touching_the_port_server` takes the port server away, and then asks everything.
