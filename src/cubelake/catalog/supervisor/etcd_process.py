"""Finding etcd, its flags, and running it as a child that cannot outlive its supervisor."""

import asyncio
import contextlib
import ctypes
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import IO

from msgspec.structs import replace

from cubelake.catalog.stores.etcd.client import derive_credential, member_url
from cubelake.catalog.supervisor.directory import DataDirectory
from cubelake.config import LakeConfig, MemberConfig
from cubelake.errors import BadRequest
from cubelake.host.files import write_private
from cubelake.security import tls

QUOTA_BYTES = 4 << 30
PR_SET_PDEATHSIG = 1
LOOPBACK = "127.0.0.1"
TRIAL_WAIT = 20.0
TUNING = {
    "pre-vote": "true",
    "heartbeat-interval": 125,  # An idle member's processor time is nearly all these ticks.
    "election-timeout": 625,  # and up to twice that, for which writes wait when the leader is lost
    # The check makes every replacement wait 5 s, and a supervisor has just proved a quorum.
    "strict-reconfig-check": "false",
    "max-request-bytes": 5 << 20,  # the largest entry, with its keys
    "max-txn-ops": 512,  # and its pieces
    "quota-backend-bytes": QUOTA_BYTES,
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "30s",
    "snapshot-count": 5000,  # entries, which etcd also keeps in memory
    "max-wals": 2,
    "logger": "zap",
    "log-level": "error",
}


def find_etcd() -> Path:
    """By $CUBELAKE_ETCD, then on the PATH, then beside this Python."""
    if chosen := os.environ.get("CUBELAKE_ETCD"):
        if found := shutil.which(chosen):
            return Path(found).absolute()
        raise BadRequest(f"CUBELAKE_ETCD is {chosen!r}, which is not a program")
    if found := shutil.which("etcd") or shutil.which("etcd", path=Path(sys.executable).parent):
        return Path(found).absolute()
    raise BadRequest(
        "etcd is not installed: get it with `apt install etcd-server` or"
        " `conda install -c conda-forge etcd`, or set CUBELAKE_ETCD to its path"
    )


def _spare_ports() -> tuple[int, int]:
    with socket.create_server((LOOPBACK, 0)) as one, socket.create_server((LOOPBACK, 0)) as other:
        return one.getsockname()[1], other.getsockname()[1]


def _is_for_etcd(variable: str) -> bool:
    """It would take others for flags, or call its peers through the proxy."""
    is_flag = variable.startswith("ETCD_") and variable != "ETCD_UNSUPPORTED_ARCH"
    return not (is_flag or variable.lower().endswith("_proxy"))


