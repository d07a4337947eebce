"""A writer of five steps a second, beside its site and then 60 ms from it, with 0.1% loss.

Run it from the repository, as root: `unshare -n python THIS`.
"""

import statistics
import subprocess
import sys
import tempfile
import time

import cubelake
from cubelake.bench.driving.simulation import ModelRun, write_step
from cubelake.local import LocalCluster

FAR = """set -e
until ip link show far > /dev/null 2>&1; do sleep 0.1; done
ip link set far up; ip address add 10.9.0.2/24 dev far
echo 1 > /proc/sys/net/ipv4/conf/far/route_localnet; ip route add 127.0.0.1 dev far
exec "$@"
"""


def write(url, token):
    lake, simulation, records = cubelake.connect(url, token=token), ModelRun(32), []
    steps, start = [simulation.step(day) for day in range(100)], time.time()
    for day, step in enumerate(steps):
        time.sleep(max(0, start + day / 5 - time.time()))
        records.append(write_step(lake, step, "60s", start + day / 5))
    took = statistics.mean(one.wait - one.late for one in records[1:])
    print(f"{sum(map(len, step))} bytes took {took:.3f} s; {records[-1].late:.1f} s behind")


def run(command):
    subprocess.run(command, shell=True, check=True)


def compare(folder, cluster):
    cluster.up(sites=["orca"], gateways=1, nodes=3)
    write(*(access := (cluster.url("orca"), cluster.token)))
    run(f"gcc -O2 -pthread -o {folder}/wire benchmarks/long_links/wire.c -lm")
    with subprocess.Popen([f"{folder}/wire", "near", "far", "30", "0.1", "10"]) as wire:
        try:
            far = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", FAR, "far", sys.executable, __file__, *access]
            )
            time.sleep(2)
            run("ip link set near up && ip address add 10.9.0.1/24 dev near")
            run("echo 1 > /proc/sys/net/ipv4/conf/near/route_localnet")
            run(f"ip link set far netns {far.pid}")
            far.wait()
        finally:
            wire.kill()


if sys.argv[1:]:
    write(*sys.argv[1:])
else:
    run("ip link set lo up")
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        compare(folder, cluster)
