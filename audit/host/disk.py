"""A file system that only one host uses, so that it can be filled and lose power. Mounting it needs root."""

import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

from audit.services.processes import enter_namespace

CLONE_NEWNS = 0x20000
# See EXT4_IOC_SHUTDOWN in linux/ext4.h. With this flag, neither data nor the journal is flushed.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_DEVICE_MAJOR = 7
# A rename does not flush the file's data, and the journal is committed only by fsync or after a minute.
MOUNT_OPTIONS = "loop,discard,noauto_da_alloc,commit=60"
UNMOUNT_TIMEOUT_S = 30


class PrivateDisk:
    """ext4 in a sparse image file beside mount_directory. Create it before any thread; it ends with the process."""

    def __init__(self, mount_directory: Path, size_bytes: int) -> None:
        self._mount_directory = mount_directory
        self._image_path = mount_directory.with_name(f"{mount_directory.name}.img")
        mount_directory.mkdir(parents=True)
        with self._image_path.open("xb") as image:
            image.truncate(size_bytes)
        subprocess.check_call(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", self._image_path])
        enter_namespace(CLONE_NEWNS, "mount")
        subprocess.check_call(["mount", "--make-rprivate", "/"])
        self._mount_image()

    def sync_writes(self) -> None:
        subprocess.check_call(["sync", "--file-system", self._mount_directory])

    def drop_unsynced_writes(self) -> None:
        """Shut the file system down, and replay its journal. Every process that uses it must have been killed."""
        descriptor = os.open(self._mount_directory, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            if os.major(device) != LOOP_DEVICE_MAJOR or device == self._mount_directory.parent.stat().st_dev:
                raise OSError(f"{self._mount_directory} is not the mount point of {self._image_path}")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        deadline = time.monotonic() + UNMOUNT_TIMEOUT_S
        while subprocess.call(["umount", self._mount_directory]) != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self._mount_directory} is still in use after {UNMOUNT_TIMEOUT_S} s")
            time.sleep(0.05)
        self._mount_image()

    def _mount_image(self) -> None:
        subprocess.check_call(["mount", "-o", MOUNT_OPTIONS, self._image_path, self._mount_directory])
