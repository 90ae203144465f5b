"""Edit storms and large route sets for the cases."""

import json
import sys

IS_CONTROL = "control" in sys.argv


def get_option(name, default):
    """Return the value of the argument `name=VALUE`, converted to the type of `default`."""
    values = [argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(name + "=")]
    return type(default)(values[-1]) if values else default


def write_line(process, **fields):
    process.stdin.write(json.dumps(fields).encode() + b"\n")
    process.stdin.flush()
