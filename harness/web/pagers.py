"""The two ways to page, behind one interface, so that every outage is tested with each of them alone."""

import json
import re
import shutil
import socket
import threading
from contextlib import ExitStack, suppress

import httpx
import pytest

from harness.web.helpers import eventually, http
from harness.web.receiver import changes, receiving
from oddspan.api.watch import StatusWatch
from oddspan.launch.ports import Ports
from oddspan.paging import alertmanager, indexer, webhook

ALERTMANAGER = shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")


class Manager:
    """A real Alertmanager. It notifies a receiver of each alert by itself, at once."""

    def __init__(self, processes, folder):
        if not ALERTMANAGER:
            pytest.skip("this needs Alertmanager on PATH")
        self._processes, self._folder = processes, folder
        self._address = processes.enter_context(Ports()).prefer("127.0.0.1")
        self.url, self._hook = f"http://{self._address}", processes.enter_context(receiving())
        route = {"receiver": "hook", "group_by": ["..."], "group_wait": "0s", "group_interval": "1s"}
        hooks = [{"name": "hook", "webhook_configs": [{"url": self._hook.url}]}]
        (folder / "manager.yml").write_text(json.dumps({"route": route, "receivers": hooks}))

    def start(self):
        files = f"--config.file={self._folder}/manager.yml", f"--storage.path={self._folder}/manager"
        alone = f"--web.listen-address={self._address}", "--cluster.listen-address="
        self.process = self._processes.spawn([ALERTMANAGER, *files, *alone])
        eventually(lambda: self._get("status"))
        return self

    def firing(self, name="OddspanAlarm"):
        return [each for each in self._get("alerts") or () if each["labels"]["alertname"] == name]

    def notified(self, status):
        alerts = (alert for body in list(self._hook.accepted) for alert in body["alerts"])
        return [each for each in alerts if each["status"] == status]

    def _get(self, path):
        with suppress(httpx.TransportError):
            return http.get(f"{self.url}/api/v2/{path}").json()
        return None


class Line(ExitStack):
    """Forwards a port to a URL's, and keeps what is sent. If `cut` it hangs up, and if `mute` it hangs."""

    def __init__(self, url):
        super().__init__()
        self._to, self._listener = httpx.URL(url).port, socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self.cut = self.mute = False
        self.calls, self.sent = 0, bytearray()
        self.enter_context(self._listener)
        self.callback(self._listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        with suppress(OSError):
            while near := self.enter_context(self._listener.accept()[0]):
                is_mute, self.calls = self.mute, self.calls + 1
                with suppress(OSError):
                    if not is_mute:
                        far = self.enter_context(socket.create_connection(("127.0.0.1", self._to)))
                        self.callback(self._hang_up, near, far)
                        for ends in (near, far, self.sent), (far, near, bytearray()):
                            threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, target, kept):
        with suppress(OSError):
            while (data := source.recv(65536)) and not self.cut:
                kept += data
                target.sendall(data)
        self._hang_up(source, target)

    def _hang_up(self, *ends):
        """A socket that a thread is reading outlasts its `close`, and its server would wait for ever."""
        for each in ends:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


class ByWebhook:
    part = "webhook"

    def __init__(self, processes, folder):
        self.hook = processes.enter_context(receiving())
        self.line = processes.enter_context(Line(self.hook.url))

    def options(self, url=None):
        return {"webhook": url or self.line.url}

    def _told(self, *kinds):
        return [each[1] for each in changes(list(self.hook.accepted)) if each[0] in kinds and not each[3]]

    def paged(self):
        """The ids of the alarms for which somebody has been called."""
        return {*self._told("raised", "unsaved_raised")}

    def rises(self):
        """The severities with which that was."""
        told = (change for each in list(self.hook.accepted) for change in each["changes"])
        return {
            each["severity"] for each in told if each["change"].endswith("raised") and not each["shelved"]
        }

    def sensors(self):
        """The sensors that such calls have named."""
        told = (change for each in list(self.hook.accepted) for change in each["changes"])
        return {
            name for each in told if each["change"].endswith("raised") for name in each["sensors"]["names"]
        }

    def open(self):
        """Those of the ids for which somebody is still being called."""
        return self.paged() - {*self._told("acknowledged", "merged")}

    def saved(self):
        """Those that were told as saved."""
        return {*self._told("raised")}

    def calling(self):
        """The stations that have said that no rounds are saved, and have not taken it back."""
        last = {name: change for change, name, *_ in changes(list(self.hook.accepted))}
        return {name.split("-")[1] for name, change in last.items() if change == "not_saving"}


class ByAlertmanager:
    part = "alertmanager"

    def __init__(self, processes, folder):
        self.manager = Manager(processes, folder).start()
        self.line = processes.enter_context(Line(self.manager.url))

    def options(self, url=None):
        return {"alertmanagers": [url or self.line.url]}

    def _alarms(self):
        told = self.manager.firing() + self.manager.notified("firing")
        return [each["labels"] for each in told if "alarm" in each["labels"]]

    def paged(self):
        return {each["alarm"] for each in self._alarms()}

    def rises(self):
        return {int(each["severity"]) for each in self._alarms()}

    def sensors(self):
        told = (each for each in self.manager.notified("firing") if "alarm" in each["labels"])
        return {name for each in told for name in re.findall(r"\bS\d+", each["annotations"]["summary"])}

    def open(self):
        return {each["labels"]["alarm"] for each in self.manager.firing()}

    def saved(self):
        return {a["labels"]["alarm"] for a in self.manager.firing() if "unsaved" not in a["annotations"]}

    def calling(self):
        return {each["labels"]["station"] for each in self.manager.firing("OddspanNotSaving")}


@pytest.fixture(params=[ByWebhook, ByAlertmanager], ids=lambda kind: kind.part)
def pager(request, processes, tmp_path):
    return request.param(processes, tmp_path)


@pytest.fixture
def impatient(monkeypatch):
    """For stations in this process. No periodic turn at an Alertmanager can hide a missed page.

    An index still gets some seconds, or on a busy machine each alarm might go ahead as in a rebuild.
    """
    monkeypatch.setattr(indexer, "LAG_S", 5)
    monkeypatch.setattr(indexer, "STALL_S", 0.1)
    monkeypatch.setattr(StatusWatch, "TICK_S", 0.02)
    monkeypatch.setattr(webhook, "LAST_RETRY_S", 0.05)
    monkeypatch.setattr(alertmanager, "RETRY_S", 0.05)
    monkeypatch.setattr(alertmanager, "REFRESH_S", 3600)
