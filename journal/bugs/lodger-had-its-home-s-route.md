# A lodger was shown with a route that it did not use

**Found by.** A model testing the mesh.

**How it showed.** A sensor had been served by the next gateway for 200 rounds. `routes`, `missing` and `links` gave the dead route that its
own gateway went on offering.

**Cause.** A sensor's chart was chosen by its home.

**Fix.** A chart names its lodgers, and they go by it. So do their batteries' forecasts.

**Cost.** A question about one mesh also reads its neighbours' deposits.

**Test.** `test_a_lodgers_route_leads_to_the_gateway_that_serves_it`.

**Attempts that failed.** None.
