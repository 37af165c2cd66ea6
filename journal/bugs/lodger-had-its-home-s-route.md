# A lodger was shown with a route that it did not use

**Found by.** A model testing the mesh.

**How it showed.** A cut-off sensor was served by the next gateway. `routes`, `missing` and `links` gave the dead route that its
own gateway went on offering.

**Cause.** A sensor's chart was chosen by its home.

**Fix.** A chart names its lodgers, and they go by it. So do their batteries' forecasts.

**Cost.** A question about one mesh also reads its neighbours' deposits.

**Test.** `test_a_foreign_sensors_route_leads_to_the_gateway_that_serves_it`.

**Attempts that failed.** None.

**The finder's own scene is another case.** A trace of both gateways showed that its sensor is never a guest or a lodger. Its remaining links
lead into its own mesh, whose gateway covers it by the backups or the fallback, and fetches its history. `routes` gives the route that the
sensor truly holds, with a loss of 100% on the first hop. It keeps that seat until the shift ends, as only the trunk and the backups are mended.
