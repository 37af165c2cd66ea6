# A station of 0.4.0 refuses the resets of newer clients

**Found by** a model testing a rolling upgrade.

**How it shows.** The new `oddspan reset` asks a station that is not upgraded yet, and gets 422, "notes is not a known field". Nothing is reset.
The new dashboard sends that field with acknowledgements and resets too, so the same awaits a page that has moved over to such a station.

**Cause.** Clients now say which list their operator saw, so that no action covers an unseen change. 0.4.0 knows that field only in a shelving.

**Not fixed.** Leaving the field out gives up that exactness at every station, and a second try without it would be code for old stations alone.
The refusal changes nothing and ends with the upgrade, so the changelog has a step: meanwhile, acknowledge and reset at an upgraded station.

**Test.** None, as it takes a station of 0.4.0.
