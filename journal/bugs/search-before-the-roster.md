# The dashboard's search threw an error before the roster had loaded

**Found by** a model testing the clients.

**How it showed.** A change of address while the page loaded gave a script error. The page went on working.

**Cause and fix.** `find.js` took the roster for granted. It now offers no names until there is one, at no cost.

**Test.** `test_the_address_and_the_search_may_change_before_the_roster_has_come`. No attempt failed.
