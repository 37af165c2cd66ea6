"""The tables of a feed's spool, as each version has changed them. A new spool takes every step."""

from typing import Final

_FIRST_SCHEMA: Final = """
CREATE TABLE state (body BLOB);
CREATE TABLE cursors (
    source BLOB, name BLOB, stream INTEGER, row INTEGER, body BLOB, PRIMARY KEY (source, name)
);
CREATE TABLE openings (stream INTEGER, row INTEGER, text TEXT, PRIMARY KEY (stream, row));
CREATE TABLE pieces (
    id INTEGER PRIMARY KEY, layer INTEGER, origin TEXT, stream INTEGER, row INTEGER, body BLOB,
    held INTEGER DEFAULT 0, read_us INTEGER
);
CREATE INDEX unread ON pieces (held, id);
CREATE TABLE rounds (place INTEGER PRIMARY KEY, opened_s REAL, touched_s REAL, covered BLOB, cells BLOB);
CREATE INDEX unjudged ON rounds (place) WHERE opened_s IS NOT NULL;
CREATE INDEX kept ON rounds (place) WHERE cells IS NOT NULL;
CREATE TABLE rivals (
    place INTEGER, sensor INTEGER, value REAL, layer INTEGER, came_s REAL,
    UNIQUE (place, sensor, layer, value)
);
CREATE INDEX waiting ON rivals (place) WHERE came_s IS NOT NULL;
CREATE TABLE spares (place INTEGER, layer INTEGER, sensors BLOB, offsets BLOB, PRIMARY KEY (place, layer));
CREATE TABLE latest (layer INTEGER PRIMARY KEY, times BLOB);
CREATE TABLE outbox (serial INTEGER PRIMARY KEY, place INTEGER, digest BLOB, body BLOB);
"""
_SECOND_SCHEMA: Final = """
ALTER TABLE pieces ADD source TEXT DEFAULT '';
ALTER TABLE pieces ADD columns BLOB DEFAULT x'';
ALTER TABLE pieces ADD cause TEXT DEFAULT '';
ALTER TABLE pieces ADD lines INTEGER DEFAULT 0;
CREATE INDEX by_arrival ON pieces (held, read_us, id);
ALTER TABLE openings ADD earlier TEXT DEFAULT '';
UPDATE openings SET earlier = coalesce((
    SELECT text FROM openings AS other WHERE other.stream = openings.stream AND other.row < openings.row
    ORDER BY other.row DESC LIMIT 1
), '');
ALTER TABLE rivals ADD lone INTEGER DEFAULT 0;
ALTER TABLE rivals ADD verdict BLOB;
CREATE TABLE habits (logger INTEGER PRIMARY KEY, body BLOB);
CREATE TABLE writers (form TEXT, sensor TEXT, logger INTEGER, PRIMARY KEY (form, sensor));
CREATE TABLE units (sensor TEXT UNIQUE, label TEXT);
CREATE TABLE logged (place INTEGER PRIMARY KEY, covered BLOB);
CREATE TABLE logged_late (verdict BLOB PRIMARY KEY);
CREATE TABLE memory (name TEXT PRIMARY KEY, body BLOB);
"""
STEPS: Final = (
    _FIRST_SCHEMA,
    _SECOND_SCHEMA,
    """
    ALTER TABLE pieces ADD bearings BLOB DEFAULT x'';
    """,
    """
    ALTER TABLE rounds ADD doubted BLOB DEFAULT x'';
    ALTER TABLE pieces ADD boot TEXT DEFAULT '';
    ALTER TABLE pieces ADD uptime_us INTEGER DEFAULT 0;
    """,
    """
    CREATE TABLE unlisted (place INTEGER PRIMARY KEY, sensors BLOB);
    UPDATE pieces SET source = coalesce((
        SELECT path FROM (SELECT stream, shown(substr(cursors.source, 2)) AS path FROM cursors) AS own
        WHERE own.stream = pieces.stream OR instr(pieces.origin, path || '/') = 1
        ORDER BY length(path) DESC
    ), '') WHERE source = '' AND stream > 0;
    """,
    """
    CREATE TABLE ahead (time_us INTEGER, digest BLOB, file TEXT, PRIMARY KEY (time_us, digest));
    """,
    """
    ALTER TABLE rounds ADD unheard BLOB DEFAULT x'';
    """,
    """
    ALTER TABLE rounds ADD labels BLOB DEFAULT x'';
    ALTER TABLE rounds ADD awaits INTEGER;
    ALTER TABLE rivals ADD label INTEGER DEFAULT 0;
    CREATE TABLE labels (sensor TEXT, label TEXT, digest BLOB, UNIQUE (sensor, digest));
    INSERT INTO labels SELECT sensor, label, x'' FROM units ORDER BY rowid;
    DROP TABLE units;
    """,
    """
    CREATE TABLE baselines (digest BLOB PRIMARY KEY, body BLOB);
    CREATE TABLE late (place INTEGER, verdict BLOB, UNIQUE (place, verdict));
    CREATE TABLE blanks (place INTEGER, verdict BLOB, sensors BLOB, PRIMARY KEY (place, verdict));
    """,
    """
    ALTER TABLE baselines ADD terms INTEGER DEFAULT 4;
    CREATE TABLE clocks (clock INTEGER PRIMARY KEY, tick INTEGER, origin INTEGER);
    CREATE TABLE logged_under (place INTEGER, revision INTEGER, covered BLOB);
    CREATE TABLE blanked (
        place INTEGER, time_us INTEGER, sensor INTEGER, value REAL, label INTEGER, UNIQUE (place, sensor)
    );
    CREATE INDEX logged_at ON logged_under (place);
    """,
    """
    CREATE TABLE logged_blank (place INTEGER, sensors BLOB);
    ALTER TABLE pieces ADD unended INTEGER DEFAULT 0;
    CREATE INDEX half_lines ON pieces (stream, unended) WHERE unended;
    """,
    """
    CREATE TABLE revisions (number INTEGER PRIMARY KEY, digest BLOB, body BLOB);
    DELETE FROM memory WHERE name = 'digests' OR (name = 'setbacks' AND length(body) = 1);
    DROP TABLE ahead;
    CREATE TABLE ahead (time_us INTEGER, layer INTEGER, came_us INTEGER, keys BLOB, state INTEGER);
    CREATE INDEX ahead_at ON ahead (time_us);
    CREATE INDEX ahead_as ON ahead (state);
    ALTER TABLE pieces ADD released INTEGER DEFAULT 0;
    DROP TABLE baselines;
    """,
    """
    CREATE TABLE peaks (
        place INTEGER PRIMARY KEY, came_s REAL, extremes BLOB, shown BLOB DEFAULT x'', run BLOB DEFAULT x''
    );
    CREATE INDEX unshown ON peaks (place) WHERE came_s IS NOT NULL;
    CREATE INDEX with_extremes ON peaks (place) WHERE extremes != x'';
    CREATE TABLE peak_verdicts (place INTEGER, verdict BLOB);
    """,
    """
    UPDATE pieces SET stream = 0 WHERE stream = -1;
    UPDATE pieces SET bearings = x'';
    ALTER TABLE pieces RENAME bearings TO rows;
    CREATE TABLE pins (
        source TEXT, layer INTEGER, form TEXT, terms BLOB, body BLOB, UNIQUE (source, layer, form)
    );
    CREATE TABLE autumn (
        first_us INTEGER, writer TEXT, line INTEGER, place TEXT, time_us INTEGER, sound INTEGER,
        UNIQUE (first_us, writer, line, place)
    );
    """,
    """
    ALTER TABLE pieces ADD claim TEXT DEFAULT '';
    ALTER TABLE pieces ADD subjects TEXT DEFAULT '';
    UPDATE pieces SET claim = json_array(json_array(substr(source, 10, length(source) - 10)))
    WHERE source LIKE '[sources.%]';
    CREATE TABLE devices (
        sensor TEXT, device TEXT, first_us INTEGER, before_us INTEGER, last_us INTEGER,
        PRIMARY KEY (sensor, device)
    );
    """,
    """
    ALTER TABLE rivals ADD celsius REAL;
    ALTER TABLE rivals ADD offset_s REAL;
    ALTER TABLE peaks ADD celsius BLOB DEFAULT x'';
    """,
    """
    CREATE TABLE far_peaks (
        place INTEGER, sensor INTEGER, offset_s REAL, value REAL, label INTEGER, celsius REAL, came_s REAL,
        verdict BLOB, UNIQUE (place, sensor, offset_s, value)
    );
    CREATE INDEX unshown_far ON far_peaks (place) WHERE came_s IS NOT NULL;
    """,
    """
    ALTER TABLE rounds ADD keys BLOB;
    ALTER TABLE pieces ADD queue INTEGER DEFAULT 0;
    CREATE INDEX by_queue ON pieces (queue) WHERE held = 0;
    CREATE INDEX by_stream ON pieces (stream) WHERE held = 0 AND stream != 0;
    DROP INDEX unread;
    CREATE INDEX unsettled ON rivals (place) WHERE came_s IS NOT NULL AND lone;
    """,
)
"""Each leads from the version before to its own. 0.4.0 took one, 0.4.1 eleven, and 0.5.0 fourteen.

They stay apart, since 0.4.1 saved each by itself, and so could be killed between any two.
"""
VERSION: Final = len(STEPS)
