"""Run clang-tidy on C++ files, with one run for each target of a build directory.

Parsing the headers takes most of a file's time, so a target's sources are concatenated. Unlike the build's unity files,
which include them, this keeps them in the main file, the only one in which clang finds unused declarations.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
UNITY_INCLUDE = re.compile(r'^#include "(.+\.cpp)"$', re.M)
REPEATABLE_LINE = re.compile(r"#include |using [\w:]+;|namespace \w+ = ")


@dataclass
class Unit:
    name: str
    compiler_options: list[str]
    sources: list[Path] = field(default_factory=list)


def list_units(build_directory: Path) -> list[Unit]:
    """Return a unit for each target's unity files, and one for each source that is in none of those."""
    units: dict[str, Unit] = {}
    options_by_source: dict[Path, list[str]] = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        _, *options, _, _, _, _ = shlex.split(entry["command"])
        path = Path(entry["file"])
        if path.parent.name == "Unity":
            name = path.parents[1].stem
            units.setdefault(name, Unit(name, options)).sources += map(Path, UNITY_INCLUDE.findall(path.read_text()))
        else:
            options_by_source.setdefault(path, options)
    other_sources = options_by_source.keys() - {source for unit in units.values() for source in unit.sources}
    other_units = [
        Unit("-".join(source.relative_to(PROJECT_DIRECTORY).parts), options_by_source[source], [source])
        for source in other_sources
    ]
    return sorted([*units.values(), *other_units], key=lambda unit: -len(unit.sources))


def concatenate_sources(sources: list[Path]) -> dict[str, str]:
    """Return each line by its location, except the REPEATABLE_LINEs that an earlier source has."""
    lines_by_location: dict[str, str] = {}
    earlier_lines: set[str] = set()
    for source in sources:
        lines = source.read_text().splitlines(keepends=True)
        lines_by_location |= {
            f"{source}:{number}": line for number, line in enumerate(lines, start=1) if line not in earlier_lines
        }
        earlier_lines.update(line for line in lines if REPEATABLE_LINE.match(line))
    return lines_by_location


def check_unit(output_directory: Path, unit: Unit) -> bool:
    """Print the findings with their locations in the sources, and return whether there were none."""
    lines_by_location = concatenate_sources(unit.sources)
    path = output_directory / f"{unit.name}.cpp"
    path.write_text("".join(lines_by_location.values()))
    include_options = sorted({f"-iquote{source.parent}" for source in unit.sources})
    command = ["clang-tidy-22", "--quiet", f"--config-file={PROJECT_DIRECTORY}/.clang-tidy", str(path), "--"]
    result = subprocess.run(
        [*command, *unit.compiler_options, *include_options],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if result.returncode != 0:
        locations = list(lines_by_location)
        output = re.sub(rf"{re.escape(str(path))}:(\d+)", lambda match: locations[int(match[1]) - 1], result.stdout)
        print(f"clang-tidy exited with {result.returncode} for {unit.name}:\n{output}", flush=True)
    return result.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("sources", nargs="+", type=Path, help="the .cpp files to check")
    arguments = parser.parse_args()
    output_directory = arguments.build_directory.resolve() / "clang-tidy"
    output_directory.mkdir(exist_ok=True)
    units = list_units(arguments.build_directory)
    selected_sources = {source.resolve() for source in arguments.sources}
    if missing_sources := selected_sources - {source for unit in units for source in unit.sources}:
        sys.exit(f"no target compiles {', '.join(map(str, sorted(missing_sources)))}")
    for unit in units:
        unit.sources = [source for source in unit.sources if source in selected_sources]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = list(executor.map(partial(check_unit, output_directory), [unit for unit in units if unit.sources]))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