class EtcdProcess:
    def __init__(
        self, config: LakeConfig, site: str, member: MemberConfig, directory: DataDirectory
    ) -> None:
        self._config, self._site, self._member = config, site, member
        self._directory = directory
        self._program = find_etcd()
        # etcd listens on addresses only, not on names.
        host = tls.listen_address(config, member)
        *_, (address, *_) = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)[0]
        self._address = str(address)
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        return self._child.pid if self._child and self._child.poll() is None else None

    def obstacle(self) -> str | None:
        family = socket.AF_INET6 if ":" in self._address else socket.AF_INET
        for port in (self._member.port, self._member.peer_port):
            try:
                socket.create_server((self._address, port), family=family).close()
            except OSError as error:
                return f"cannot listen on port {port}: {error.strerror}"
        return self._directory.obstacle()

    def _command(
        self,
        me: MemberConfig,
        address: str,
        directory: Path,
        members: list[MemberConfig],
        cluster_token: str | None,
    ) -> list[str]:
        config = self._config
        flags = {
            "name": me.name,
            "data-dir": directory,
            "listen-client-urls": member_url(config, address, me.port),
            "listen-peer-urls": member_url(config, address, me.peer_port),
            "advertise-client-urls": member_url(config, me.host, me.port),
            "initial-advertise-peer-urls": member_url(config, me.host, me.peer_port),
            "initial-cluster": ",".join(
                f"{m.name}={member_url(config, m.host, m.peer_port)}" for m in members
            ),
            "initial-cluster-state": "new" if cluster_token else "existing",
            "initial-cluster-token": cluster_token or "unused",
            **TUNING,
            **self._security(),
        }
        return [str(self._program), *(f"--{flag}={value}" for flag, value in flags.items())]

    def version(self) -> str:
        """The first line that the program prints of itself. It may be replaced at any time."""
        try:
            command = [str(self._program), "--version"]
            printed = subprocess.run(command, capture_output=True, text=True, timeout=TRIAL_WAIT)
        except (OSError, subprocess.TimeoutExpired):
            return ""
        return printed.stdout.partition("\n")[0]

    async def fault(self) -> str | None:
        """Why it does not run even on an empty directory, apart from the cluster."""
        self._directory.prepare()
        with contextlib.ExitStack() as stack:
            scratch = stack.enter_context(tempfile.TemporaryDirectory(dir=self._directory.folder))
            port, peer_port = _spare_ports()
            me = replace(self._member, host=LOOPBACK, port=port, peer_port=peer_port)
            command = self._command(me, LOOPBACK, Path(scratch, "etcd"), [me], "trial")
            output = stack.enter_context(Path(scratch, "output").open("w+", errors="replace"))
            try:
                child = self._spawn(command, output)
            except OSError as error:
                return f"{self._program} cannot be run: {error.strerror}"
            stack.callback(child.wait)
            stack.callback(child.kill)
            give_up = time.monotonic() + TRIAL_WAIT
            while child.poll() is None and time.monotonic() < give_up:
                if any(Path(scratch, "etcd", "member", "wal").glob("*.wal")):
                    return None
                await asyncio.sleep(0.02)
            output.seek(0)
            said = output.readline().strip()[:300] or "it says nothing"
            return f"{self._program} does not start, even on an empty directory: {said}"

    def start(self, members: list[MemberConfig], cluster_token: str | None = None) -> None:
        """With a token, found a cluster. Without, resume the directory or join as was announced."""
        self._directory.prepare()
        place = self._member, self._address, self._directory.etcd
        self._child = self._spawn(self._command(*place, members, cluster_token))

    def _spawn(self, command: list[str], output: IO[str] | None = None) -> subprocess.Popen[bytes]:
        prctl, supervisor = ctypes.CDLL(None).prctl, os.getpid()

        def die_with_supervisor() -> None:
            prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            if os.getppid() != supervisor:
                os._exit(1)

        inherited = {k: v for k, v in os.environ.items() if _is_for_etcd(k)}
        return subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env={"GOMAXPROCS": "1", **inherited},  # Waking more threads doubles its CPU time.
            preexec_fn=die_with_supervisor,
        )

    async def exited(self) -> int:
        while self._child and self._child.poll() is None:
            await asyncio.to_thread(self._child.wait)
        return self._child.returncode if self._child else 0

    def signal(self, number: int) -> None:
        if self._child:
            self._child.send_signal(number)

    async def kill(self) -> None:
        self.signal(signal.SIGKILL)
        await self.exited()

    def _security(self) -> dict[str, object]:
        if self._config.tls is None:
            # Signed tokens hold at every member and across restarts, unlike etcd's default kind.
            key = self._directory.folder / "token.key"
            content = derive_credential(self._config, self._site, "token key").encode()
            if not key.exists() or key.read_bytes() != content:
                write_private(key, content)
            tokens = f"jwt,sign-method=HS256,priv-key={key},ttl=720h"  # outlasts a wrong clock
            # The password is 256 random bits, so slow hashing would add nothing.
            return {"auth-token": tokens, "bcrypt-cost": 4}
        files = tls.TlsFiles.of(self._config.tls.folder, self._member.name)
        flags = {
            "cert-file": files.certificate,
            "key-file": files.key,
            "trusted-ca-file": files.authority,
            "client-cert-auth": "true",
        }
        return {side + flag: value for flag, value in flags.items() for side in ("", "peer-")}
