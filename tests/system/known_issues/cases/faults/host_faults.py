"""Faults of one host process of fleet_lab: a step of its wall clock, and a shortage of file descriptors."""

import os
import struct

from fleet_lab import run_command

CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_s;
__attribute__((constructor)) static void map_offset(void) {
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  unsetenv("LD_PRELOAD");
}
int clock_gettime(clockid_t clock, struct timespec *result) {
  static int (*original)(clockid_t, struct timespec *);
  if (!original) original = dlsym(RTLD_NEXT, "clock_gettime");
  int status = original(clock, result);
  if (offset_s && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) result->tv_sec += *offset_s;
  return status;
}
time_t time(time_t *result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result) *result = now.tv_sec;
  return now.tv_sec;
}
"""


def install_clock(host):
    """Call before host.start(). Only that process sees the offset of set_clock_offset."""
    library, offset_file = f"{host.lab.directory}/clock.so", f"{host.lab.directory}/{host.name}.clock"
    if not os.path.exists(library):
        run_command("cc", "-shared", "-fPIC", "-O1", "-x", "c", "-", "-o", library, input_text=CLOCK_LIBRARY_SOURCE)
    with open(offset_file, "wb") as file:
        file.write(bytes(8))
    host.command_prefix += ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSET_FILE={offset_file}"]


def set_clock_offset(host, offset_s):
    with open(f"{host.lab.directory}/{host.name}.clock", "r+b") as file:
        file.write(struct.pack("l", offset_s))
