# After signing out, the dashboard went on as that user at the next station

**Found by** a model using the dashboard.

**How it showed.** With its own station down, the page moved to another, at which the tab had signed in before.

**Cause.** A browser keeps a tab's token for each station's address, and only one was forgotten.

**Fix and cost.** The page tells the station that it moves to to forget its token too. A third station's stays until the tab is closed, as no page can reach another address's storage.

**Test.** `test_signing_out_holds_at_a_station_where_the_tab_had_signed_in_before`.
