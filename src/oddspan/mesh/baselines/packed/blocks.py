"""A block: one aggregator's values of one round, coded for the gateway. Relays pass it on unopened.

No reference can give a wrong value, because:

1. An aggregator numbers its blocks within a round, so a sender, a round and a config name one model.
2. A block that rests on a model names it, and the gateway opens the block only if it holds that very model.
"""

from typing import Final, NamedTuple

from oddspan.detect import bits
from oddspan.mesh.baselines.packed import model, ranges
from oddspan.mesh.baselines.packed.model import Model
from oddspan.mesh.collect.values import Values


class Block(NamedTuple):
    sender: int
    config: int
    base: int | None
    """The config of the last round's block, if it rests on that."""
    changes: list[int]
    """The keys that only one of the two has."""
    code: bytes


def encode(blocks: list[Block], kinds: int) -> bytes:
    out, blocks = bits.Writer(), sorted(blocks)
    out.rising(block.sender for block in blocks)
    out.rice([len(block.code) for block in blocks])
    for sender, config, base, changes, code in blocks:
        usual = (config, base, changes) == (0, 0, [])
        out.flag(usual)
        if not usual:
            out.number(config)
            out.number(0 if base is None else base + 1)
            out.rising(changes, sender * kinds)
        out.fixed(int.from_bytes(code), 8 * len(code))
    return out.to_bytes()


def decode(data: bytes, kinds: int) -> list[Block]:
    source, blocks = bits.Reader(data), []
    senders = source.rising()
    for sender, length in zip(senders, source.rice(len(senders)), strict=True):
        config, base, changes = (
            (0, 1, []) if source.flag() else (source.number(), source.number(), source.rising(sender * kinds))
        )
        code = source.fixed(8 * length).to_bytes(length)
        blocks.append(Block(sender, config, base - 1 if base else None, changes, code))
    return blocks


class Chain:
    """One sender's latest model. The sender and the gateway each keep one."""

    __slots__ = ("config", "model", "round")

    def __init__(self) -> None:
        self.model: Model = {}
        self.round, self.config = _NEVER, 0

    def pack(self, sender: int, number: int, values: Values, kinds: int, afresh: bool) -> Block:
        changes = values.keys() ^ self.model.keys()
        afresh = afresh or self.round != number - 1 or len(changes) > len(values)
        base, out = None if afresh else self.config, ranges.RangeEncoder()
        _, self.model = model.code(out, {} if afresh else self.model, values, values, kinds)
        self.round, self.config = number, self.config + 1 if self.round == number else 0
        return Block(sender, self.config, base, sorted(values if afresh else changes), out.to_bytes())

    def unpack(self, block: Block, number: int, kinds: int) -> Values | None:
        """None if it lacks the model that the block rests on. Raises DecodeError if the block is damaged."""
        if block.base is not None and (self.round, self.config) != (number - 1, block.base):
            return None
        known, self.round = {} if block.base is None else self.model, _NEVER
        keys = known.keys() ^ set(block.changes)
        values, self.model = model.code(ranges.RangeDecoder(block.code), known, keys, {}, kinds)
        self.round, self.config = number, block.config
        return values


_NEVER: Final = -2
