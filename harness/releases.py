"""Later releases, made from this one."""

import re
import shutil
from pathlib import Path

import oddspan
from oddspan.net.admission import PROTOCOL_VERSION

GROWN = {"protocol/messages.py": ("GatewayToStation", "StationToGateway"), "log/messages.py": ("Heartbeat",)}
FIELD = "    news: list[int] = msgspec.field(default_factory=lambda: [1])\n"


def later_release(folder, ahead):
    """The PYTHONPATH of a later protocol version, whose reports, replies and beats have a new field."""
    copy = folder / f"release-{ahead}" / "oddspan"
    if not copy.exists():
        shutil.copytree(Path(oddspan.__file__).parent, copy)
        before, after = (copy / "net/admission.py").read_text().split(f"Final = {PROTOCOL_VERSION}\n")
        (copy / "net/admission.py").write_text(f"{before}Final = {PROTOCOL_VERSION + ahead}\n{after}")
        for file, names in GROWN.items():
            text = (copy / file).read_text()
            for name in names:
                body = re.search(rf"class {name}\(.*?\n(?=\n    def |\n    @|\n\n\S|\Z)", text, re.DOTALL)[0]
                text = text.replace(body, body + FIELD)
            (copy / file).write_text(text.replace("\nfrom msgspec", "\nimport msgspec\nfrom msgspec", 1))
    return copy.parent
