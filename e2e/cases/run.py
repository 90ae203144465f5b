"""Run the cases of cases.txt on real processes, and print each result. Exits with 1 if any result is unacceptable."""

import argparse
import contextlib
import fnmatch
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_S = 400
# Python exits with 1 after an uncaught exception, which would count as a broken promise.
LAUNCHER = """
import os, runpy, sys, traceback
sys.argv.pop(0)
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except Exception:
    traceback.print_exc()
    os._exit(2)
"""


@dataclass(frozen=True)
class Case:
    bug_id: str
    command: tuple[str, ...]
    is_in_ci: bool
    is_open: bool
    is_failure_expected: bool


def read_rows(file_name: str) -> list[list[str]]:
    lines = (DIRECTORY / file_name).read_text().splitlines()
    return [line.split() for line in lines if line.strip() and not line.startswith("#")]


def read_cases(is_control: bool) -> list[Case]:
    open_ids = {row[0] for row in read_rows("open_bugs.txt")}
    return [
        Case(
            bug_id=label.removesuffix("!"),
            command=(*command, "control") if is_control else tuple(command),
            is_in_ci=label.endswith("!"),
            is_open=label in open_ids,
            is_failure_expected=label in open_ids and not is_control,
        )
        for label, *command in read_rows("cases.txt")
    ]


def run_script(command: tuple[str, ...]) -> tuple[int, str]:
    """Return the exit status and the output of `command`, after killing every process that it has left."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            [sys.executable, "-c", LAUNCHER, DIRECTORY / command[0], *command[1:]],
            env=os.environ | {"PYTHONPATH": str(DIRECTORY / "lib"), "PYTHONDONTWRITEBYTECODE": "1"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TIMEOUT_S)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        status = process.wait()
        output.seek(0)
        return status, output.read()


def run_case(case: Case) -> str:
    """Print and return the result. Some open bugs show in only some runs, so their cases may pass."""
    status, output = run_script(case.command)
    results = {0: "unexpected pass", 1: "expected failure"} if case.is_failure_expected else {0: "pass", 1: "FAIL"}
    result = results.get(status, "ERROR")
    line_count = 10 if result == "ERROR" else 1
    details = "\n    ".join(output.strip().splitlines()[-line_count:])
    print(f"{result} {case.bug_id} {' '.join(case.command)}: {details}", flush=True)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="bug ids, such as 201 or '1??'")
    parser.add_argument("--ci", action="store_true", help="run only the cases of .ci/run")
    parser.add_argument("--open", action="store_true", help="run only the cases of open bugs")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    options = parser.parse_args()
    signal.signal(signal.SIGHUP, signal.SIG_DFL)  # Under nohup, relays would inherit SIG_IGN.
    cases = [
        case
        for case in read_cases(options.control)
        if (case.is_in_ci or not options.ci)
        and (case.is_open or not options.open)
        and any(fnmatch.fnmatch(case.bug_id, pattern) for pattern in options.patterns)
    ]
    if not cases:
        parser.error(f"no case matches {options.patterns}")
    # The cases in exclusive/ saturate cores, which would change the results of others.
    parallel_cases = [case for case in cases if not case.command[0].startswith("exclusive/")]
    with ThreadPoolExecutor(options.jobs) as executor:
        results = dict(zip(parallel_cases, executor.map(run_case, parallel_cases)))
    results |= {case: run_case(case) for case in cases if case not in results}
    # A set-up can time out beside other cases. Only a case without a verdict is repeated, alone and once.
    results |= {case: run_case(case) for case, result in results.items() if result == "ERROR"}
    failed_ids = dict.fromkeys(case.bug_id for case, result in results.items() if result in ("FAIL", "ERROR"))
    print(f"{len(cases)} cases; failed: {' '.join(failed_ids) or 'none'}")
    return int(bool(failed_ids))


if __name__ == "__main__":
    sys.exit(main())
