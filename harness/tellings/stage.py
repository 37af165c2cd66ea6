"""A real feed and a real station's services in one process, with a made-up log between them."""

import shutil
import time
from contextlib import ExitStack, closing
from datetime import UTC, datetime

from msgspec import structs
from typer.testing import CliRunner

from harness.archives import save_medians
from harness.feeds import Bench
from harness.web.fake import Cluster
from harness.web.helpers import http
from harness.web.receiver import receiving
from oddspan.archive.notes import medians_id
from oddspan.cli.main import app
from oddspan.log.revisions import notes_of

PATIENCE_S = 60
LOOK_S = 0.02
"""The station's tick, as long as a stage stands."""


class _Bench(Bench):
    """Beside a mesh, the fed rounds are notes."""

    @property
    def rounds(self):
        return [each for each, is_late in self.saved if each.in_turn or not is_late]

    @property
    def late(self):
        return [each for each, is_late in self.saved if is_late and not each.in_turn]


class Stage(ExitStack):
    """The station's clock is the feed's, which stands still unless it is set."""

    def __init__(self, site, folder, now_s):
        super().__init__()
        self.hook = self.enter_context(receiving())
        self.bench = self.enter_context(closing(_Bench(folder / "feed", site, now_s=now_s, connects=False)))
        self.log = self.enter_context(
            closing(Cluster(site, folder, 1, webhook=self.hook.url, real_time=True))
        )
        self.url, self._station_folder = self.log.urls[0], self.log.options[0].folder
        self.log.backends[0].clock_error_s = lambda: time.time() - self.bench.now_s - 0.5
        self.log.backends[0].start_time = lambda: datetime.fromtimestamp(now_s, UTC)
        self.log.backends[0].revise = self._revise_on_request
        self.log.start(0)
        self._handed, self._feed_folder, self._backup_folder = 0, folder / "feed", folder / "backup"
        self._tell_revisions()

    def _tell_revisions(self):
        history = self.log.history
        self.bench.history = history.of_feed if history.site.has_sides else history

    def revise(self, files, saved_ms):
        log = self.log
        with log._lock:
            log.history = log.history.then(
                revision := structs.replace(log.history.draft(files), saved_ms=saved_ms)
            )
            for note_id, body in notes_of(revision):
                log.save_note(body, note_id)
        self._tell_revisions()

    async def _revise_on_request(self, files, base, comment, operator, bar, saved_ms):
        self.revise(files, saved_ms)

    def feed(self, seconds=0, medians_first=False):
        """The feed does all that it can, now and after so long, and the log saves that.

        In a backlog the medians overtake the verdicts, and the station works on what it has meanwhile.
        """
        bench = self.bench
        bench.run(seconds)
        if bench.lacks_revisions:
            return
        bench.save()
        new, self._handed = bench.saved[self._handed :], len(bench.saved)
        for number, (verdict, is_late) in enumerate(new):
            if medians_first and number == len(new) // 2:
                self._save_medians()
                self.settle()
            if is_late:
                self.log.save_late(verdict)
            else:
                self.log.save(verdict.numbered(self.log.tip.rounds))
        self._save_medians()

    def _save_medians(self):
        bench, receipts = self.bench, []
        while True:
            with bench.spool.transaction():
                due = bench.spool.medians.exchange(bench.history, bench.voice, receipts, bench.now_s)
            if not due:
                return
            save_medians(self.log, [x for x in due if not self.log.backends[0].note(medians_id(x))])
            receipts = [each.digest for each in due]

    def get(self, route, **query):
        """It waits out the 503 of a station that is still reading its log."""
        given_up_s = time.monotonic() + PATIENCE_S
        while (answer := http.get(f"{self.url}/api/{route}", params=query)).status_code == 503:
            assert time.monotonic() < given_up_s, f"/api/{route} keeps answering {answer.text}"
            time.sleep(LOOK_S)
        return answer.raise_for_status().json()

    def settle(self, is_done=lambda: True, looks=3):
        """Until the station adds nothing more to the log, or has not been done for so many idle `looks`.

        A look waits for the threads of the alarms and of the archive, so it is as slow as their work is.
        """
        idle, tip = 0, None
        while idle < looks and not (idle >= 3 and is_done()):
            time.sleep(LOOK_S)
            self.get("archive", since="2100-01-01")
            self.get("alarms", limit=1)
            idle, tip = idle + 1 if tip == self.log.tip else 0, self.log.tip

    def restart_station(self, keeps_caches=True):
        self.log.stop(0)
        if not keeps_caches:
            shutil.rmtree(self._station_folder, ignore_errors=True)
        self.log.start(0)

    def back_up(self):
        log = self.log
        log.stop(0)
        self._backup = (
            self.bench.backup(),
            [*log.entries],
            [*log.notes],
            log.late,
            log.fed,
            log.tip,
            log.history,
        )
        self._station_folder.mkdir(exist_ok=True)
        shutil.copytree(self._station_folder, self._backup_folder)
        log.start(0)

    def restore(self):
        log = self.log
        log.stop(0)
        fed, log.entries, log.notes, log.late, log.fed, log.tip, log.history = self._backup
        self.bench.restore(fed)
        self._handed, log.last_loss, log.kept = len(self.bench.saved), self.bench.losses, log.tip.size
        shutil.rmtree(self._station_folder, ignore_errors=True)
        self._backup_folder.rename(self._station_folder)
        log.start(0)

    def recover(self, *options):
        """With the real command."""
        bench = self.bench
        bench.run()
        arguments = "recover-revisions", str(self._feed_folder), "--to", self.url, "--yes", *options
        done = CliRunner().invoke(app, arguments, catch_exceptions=False)
        assert done.exit_code == 0, done.output
