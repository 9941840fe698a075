"""A FUSE file system with one file, `disk`, which models a disk with a volatile write cache.

Usage: volatile_disk.py IMAGE_FILE MOUNT_DIRECTORY SEED [--ignore-flushes]

The first line on the standard input cuts the power: the disk stops answering, and the image keeps a random subset of
the sectors that were written since the last flush. After the second line, every request fails.
"""

import errno
import os
import random
import stat
import sys
import threading
import time

import fusepy

SECTOR_SIZE = 512
# Makes it likely that a power loss interrupts a write.
FLUSH_SECONDS = 0.002


class VolatileDisk(fusepy.Operations):
    def __init__(self, image_file: str, ignores_flushes: bool) -> None:
        self.descriptor = os.open(image_file, os.O_RDWR)
        self.ignores_flushes = ignores_flushes
        self.mutex = threading.Lock()
        self.has_power = True
        # The offset and the previous content of each write since the last flush.
        self.undo_log: list[tuple[int, bytes]] = []

    def getattr(self, path: str, handle: int | None = None) -> dict[str, int]:
        mode = stat.S_IFDIR | 0o700 if path == "/" else stat.S_IFREG | 0o600
        return {"st_mode": mode, "st_nlink": 1, "st_size": os.fstat(self.descriptor).st_size}

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        with self.mutex:
            self.check_power()
            return os.pread(self.descriptor, size, offset)

    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        with self.mutex:
            self.check_power()
            self.undo_log.append((offset, os.pread(self.descriptor, len(data), offset)))
            return os.pwrite(self.descriptor, data, offset)

    def fsync(self, path: str, is_data_only: int, handle: int) -> None:
        time.sleep(FLUSH_SECONDS)
        with self.mutex:
            self.check_power()
            if not self.ignores_flushes:
                self.undo_log.clear()

    def check_power(self) -> None:
        if not self.has_power:
            raise fusepy.FuseOSError(errno.EIO)

    def await_power_loss(self, generator: random.Random) -> None:
        sys.stdin.readline()
        with self.mutex:
            self.has_power = False
            loss_probability = 1 if self.ignores_flushes else generator.choice([0.1, 0.5, 1])
            sector_count = lost_count = 0
            for offset, previous in reversed(self.undo_log):
                for start in range(0, len(previous), SECTOR_SIZE):
                    sector_count += 1
                    if generator.random() < loss_probability:
                        lost_count += 1
                        os.pwrite(self.descriptor, previous[start : start + SECTOR_SIZE], offset + start)
            print(f"{lost_count}/{sector_count}", flush=True)
            sys.stdin.readline()


def main() -> None:
    image_file, mount_directory, seed, *options = sys.argv[1:]
    disk = VolatileDisk(image_file, "--ignore-flushes" in options)
    threading.Thread(target=disk.await_power_loss, args=(random.Random(seed),), daemon=True).start()
    fusepy.FUSE(disk, mount_directory, foreground=True, nothreads=True, direct_io=True, big_writes=True)


if __name__ == "__main__":
    main()
