#!/usr/bin/python3
"""Usage: run_clang_tidy.py JOB_COUNT SOURCE...

Runs clang-tidy on concatenations of each component's sources, because most of its time goes to
the headers that they share. A concatenation that fails is checked again file by file, so every
reported finding is one that clang-tidy reports for that file alone.
See journal/decisions/ci-time.md.
"""

import json
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

BUILD_DIRECTORY = Path("build/release")
MAX_GROUP_SIZE = 16
# The name in an unindented definition of a constant, type, alias or unqualified function.
DEFINITION = re.compile(
    r"^(?!namespace|TEST|INSTANTIATE)(?:\w[^(={\n]*? )??(\w+)(?:\(| =| ?\{| final| : )",
    re.MULTILINE,
)
USING_DECLARATION = re.compile(r"^ *using [\w:]+::(\w+);", re.MULTILINE)


@dataclass
class SourceGroup:
    component: Path
    sources: list[Path] = field(default_factory=list)
    defined_names: set[str] = field(default_factory=set)


def get_component(source: Path) -> Path:
    return next(parent for parent in source.parents if (parent / "CMakeLists.txt").exists())


def needs_own_group(text: str) -> bool:
    # This header's macros break OpenSSL's headers in a later source.
    if "<intel-ipsec-mb.h>" in text:
        return True
    # A use in another source of the group would hide that a using-declaration is unused.
    return any(
        len(re.findall(rf"\b{name}\b", text)) == 1 for name in USING_DECLARATION.findall(text)
    )


def group_sources(sources: list[Path]) -> list[SourceGroup]:
    """Sources that define the same name go to different groups."""
    groups: list[SourceGroup] = []
    isolated_groups = []
    for source in sources:
        text = source.read_text()
        component = get_component(source)
        if needs_own_group(text):
            isolated_groups.append(SourceGroup(component, [source]))
            continue
        names = set(DEFINITION.findall(text))
        for group in groups:
            if (group.component == component and len(group.sources) < MAX_GROUP_SIZE
                    and not group.defined_names & names):
                break
        else:
            group = SourceGroup(component)
            groups.append(group)
        group.sources.append(source)
        group.defined_names |= names
    return sorted(groups + isolated_groups, key=lambda group: -len(group.sources))


def read_component_flags() -> dict[Path, list[str]]:
    """Returns the union of the language, warning and preprocessor flags of each component."""
    flags: dict[Path, list[str]] = {}
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        source = Path(entry["file"]).resolve().relative_to(Path.cwd())
        known_flags = flags.setdefault(get_component(source), [])
        for flag in shlex.split(entry["command"].replace("-isystem ", "-isystem")):
            if flag.startswith(("-D", "-I", "-isystem", "-W", "-std")) and flag not in known_flags:
                known_flags.append(flag)
    return flags


def run_clang_tidy(source: Path, flags: list[str]) -> str:
    """Returns the findings, or an empty string."""
    result = subprocess.run(
        ["clang-tidy-19", "--quiet", str(source.resolve()), "--", *flags],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
    )
    return f"{source}: exit_code={result.returncode}\n{result.stdout}" if result.returncode else ""


def check_group(group: SourceGroup, flags: list[str]) -> str:
    if len(group.sources) == 1:
        return run_clang_tidy(group.sources[0], flags)
    path = BUILD_DIRECTORY / "lint" / group.sources[0]
    path.parent.mkdir(parents=True, exist_ok=True)
    # Some checks skip included files. A #define resets readability-duplicate-include.
    path.write_text("".join(
        f"#define TWINBLK_SOURCE_{index}\n{source.read_text()}"
        for index, source in enumerate(group.sources)
    ))
    return run_clang_tidy(path, [*flags, f"-iquote{group.component}"])


def main() -> int:
    flags = read_component_flags()
    groups = group_sources([Path(argument) for argument in sys.argv[2:]])
    with ThreadPoolExecutor(int(sys.argv[1])) as pool:
        outputs = pool.map(lambda group: check_group(group, flags[group.component]), groups)
        findings, repeated_sources = [], []
        for group, output in zip(groups, outputs):
            if len(group.sources) == 1:
                findings.append(output)
            elif output:
                print(f"checking the group of {group.sources[0]} file by file", flush=True)
                repeated_sources += group.sources
        findings += pool.map(
            lambda source: run_clang_tidy(source, flags[get_component(source)]), repeated_sources
        )
    print("".join(findings), end="")
    return 1 if any(findings) else 0


if __name__ == "__main__":
    sys.exit(main())
