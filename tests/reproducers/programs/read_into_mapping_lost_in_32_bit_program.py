"""Data that a 32-bit program has read into a shared mapping is lost, although fsync succeeds.

Trigger: no fault. An i386 program with large file support, which the daemon may trace, reads an
input of mode `a+` into a shared mapping of its output. Another mount reads one byte of the output
meanwhile.
Expected: after fsync, the output equals the input.
Control: the same program is compiled for x86-64.
"""

import os

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, read_file, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

SIZE_BYTES = 4 * MIB
MAX_ROUND_COUNT = 5
PROGRAM_SOURCE = r"""
#ifdef __i386__
enum { READ = 3, OPEN = 5, MMAP = 192, FSYNC = 118, FTRUNCATE = 194, EXIT = 1 };
__asm__("run_call: push %ebp; push %edi; push %esi; push %ebx;"
        "mov 20(%esp), %eax; mov 24(%esp), %ebx; mov 28(%esp), %ecx; mov 32(%esp), %edx;"
        "mov 36(%esp), %esi; mov 40(%esp), %edi; xor %ebp, %ebp; int $0x80;"
        "pop %ebx; pop %esi; pop %edi; pop %ebp; ret");
#else
enum { READ = 0, OPEN = 2, MMAP = 9, FSYNC = 74, FTRUNCATE = 77, EXIT = 60 };
__asm__("run_call: mov %rdi, %rax; mov %rsi, %rdi; mov %rdx, %rsi; mov %rcx, %rdx;"
        "mov %r8, %r10; mov %r9, %r8; xor %r9, %r9; syscall; ret");
#endif
enum { O_RDWR = 2, O_APPEND = 02000, O_LARGEFILE = 0100000, PROT_READ_WRITE = 3, MAP_SHARED = 1 };
long run_call(long number, long, long, long, long, long);

void _start(void) {
  long input = run_call(OPEN, (long)"input", O_RDWR | O_APPEND | O_LARGEFILE, 0, 0, 0);
  long output = run_call(OPEN, (long)"output", O_RDWR | O_LARGEFILE, 0, 0, 0);
  run_call(FTRUNCATE, output, SIZE_BYTES, 0, 0, 0);
  long address = run_call(MMAP, 0, SIZE_BYTES, PROT_READ_WRITE, MAP_SHARED, output);
  long has_failed = run_call(READ, input, address, SIZE_BYTES, 0, 0) != SIZE_BYTES ||
                    run_call(FSYNC, output, 0, 0, 0, 0) != 0;
  run_call(EXIT, has_failed, 0, 0, 0, 0);
}
"""


def compile_program(path):
    options = ["-m64" if IS_CONTROL else "-m32", "-nostdlib", "-static", "-fno-pie"]
    options += ["-fno-stack-protector", f"-DSIZE_BYTES={SIZE_BYTES}"]
    run_command("gcc", *options, "-xc", "-", "-o", path, input=PROGRAM_SOURCE)


def count_lost_pages(cluster, program_path, name):
    content = os.urandom(SIZE_BYTES)
    directory = cluster.get_path(1, name)
    os.mkdir(directory)
    write_file(f"{directory}/input", content)
    write_file(f"{directory}/output", b"")
    cluster.flush_mount(1)
    process = cluster.start_process(program_path, cwd=cluster.get_path(0, name))
    while process.poll() is None:
        with open(f"{directory}/output", "rb", buffering=0) as file:
            file.read(1)
    assert process.returncode == 0
    saved = read_file(f"{directory}/output")
    return sum(
        saved[offset : offset + PAGE_BYTES] != content[offset : offset + PAGE_BYTES]
        for offset in range(0, SIZE_BYTES, PAGE_BYTES)
    )


def run_case():
    with start_cluster("--servers=1") as cluster:
        program_path = cluster.work_directory / "copy"
        compile_program(program_path)
        for index in range(MAX_ROUND_COUNT):
            if lost_count := count_lost_pages(cluster, program_path, f"round-{index}"):
                break
        return "0 lost pages", f"{lost_count} lost pages"


run_reproducer(run_case)
