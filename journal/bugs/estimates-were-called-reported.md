# Estimates of batteries were labelled "reported"

**Found by.** A model testing the dashboard in a browser.

**How it showed.** Mesh health gave a sensor 12.6 years, and the Batteries tab 3.2. "Reported" stood beside figures that no sensor had sent.

**Cause.** The tab gives the worst case that the reports allow, and Mesh health the life that the meters expect. Neither said so, and the
label was the name of a field.

**Fix.** The tab and `oddspan batteries` say "at the earliest", "at least" and "estimated from reports". The tab says why Mesh health
differs.

**Cost.** None.

**Test.** An assertion in `test_the_batteries_are_exported_with_the_pages_token`.

**Attempts that failed.** None.
