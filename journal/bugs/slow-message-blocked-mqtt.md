# A message that took over 30 s on the line blocked all later ones

**Found by** a model testing the clients.

**How it showed.** A logger's stored records never arrived over a line of 128 kbit/s.

**Cause.** The answer to the client's ping waited behind the message, so the client hung up, and the broker began again.

**Fix.** Any byte is a sign of life. The feed asks for one after 15 s of silence, and the protocol's own keep-alive is 20 minutes.

**Cost.** A broker notices a feed that has vanished later.

**Test.** `test_a_message_may_take_longer_on_the_line_than_the_broker_may_be_silent`.

**Attempts that failed.** None.
