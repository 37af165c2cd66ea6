"""Following an MQTT topic into the spool.

The session outlasts the connection, and a message is acknowledged only once the spool has synced it. So the
broker keeps what the feed has not, and what comes twice counts once.
"""

import ssl
import threading
import time
import zlib
from collections import deque
from collections.abc import Callable
from typing import Any, Final, NamedTuple

from paho.mqtt.client import Client, ConnectFlags, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion, MQTTProtocolVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode

from oddspan.feed.notices import Notices
from oddspan.feed.sources import Broker, FeedOptions, tls_context
from oddspan.feed.spool import FeedSpool, Layer, Piece

KEEPALIVE_S: Final = 15
RETRY_S: Final = 2.0
WAIT_S: Final = 0.2
LULL_S: Final = 0.002
BURST_S: Final = 0.5
STEP_MESSAGES: Final = 20_000
_FOR_EVER: Final = 2**32 - 1
_MOST_IN_FLIGHT: Final = 2**16 - 1
"""A broker drops what it can neither send nor queue, and a large site's round is one burst."""


class _Arrival(NamedTuple):
    """The client's own message is many times larger."""

    piece: Piece
    connection: int
    number: int
    """It means nothing on a later connection."""
    qos: int


class MqttSource:
    """The client's thread only queues messages and notes troubles. `wake` is called there."""

    due_s = 0.0

    def __init__(
        self,
        broker: Broker,
        options: FeedOptions,
        layer: Layer,
        spool: FeedSpool,
        notices: Notices,
        wake: Callable[[], None],
    ) -> None:
        self._broker, self._options, self._layer = broker, options, layer
        self._spool, self._notices, self._wake = spool, notices, wake
        self._arrived: deque[_Arrival] = deque()
        self._spooled: deque[_Arrival] = deque()
        self._unacknowledged = 0
        self._connection = 0
        self._trouble: str | None = None
        self._doubts: set[str] = set()
        self._too_new = self._had_session = False
        self._connect(MQTTProtocolVersion.MQTTv5)

    def _connect(self, version: MQTTProtocolVersion) -> None:
        broker, is_5 = self._broker, version == MQTTProtocolVersion.MQTTv5
        # Each topic has a session of its own, or an earlier one's subscription would live on in it.
        topic = zlib.crc32(broker.topic.encode(), self._layer)
        name = f"oddspan{self._spool.state.name << 16 ^ topic:016x}"
        client = Client(
            CallbackAPIVersion.VERSION2, name, None if is_5 else False, None, version, manual_ack=True
        )
        client.on_connect, client.on_subscribe = self._on_connect, self._on_subscribe
        client.on_message = self._on_message
        if broker.user:
            client.username_pw_set(broker.user, broker.password or self._options.password)
        if broker.scheme == "mqtts":
            client.tls_set_context(tls_context(self._options))
        session: dict[str, Any] = {}
        if is_5:
            properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
            properties.SessionExpiryInterval, properties.ReceiveMaximum = _FOR_EVER, _MOST_IN_FLIGHT
            session = {"clean_start": False, "properties": properties}
        client.connect_async(broker.host, broker.port, KEEPALIVE_S, **session)
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._run, args=(client,), name="mqtt", daemon=True)
        self._thread.start()

    def _run(self, client: Client) -> None:
        """The client's own thread would end at an error that it does not expect, and tell nobody."""
        while True:
            try:
                client.reconnect()
                while not (client.loop(LULL_S if self._unacknowledged else WAIT_S) or self._closing.is_set()):
                    self._acknowledge(client)
            except ssl.SSLCertVerificationError as error:
                self._trouble = (
                    f"the broker's certificate is not trusted: {error.verify_message}; see --ca-file"
                )
            except Exception as error:
                self._trouble = f"cannot reach the broker: {getattr(error, 'strerror', None) or error}"
            self._connection += 1
            self._trouble = self._trouble or "the connection to the broker was lost"
            if self._closing.wait(RETRY_S):
                client.disconnect()
                return

    def _acknowledge(self, client: Client) -> None:
        while self._spooled:
            _, connection, number, qos = self._spooled.popleft()
            self._unacknowledged -= 1
            if connection == self._connection:
                client.ack(number, qos)

    def poll(self) -> bool:
        """Returns whether it has more to give at once."""
        if self._too_new:
            self.close()
            self._too_new, self._trouble = False, None
            self._connect(MQTTProtocolVersion.MQTTv311)
        self._notices.state(self, self._trouble and f"{self._broker}: {self._trouble}")
        while self._doubts:
            self._notices.warn(f"{self._broker}: {self._doubts.pop()}")
        self._await_lull()
        arrived = [self._arrived.popleft() for _ in range(min(len(self._arrived), STEP_MESSAGES))]
        with self._spool.transaction():
            for each in arrived:
                self._spool.add(each.piece)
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

    def _on_message(self, client: Client, _: object, message: MQTTMessage) -> None:
        self._unacknowledged += 1
        piece = Piece(self._layer, message.topic, 0, 1, bytes(message.payload))
        self._arrived.append(_Arrival(piece, self._connection, message.mid, message.qos))
        if not message.qos:
            self._doubts.add("messages come with QoS 0, which are lost while the feed is away; use QoS 1")
        if len(self._arrived) == 1:
            self._wake()

    def _on_connect(
        self, client: Client, _: object, flags: ConnectFlags, reason: ReasonCode, __: object
    ) -> None:
        self._too_new = (
            reason == "Unsupported protocol version" and client.protocol == MQTTProtocolVersion.MQTTv5
        )
        if reason.is_failure:
            self._trouble = f"the broker refuses the connection: {str(reason).lower()}"
            return
        if self._had_session and not flags.session_present:
            self._doubts.add(
                "the broker has forgotten the feed, and any messages for it; turn its persistence on"
            )
        self._had_session = True
        client.subscribe(self._broker.topic, qos=1)

    def _on_subscribe(
        self, client: Client, _: object, mid: int, reasons: list[ReasonCode], __: object
    ) -> None:
        refusals = (str(reason).lower() for reason in reasons if reason.is_failure)
        self._trouble = next((f"the broker refuses the topic: {each}" for each in refusals), None)
