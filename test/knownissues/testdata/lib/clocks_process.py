"""Starts an unchanged Go program as a child whose wall clock has an offset. Requires linux/amd64 and ptrace.

Go reads clocks through the vDSO, which LD_PRELOAD does not affect. While the child is stopped at its exec, its private copy of the
vDSO gets a wrapper around clock_gettime. The machine's clock, other processes and the program's code do not change.
"""
from __future__ import annotations
import ctypes, os, struct, subprocess
from typing import Any

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
PTRACE_TRACEME, PTRACE_DETACH, PR_SET_TIMERSLACK, SHT_DYNSYM = 0, 17, 29, 11
CLOCK_REALTIME, CLOCK_MONOTONIC = 0, 1


def prepare_child() -> None:
    # A node executes itself again, with a new vDSO, unless its timer slack is 1 ms.
    LIBC.prctl(PR_SET_TIMERSLACK, ctypes.c_ulong(1000000), 0, 0, 0)
    if LIBC.ptrace(PTRACE_TRACEME, 0, None, None) != 0:
        raise OSError(ctypes.get_errno(), "PTRACE_TRACEME failed")


def find_symbol(image: bytes, name: bytes) -> int:
    """Returns the offset in image of the value of the dynamic symbol name."""
    table_offset, = struct.unpack_from("<Q", image, 0x28)
    entry_size, entry_count = struct.unpack_from("<HH", image, 0x3A)
    sections = [struct.unpack_from("<IIQQQQII", image, table_offset + index * entry_size) for index in range(entry_count)]
    symbols = next(section for section in sections if section[1] == SHT_DYNSYM)
    for offset in range(symbols[4], symbols[4] + symbols[5], 24):
        if image[sections[symbols[6]][4] + struct.unpack_from("<I", image, offset)[0]:].startswith(name + b"\0"):
            return offset + 8
    raise OSError(f"the vDSO has no symbol {name}")


class ShiftedProcess(subprocess.Popen):
    def __init__(self, arguments: Any, wall_offset_seconds: float = 0, **keywords: Any) -> None:
        super().__init__(arguments, preexec_fn=prepare_child, **keywords)
        os.waitpid(self.pid, 0)
        with open(f"/proc/{self.pid}/maps") as maps:
            start, end = (int(text, 16) for text in next(line for line in maps if "[vdso]" in line).split()[0].split("-"))
        with open(f"/proc/{self.pid}/mem", "rb", buffering=0) as memory:
            image = os.pread(memory.fileno(), end - start, start)
        symbol = find_symbol(image, b"__vdso_clock_gettime")
        original, = struct.unpack_from("<Q", image, symbol)
        # The last 64 bytes are padding or section headers, which no loader reads.
        wrapper, self.table_address = len(image) - 64, end - 16
        # push rdi; push rsi; push rsi; call original; pop rsi; pop rsi; pop rdi
        code = b"\x57\x56\x56\xe8" + struct.pack("<i", original - wrapper - 8) + b"\x5e\x5e\x5f"
        # cmp edi, 1; ja return; mov edi, edi; lea rcx, [table]; mov rcx, [rcx + 8 * rdi]; add [rsi], rcx; ret
        code += b"\x83\xff\x01\x77\x10\x89\xff\x48\x8d\x0d" + struct.pack("<i", 48 - 25) + b"\x48\x8b\x0c\xf9\x48\x01\x0e\xc3"
        self.write_memory(start + wrapper, code.ljust(64, b"\0"))
        self.write_memory(start + symbol, struct.pack("<Q", wrapper))
        self.set_offset(wall_offset_seconds)
        if LIBC.ptrace(PTRACE_DETACH, self.pid, None, None) != 0:
            raise OSError(ctypes.get_errno(), "PTRACE_DETACH failed")

    def write_memory(self, address: int, content: bytes) -> None:
        with open(f"/proc/{self.pid}/mem", "r+b", buffering=0) as memory:
            os.pwrite(memory.fileno(), content, address)

    def set_offset(self, seconds: float, clock_id: int = CLOCK_REALTIME) -> None:
        self.write_memory(self.table_address + 8 * clock_id, struct.pack("<q", round(seconds)))
