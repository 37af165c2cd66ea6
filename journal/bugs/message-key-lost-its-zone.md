# A message's `time_utc` was read as local time

**Found by** a model testing the feed.

**How it showed.** With `time_zone = "+02:00"`, its records were saved two hours early. So was a bare line whose time ended in `,000Z`.

**Cause.** A message's cells were given fixed headings, which dropped what their keys said. And the comma in the time was taken for a further cell.

**Fix.** Each cell keeps its key as its heading, so a message means what the same table would. A comma between seconds and a fraction with a zone is part of the time.

**Cost.** None.

**Test.** `test_a_message_s_own_zone_goes_before_the_site_s`.
