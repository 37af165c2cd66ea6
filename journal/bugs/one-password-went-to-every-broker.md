# One broker's password went to every broker

**Found by** a model testing the feed against the forms of public brokers.

**How it showed.** A site had a cloud's LoRaWAN server and its own Mosquitto, each with a user. The cloud's key went to the Mosquitto in the clear, every two seconds. No setting gave each its own.

**Cause.** The password was a property of the feed, and every broker with a user got it. The same held for a password in a URL that `up` handed on, and for a broker to which only a revision had given a user.

**Fix.** `feed/passwords.py` binds each password to a scheme, a host and a port when the feed starts, from the command line and this machine's copy of the site. The file can have a line for each login. One password for several brokers is refused.

**Cost.** A site whose brokers share a password must write it once for each.

**Tests.** `tests/feed/test_passwords.py`.
