"""Gives one process of the unchanged, dynamically linked KAVREL_BINARY its own clock offset. Needs gcc and x86-64.

A preloaded library redirects the process's vDSO symbol clock_gettime. The machine's clock does not change.
"""

import mmap
import subprocess

LIBRARY_SOURCE = r"""
#include <elf.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
static int (*real_gettime)(clockid_t, struct timespec *);
static volatile long *offsets;
static int get_shifted_time(clockid_t id, struct timespec *t) {
    int result = real_gettime(id, t);
    if (id == CLOCK_REALTIME) t->tv_sec += offsets[0];
    if (id == CLOCK_MONOTONIC) t->tv_sec += offsets[1];
    return result;
}
__attribute__((constructor)) static void install_clock(int argc, char **argv, char **envp) {
    offsets = mmap(0, 2 * sizeof *offsets, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY | O_CLOEXEC), 0);
    while (*envp) envp++;
    for (Elf64_auxv_t *entry = (void *)(envp + 1); entry->a_type; entry++) {
        if (entry->a_type != AT_SYSINFO_EHDR) continue;
        char *original = (char *)entry->a_un.a_val;
        Elf64_Ehdr *header = (void *)original;
        size_t size = header->e_shoff + header->e_shnum * sizeof(Elf64_Shdr);
        char *copy = memcpy(malloc(size), original, size);
        Elf64_Shdr *sections = (void *)(copy + header->e_shoff);
        for (Elf64_Shdr *s = sections; s < sections + header->e_shnum; s++) {
            if (s->sh_type != SHT_DYNSYM) continue;
            for (Elf64_Sym *symbol = (void *)(copy + s->sh_offset); (char *)symbol < copy + s->sh_offset + s->sh_size; symbol++) {
                char *target = original + symbol->st_value;
                if (!strcmp(copy + sections[s->sh_link].sh_offset + symbol->st_name, "__vdso_clock_gettime")) {
                    real_gettime = (void *)target;
                    target = (char *)get_shifted_time;
                }
                symbol->st_value = target - copy;
            }
        }
        entry->a_un.a_val = (long)copy;
    }
}
"""
YEAR_SECONDS = 365 * 86400


class Clocks:
    """The wall and monotonic clocks of node from its next start on."""

    def __init__(self, node):
        library_path, offset_path = node.data_directory + ".so", node.data_directory + ".offset"
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
        with open(offset_path, "w+b") as offset_file:
            offset_file.truncate(16)
            self.offsets = memoryview(mmap.mmap(offset_file.fileno(), 16)).cast("q")
        node.extra_environment = {"LD_PRELOAD": library_path, "CLOCK_FILE": offset_path}

    def set_offsets(self, wall_seconds, monotonic_seconds=0):
        self.offsets[0], self.offsets[1] = wall_seconds, monotonic_seconds
