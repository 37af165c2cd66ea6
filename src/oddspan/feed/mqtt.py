"""Following an MQTT topic into the spool.

The session outlasts the connection, and a message is acknowledged only once the spool has synced it. So the
broker keeps what the feed has not, and what comes twice counts once. The spool knows each session. One whose
source is no longer given is emptied, and then ended.
"""

import math
import select
import ssl
import threading
import time
import zlib
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, Final, NamedTuple

from paho.mqtt.client import Client, ConnectFlags, MQTTMessage, topic_matches_sub
from paho.mqtt.enums import CallbackAPIVersion, MQTTErrorCode, MQTTProtocolVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode
from paho.mqtt.subscribeoptions import SubscribeOptions

from oddspan.errors import UserError
from oddspan.feed.claims import SourceClaims
from oddspan.feed.notices import Notices
from oddspan.feed.passwords import Passwords
from oddspan.feed.sources import Wiring, tls_context
from oddspan.feed.spool import MESSAGE, FeedSpool, Layer, Piece, Session
from oddspan.settings.brokers import Broker

KEEPALIVE_S: Final = 1200
"""The client gives up on a ping after so long, though its answer may only wait behind a long message."""
SILENCE_S: Final = 15.0
"""So the feed itself asks for a sign of life after so long without a byte, and waits as long again."""
RETRY_S: Final = 2.0
EMPTY_S: Final = 3.0
"""A queue that has given nothing for so long is empty."""
WAIT_S: Final = 0.2
LULL_S: Final = 0.002
BURST_S: Final = 0.5
STEP_MESSAGES: Final = 20_000
_FOR_EVER: Final = 2**32 - 1
_MOST_IN_FLIGHT: Final = 2**16 - 1
"""A broker drops what it can neither send nor queue, and a large site's round is one burst."""
_UNUSED_TOPIC: Final = "oddspan/none"
_MAY_LACK_5: Final = None, "unsupported protocol version"
_BROKEN: Final = "the connection was lost; a crashed broker, or a second client with this id, costs messages"
_FORGOTTEN: Final = "the broker has forgotten the feed, and any messages for it; turn its persistence on"


class _Arrival(NamedTuple):
    """The client's own message is many times larger."""

    piece: Piece | None
    connection: int
    number: int
    """It means nothing on a later connection."""
    qos: int


def mqtt_sources(
    wiring: Wiring, passwords: Passwords, spool: FeedSpool, notices: Notices, wake: Callable[[], None]
) -> list["MqttSource"]:
    topics = wiring.topics
    given = {key: broker for key, (broker, _) in topics.items()}
    with spool.transaction():
        sessions = [_session(spool, *key, given, name) for key, (_, name) in topics.items()]
        for session, key in zip(sessions, topics, strict=True):
            session.declared = wiring.names_at(*key)
        # To end a former session under a name in use would end that one. 0.5.0 could leave such twins.
        in_use = {(each.name, _broker(each)[1:3]) for each in sessions}
        former = [x for x in spool.state.sessions if (x.name, _broker(x)[1:3]) not in in_use]
        spool.state.sessions = [*former, *sessions]
    sources = [
        MqttSource(broker, session, _narrower(session, sessions), wiring, passwords, spool, notices, wake)
        for session, broker in zip(sessions, given.values(), strict=True)
    ]
    successors, every = [*sources], spool.state.sessions
    for session in former:
        old, others = _broker(session), _narrower(session, every)
        if same := next((each for each in given.values() if each[:3] == old[:3]), None):
            old = same._replace(topic=old.topic)
            sources.append(
                MqttSource(old, session, others, wiring, passwords, spool, notices, wake, successors)
            )
    return sources


def _broker(session: Session) -> Broker:
    broker = Broker.of(session.source)
    assert broker
    return broker


def _narrower(session: Session, among: list[Session]) -> list[str]:
    """A message belongs to the narrower topic, as when the temperatures' lies under the readings'."""
    own, others = _broker(session), (_broker(each) for each in among if each.layer != session.layer)
    topics = (each.filter for each in others if each[:3] == own[:3])
    return [each for each in topics if _lies_within(each, own.filter) and not _lies_within(own.filter, each)]


def _lies_within(inner: str, outer: str) -> bool:
    """A last `#` stands for one level, and for more than the other has."""
    samples = (inner.replace("#", "/".join("+" * count)) for count in (1, 2 + outer.count("/")))
    return all(topic_matches_sub(outer, each.replace("+", "\0")) for each in samples)


