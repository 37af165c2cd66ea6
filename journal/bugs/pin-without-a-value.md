# A pinned sensor had no value in exact rounds

**Found by** a model that checked the promises.

**How it showed.** A sensor that was pinned while a schedule was announced lacked its value for up to a dozen rounds.

**Cause.** A gateway takes no new plan in those rounds, so the value needs a pass of its own. The stations asked for one only with time for two, as a pass can lose readings and so reopen the verdict.

**Fix.** They keep the verdict that they had before that pass, and use it if the pass leaves them with a worse one. So time for one pass is enough.

**Cost.** Each such round takes a further pass. On 600 sensors its verdict came after 22 s in place of 8 s.

**Tests.** `test_a_sensor_that_is_pinned_while_a_schedule_is_announced_has_its_values` and `test_a_pin_is_fetched_in_the_last_pass_and_that_costs_no_reading`.

**Still open.** `test_a_pin_that_the_mesh_has_forgotten_has_its_value_though_the_answers_come_late`. There the Answers come after 25 s, and a pass takes 4.5 s.
Asking all the same was tried: the value would come after 29.55 s, and the verdict must be made by 29.4 s to be saved in its round. So that round can have its value or its deadline, but not both.
