"""Every name that a user's program or script can depend on, one a line. It also runs on the release."""

import inspect
import typing

import httpx
import typer
from prometheus_client.parser import text_string_to_metric_families

import oddspan
from oddspan.cli.main import app
from oddspan.exports.tables import COLUMNS


def python():
    for name in oddspan.__all__:
        yield f"python oddspan.{name}"
        if inspect.isfunction(thing := getattr(oddspan, name)):
            for place, each in enumerate(inspect.signature(thing).parameters.values()):
                position = f" as argument {place}" if each.kind is each.POSITIONAL_OR_KEYWORD else ""
                yield f"python oddspan.{name}({each.name}){position}"
        elif name != "UserError":
            members = *typing.get_type_hints(thing), *vars(thing)
            yield from (f"python oddspan.{name}.{each}" for each in members if not each.startswith("_"))


def commands():
    for name, command in typer.main.get_command(app).commands.items():
        yield f"command {name}"
        yield from (f"command {name} {o}" for each in command.params for o in each.opts if o.startswith("-"))
    yield from (f"export {table} {column}" for table, columns in COLUMNS.items() for column in columns)


def http(url):
    description = httpx.get(f"{url}/openapi.json", trust_env=False).json()
    schemas = description["components"]["schemas"]

    def fields(schema, path):
        if isinstance(schema, list):
            for each in schema:
                yield from fields(each, path)
        elif isinstance(schema, dict) and "$ref" in schema:
            yield from fields(schemas[schema["$ref"].rpartition("/")[2]], path)
        elif isinstance(schema, dict):
            for name, each in schema.get("properties", {}).items():
                yield f"{path}.{name}"
                yield from fields(each, f"{path}.{name}")
            yield from fields([each for key, each in schema.items() if key != "properties"], path)

    for path, methods in description["paths"].items():
        for method, operation in methods.items():
            yield (route := f"{method.upper()} {path}")
            yield from (f"{route} ?{each['name']}" for each in operation.get("parameters", ()))
            yield from fields(operation.get("requestBody"), f"{route} request")
            yield from fields(operation["responses"].get("200"), f"{route} answer")
    for family in text_string_to_metric_families(httpx.get(f"{url}/metrics", trust_env=False).text):
        for sample in family.samples:
            yield f"metric {sample.name}"
            yield from (f"metric {sample.name} {label}" for label in sample.labels)
