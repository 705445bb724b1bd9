"""Small volumes, and a disk that can hang. The mounts end with the namespace that `run` created."""

import ctypes
import errno
import multiprocessing
import os
import struct
import subprocess
import tempfile
import time

BLOCK_SIZE = 4096


def mount_tmpfs(size_mib):
    """Returns the mount point of a new volume."""
    mount_point = tempfile.mkdtemp()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", mount_point], check=True)
    return mount_point


def list_files(directory, suffix):
    return sorted(os.path.join(directory, name) for name in os.listdir(directory) if name.endswith(suffix))


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)
        os.fsync(file.fileno())


class FaultyDisk:
    """An ext4 volume at mount_point, whose image is served by FUSE. It answers nothing while is_hung.value is set."""

    def __init__(self, size_mib):
        self.mount_point = tempfile.mkdtemp()
        self.image_path, fuse_path = self.mount_point + ".image", self.mount_point + ".fuse"
        with open(self.image_path, "wb") as image, open(fuse_path, "wb"):
            image.truncate(size_mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-b", str(BLOCK_SIZE), "-m", "0", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image_path], check=True)
        self.size_bytes, self.is_hung = size_mib << 20, multiprocessing.RawValue("b")
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={descriptor},rootmode=100600,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"faulty", fuse_path.encode(), b"fuse", ctypes.c_ulong(0), options) != 0:
            raise OSError(ctypes.get_errno(), f"mount {fuse_path}")
        multiprocessing.get_context("fork").Process(target=self.serve_requests, args=(descriptor,), daemon=True).start()
        os.close(descriptor)
        # A loop device that mount has set up is released with the mount.
        subprocess.run(["mount", "-o", "loop", fuse_path, self.mount_point], check=True)

    def serve_requests(self, descriptor):
        image = os.open(self.image_path, os.O_RDWR)
        while True:
            request = os.read(descriptor, (1 << 20) + 8192)
            opcode, request_id = struct.unpack_from("<IQ", request, 4)
            while self.is_hung.value:
                time.sleep(0.05)
            if opcode not in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no reply.
                error_number, reply = self.handle_request(image, opcode, memoryview(request)[40:])
                os.write(descriptor, struct.pack("<IiQ", 16 + len(reply), -error_number, request_id) + reply)

    def handle_request(self, image, opcode, payload):
        if opcode == 26:  # INIT, with FUSE_BIG_WRITES and FUSE_MAX_PAGES
            return 0, struct.pack("<IIIIHHIIH34x", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256)
        if opcode in (3, 4):  # GETATTR, SETATTR
            size = self.size_bytes
            return 0, struct.pack("<QII6Q10I", 3600, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, BLOCK_SIZE, 0)
        if opcode == 14:  # OPEN, with FOPEN_DIRECT_IO
            return 0, struct.pack("<QII", 0, 1, 0)
        if opcode in (15, 16):  # READ, WRITE
            offset, size = struct.unpack_from("<QI", payload, 8)
            if opcode == 16:
                return 0, struct.pack("<II", os.pwrite(image, payload[40:40 + size], offset), 0)
            return 0, os.pread(image, size, offset)
        if opcode in (18, 20, 25):  # RELEASE, FSYNC, FLUSH
            return 0, b""
        return errno.ENOSYS, b""
