# New routes dropped the medians that a sensor had not sent

A model reading the code suspected it. When a host starts with another survey or firmware, each node keeps only the listed fields of its flash, and the medians were not listed. Up to a day of them went.

They and the gateway's ledger are now listed. `test_new_routes_leave_a_sensor_its_medians_and_a_gateway_its_ledger` shows it.