def _session(
    spool: FeedSpool, layer: Layer, source: str, given: dict[tuple[Layer, str], Broker], name: str | None
) -> Session:
    """Each topic has its own, or an earlier one's subscription would live on in it."""
    state, broker = spool.state, given[layer, source]

    def name_of(text: str) -> str:
        return f"oddspan{state.name << 16 ^ zlib.crc32(text.encode(), layer):016x}"

    known = [each for each in state.sessions if (each.layer, each.source) == (layer, source)]
    if own := next((each for each in known if name in (None, each.name)), None):
        return own
    own = Session(name or name_of(broker.topic), layer, source)
    for other in [each for each in state.sessions if each.name == own.name]:
        if not (theirs := given.get((Layer(other.layer), other.source))):
            state.sessions.remove(other)  # Its source has changed, but not its name.
            own.former_topics = sorted({*other.former_topics, _broker(other).topic} - {broker.topic})
        elif theirs.host == broker.host and (theirs.port == broker.port or theirs.user != broker.user):
            own.name = name_of(source)  # A broker admits one client of a name.
    if same := next((each for each in known if each.name == own.name), None):
        return same
    state.sessions.append(own)
    return own


class MqttSource:
    """The client's thread only queues messages and notes troubles. `wake` is called there.

    It passes over the topics of `others`. If it has `successors`, it only empties its session and ends it.
    """

    due_s = 0.0

    def __init__(
        self,
        broker: Broker,
        session: Session,
        others: Sequence[str],
        wiring: Wiring,
        passwords: Passwords,
        spool: FeedSpool,
        notices: Notices,
        wake: Callable[[], None],
        successors: Sequence["MqttSource"] = (),
    ) -> None:
        self._broker, self._session, self._others = broker, session, others
        self._spool, self._notices, self._wake, self._successors = spool, notices, wake, successors
        self._options, self._passwords, self._claims = wiring.options, passwords, SourceClaims(wiring)
        self._arrived: deque[_Arrival] = deque()
        self._spooled: deque[_Arrival] = deque()
        self._unacknowledged = self._connection = 0
        self._trouble: str | None = None
        self._refusal: str | None = None
        self._doubts: set[str] = set()
        self._avoids_5 = self._is_connected = self._is_resumed = self._has_ended = False
        self._begun, self.is_subscribed = session.begun, False
        self._subscribe_s = math.inf
        """When it next asks for its topic, as a broker's rules may change after a refusal."""
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._run, name="mqtt", daemon=True)
        self._thread.start()

    def poll(self) -> bool:
        """Returns whether it has more to give at once."""
        self._notices.state(self, self._trouble and f"{self._broker}: {self._trouble}")
        while self._doubts:
            self._notices.report(f"{self._broker}: {self._doubts.pop()}")
        self._await_lull()
        arrived = [self._arrived.popleft() for _ in range(min(len(self._arrived), STEP_MESSAGES))]
        with self._spool.transaction():
            for piece in filter(None, (each.piece for each in arrived)):
                self._spool.add(self._claims.stamped(piece, self._session.declared))
            self._session.begun = self._begun
            if self._has_ended and self._session in self._spool.state.sessions:
                self._spool.state.sessions.remove(self._session)
        self._spooled.extend(arrived)
        return len(arrived) == STEP_MESSAGES

    def _await_lull(self) -> None:
        """A burst is taken whole. In slices, each of them costs a sync and a rewrite of its round."""
        count, until_s = 0, time.monotonic() + BURST_S
        while count < len(self._arrived) and time.monotonic() < until_s:
            count = len(self._arrived)
            time.sleep(LULL_S)

    def close(self) -> None:
        self._closing.set()
        self._thread.join()

    # On the client's thread

    def _run(self) -> None:
        """The client's own thread would end at an error that it does not expect, and tell nobody."""
        while not all(each.is_subscribed for each in self._successors):
            if self._closing.wait(WAIT_S):
                return
        while not self._has_ended:
            if self._attempt(not self._avoids_5) and not self._closing.is_set():
                self._attempt(False)
            if self._closing.wait(RETRY_S if self._trouble else 0):
                return

    def _attempt(self, is_5: bool) -> bool:
        """One connection. Returns whether the broker may lack MQTT 5, which some say only by hanging up.

        That is not remembered. A proxy hangs up too, and 3.1.1 lets a broker drop more of a burst.
        """
        self._is_connected, self._refusal, trouble, client = False, None, None, None
        try:
            trouble = self._converse(client := self._connected(is_5))
        except ssl.SSLCertVerificationError as error:
            trouble = f"the broker's certificate is not trusted: {error.verify_message}; see --ca-file"
        except (OSError, UserError) as error:
            trouble = f"cannot reach the broker: {getattr(error, 'strerror', None) or error}"
        except Exception as error:
            trouble, self._avoids_5 = f"cannot read what the broker sends: {error!r}", self._is_connected
        if client:
            client.disconnect()
        self._connection += 1
        if is_5 and client and not (self._is_connected or self._has_ended) and self._refusal in _MAY_LACK_5:
            return True
        self._trouble = f"the broker refuses the connection: {self._refusal}" if self._refusal else trouble
        return False

    def _connected(self, is_5: bool, clean: bool = False) -> Client:
        """Each attempt has a new client, and so takes up a certificate that has been renewed."""
        broker = self._broker
        version = MQTTProtocolVersion.MQTTv5 if is_5 else MQTTProtocolVersion.MQTTv311
        name = self._session.name
        client = Client(
            CallbackAPIVersion.VERSION2, name, None if is_5 else clean, None, version, manual_ack=True
        )
        client.on_connect, client.on_subscribe = self._on_connect, self._on_subscribe
        client.on_message = self._on_message
        if broker.user:
            client.username_pw_set(broker.user, self._passwords.of(broker))
        if broker.scheme == "mqtts":
            client.tls_set_context(tls_context(self._options))
        session: dict[str, Any] = {}
        if is_5:
            properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
            properties.SessionExpiryInterval = 0 if clean else _FOR_EVER
            properties.ReceiveMaximum = _MOST_IN_FLIGHT
            session = {"clean_start": clean, "properties": properties}
        client.connect(broker.host, broker.port, KEEPALIVE_S, **session)
        return client

    def _converse(self, client: Client) -> str | None:
        """Until the connection ends. Returns why, if that is a trouble."""
        heard_s, asked = time.monotonic(), False
        while not self._closing.is_set():
            line, wait_s = client.socket(), LULL_S if self._unacknowledged else WAIT_S
            if line and (getattr(line, "pending", int)() or select.select([line], [], [], wait_s)[0]):
                heard_s, asked = time.monotonic(), False
            outcome, silent_s = client.loop(0), time.monotonic() - heard_s
            if outcome == MQTTErrorCode.MQTT_ERR_PROTOCOL and self._is_connected:
                # The client refuses some properties that a message may have. MQTT 3.1.1 carries none.
                self._avoids_5 = True
                return "a message from the broker cannot be read"
            if outcome or silent_s > 2 * SILENCE_S:
                if self._is_connected:
                    self._doubts.add(_BROKEN)
                elif self._broker.scheme == "mqtts":
                    return "the connection to the broker was lost; it may refuse the client's certificate"
                return "the connection to the broker was lost"
            self._acknowledge(client)
            if self._is_connected and time.monotonic() >= self._subscribe_s:
                self._subscribe(client)
            if silent_s > SILENCE_S and not asked:
                asked = bool(client.unsubscribe(_UNUSED_TOPIC))
            if silent_s > EMPTY_S and self._is_connected and not self._unacknowledged:
                if self._successors:
                    self._end(client)
                    return None
                if self._avoids_5:
                    self._avoids_5 = False
                    return None
        return None

    def _end(self, client: Client) -> None:
        client.disconnect()
        self._is_connected = False
        last = self._connected(client.protocol == MQTTProtocolVersion.MQTTv5, clean=True)
        until_s = time.monotonic() + SILENCE_S
        while not (self._is_connected or last.loop(WAIT_S) or time.monotonic() > until_s):
            pass
        last.disconnect()
        self._has_ended = self._is_connected

    def _acknowledge(self, client: Client) -> None:
        while self._spooled:
            _, connection, number, qos = self._spooled.popleft()
            self._unacknowledged -= 1
            if connection == self._connection:
                client.ack(number, qos)

    def _on_message(self, client: Client, _: object, message: MQTTMessage) -> None:
        topic = message.topic
        self._unacknowledged += 1
        # MQTT 3.1.1 sends each retained message again at each subscription.
        is_old = message.retain and self._is_resumed and client.protocol != MQTTProtocolVersion.MQTTv5
        is_own = not (is_old or any(topic_matches_sub(each, topic) for each in self._others))
        piece = Piece(self._session.layer, topic, MESSAGE, 1, bytes(message.payload), self._session.source)
        self._arrived.append(_Arrival(piece if is_own else None, self._connection, message.mid, message.qos))
        if not message.qos:
            self._doubts.add("messages come with QoS 0, which are lost while the feed is away; use QoS 1")
        if len(self._arrived) == 1:
            self._wake()

    def _on_connect(
        self, client: Client, _: object, flags: ConnectFlags, reason: ReasonCode, __: object
    ) -> None:
        if reason.is_failure:
            self._refusal = str(reason).lower()
            return
        self._is_connected, self._trouble = True, None
        self._is_resumed = self._begun and flags.session_present
        if self._successors:
            client.unsubscribe([self._broker.topic, *self._session.former_topics])
            return
        if self._begun and not flags.session_present:
            self._doubts.add(_FORGOTTEN)
        self._subscribe(client)

    def _subscribe(self, client: Client) -> None:
        self._subscribe_s = math.inf
        if client.protocol == MQTTProtocolVersion.MQTTv5:
            once = SubscribeOptions(qos=1, retainHandling=SubscribeOptions.RETAIN_SEND_IF_NEW_SUB)
            client.subscribe(self._broker.topic, options=once)
        else:
            client.subscribe(self._broker.topic, qos=1)

    def _on_subscribe(
        self, client: Client, _: object, mid: int, reasons: list[ReasonCode], __: object
    ) -> None:
        refusals = (str(reason).lower() for reason in reasons if reason.is_failure)
        self._trouble = next((f"the broker refuses the topic: {each}" for each in refusals), None)
        self.is_subscribed = not self._trouble
        self._begun |= self.is_subscribed
        if not self.is_subscribed:
            self._subscribe_s = time.monotonic() + RETRY_S
        if self.is_subscribed and self._session.former_topics:
            client.unsubscribe(self._session.former_topics)
