#!/usr/bin/env python3
"""Usage: stages.py SPAN_COUNT VIEW PROFILE... Prints the ns a span of CPU profiles by stage, function or goroutine."""
import collections
import re
import subprocess
import sys

# A sample belongs to the first stage that any of its frames matches.
STAGES: list[tuple[str, str]] = [
    ("profiler", r"runtime/pprof\.profileWriter"),
    ("gc", r"runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcStart|gcMark|gcWriteBarrier|wbBuf)"),
    ("stack", r"runtime\.(newstack|copystack)|callstack\.Grow"),
    ("alloc", r"runtime\.mallocgc"),
    ("scheduler", r"runtime\.(mcall|sysmon|schedule|wakep|mstart|exitsyscall|GOMAXPROCS|_System)"),
    ("inflate", r"otlp\.Decompress|otlp/inflate"),
    ("json", r"TranscodeJSON|otlpjson.*transcoder"),
    ("limits", r"ingest/usage"),
    ("append", r"stream.*[aA]ppend(Queue|Request)|StartAppend"),
    ("summary", r"summary\.\(\*Batch\)"),
    ("scan", r"ingest\.\(\*export\)\.(scanRequest|decodeFrame)"),
    ("clientwrite", r"host\.\(\*EventConn\)\.Send|grpcserver.*(writeLoop|flush|writer)"),
    ("client", r"internal/ingest|polledConn|ReadBatcher|workerpool"),
    ("scrub", r"[sS]crub"),
    ("traffic", r"assembly/traffic|store/(counters|exemplar|trend)|[tT]raffic"),
    ("search", r"store/search|[sS]earch(Index|Page)|otlp/filter"),
    ("checkpoint", r"[cC]heckpoint"),
    ("storing", r"store/(materialize|subset|segment)|stream.*[eE]xtract|internal/shape"),
    ("claims", r"[rR]eport|[cC]laim"),
    ("registry", r"store/registry"),
    ("raft", r"consensus|raftstore|pebble|/raft"),
    ("assembly", r"internal/assembly"),
    ("peer", r"cluster/transport"),
    ("stream", r"internal/stream"),
    ("other", r""),
]


def read_samples(paths: list[str]) -> list[tuple[float, list[str]]]:
    """Returns the nanoseconds and the frames, innermost first, of each stack."""
    command = ["go", "tool", "pprof", "-traces", "-unit=ns", *paths]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    samples = []
    for block in text.split("-----------+")[1:]:
        match = re.search(r"^ *([\d.e+]+)ns +(.*)", block, re.M | re.S)
        if match:
            frames = [line.strip().removesuffix(" (inline)") for line in match[2].splitlines()]
            samples.append((float(match[1]), frames))
    return samples


def get_key(view: str, frames: list[str]) -> str:
    stack = "\n".join(frames)
    if view == "stage":
        return next(name for name, pattern in STAGES if re.search(pattern, stack))
    own_frames = [frame for frame in frames if frame.startswith("flowdedup/")] or frames
    frame = {"leaf": frames[0], "own": own_frames[0], "root": own_frames[-1]}[view]
    return re.sub(r"\[.*\]|.*/|\(.*\)\.", "", re.sub(r"\[.*\]", "", frame))


def main() -> None:
    span_count, view, paths = float(sys.argv[1]), sys.argv[2], sys.argv[3:]
    totals: collections.Counter[str] = collections.Counter()
    for nanoseconds, frames in read_samples(paths):
        totals[get_key(view, frames)] += nanoseconds / span_count
    rows = [("total", sum(totals.values())), *totals.most_common(60)]
    print(", ".join(f"{key} {value:.0f}" for key, value in rows))


main()
