"""The site's revisions: reading them, and saving the next."""

import asyncio
from typing import Any, Final

from fastapi import APIRouter, HTTPException, Response
from pydantic import AwareDatetime, Base64Bytes, BaseModel, ConfigDict, Field

from oddspan.api.backend import Conflict
from oddspan.api.models import Preview, Problem, Revision
from oddspan.site.files import FileName, SiteFiles
from oddspan.site.history import History
from oddspan.web.access import Admitted, admitted, confirm
from oddspan.web.actions import UNKNOWN, Signed, saving
from oddspan.web.service import Station, WebService, answer

router = APIRouter(prefix="/api/revisions")

SAVE_TIMEOUT_S: Final = 50.0
"""A large site takes a while to check, and its files go through the log in many pieces."""
_TAKEN: Final[dict[int | str, dict[str, Any]]] = {
    409: {"model": Problem, "description": "`base` is outdated"}
}


class SiteFile(Response):
    media_type = "application/octet-stream"


class Folder(BaseModel):
    model_config = ConfigDict(extra="forbid")

    folder: str = Field(max_length=255, description="The folder's name, for a site that gives itself none")
    files: dict[FileName, Base64Bytes] = Field(description="Each compressed with zlib")

    @property
    def site_files(self) -> SiteFiles:
        return SiteFiles(self.folder, self.files)


class Proposal(Folder, Signed):
    base: int = Field(ge=0, description="The revision that these files were compared with")
    first_saved: AwareDatetime | None = Field(
        None,
        description="For a revision that a restore has lost. A feed's records go by it from that time on",
    )


@router.get("", response_model=list[Revision])
async def revisions(station: Station) -> Response:
    """Every saved revision, from 0."""
    return answer(await station.revision_views((await _history(station)).revisions))


@router.get("/{number}/{file}", response_class=SiteFile, responses=UNKNOWN)
async def revision_file(station: Station, number: int, file: FileName) -> Response:
    """One file of a revision, as it was given."""
    files = (await station.history_with(number)).revisions[number].files
    if file not in files.packed:
        raise HTTPException(404, f"revision {number} has no {file}")
    return SiteFile(await asyncio.to_thread(files.content, file))


@router.post("/preview", response_model=Preview)
async def preview(station: Station, request: Folder) -> Response:
    """How these files differ from the latest revision. Nothing is saved."""
    await confirm(station)
    history = await _history(station)
    changes, base = await station.previews.changes(history, request.site_files), history.revisions[-1]
    return answer(Preview(base.number, base.comment, list(changes)))


@router.post("", response_model=Revision, responses=_TAKEN)
async def revise(station: Station, request: Proposal) -> Response:
    """Saves the files as the revision after `base`, unless there is one. It is safe to send again."""

    async def repeated() -> bool:
        after = (await _history(station)).revisions[request.base + 1 :]
        return any(
            (each.files, each.comment) == (request.site_files, request.comment)
            and admitted.get().may_have_signed(request.operator, each.operator)
            for each in after[:1]
        )

    async def save(caller: Admitted) -> None:
        operator = caller.signature(request.operator)
        saved_ms = round(1000 * request.first_saved.timestamp()) if request.first_saved else None
        await station.backend.revise(
            request.site_files, request.base, request.comment, operator, caller.bar, saved_ms
        )

    if not await repeated():
        await station.previews.check(await _history(station), request.site_files)
        try:
            await saving(station, save, SAVE_TIMEOUT_S)
        except Conflict as error:
            if not await repeated():
                raise HTTPException(409, f"nothing was saved, because {error}") from None
    saved = (await station.history_with(request.base + 1)).revisions[request.base + 1]
    return answer((await station.revision_views([saved]))[0])


async def _history(station: WebService) -> History:
    station.require_readable()
    return await asyncio.to_thread(station.backend.history)
