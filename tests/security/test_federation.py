import contextlib
import functools
import getpass
import re
import ssl
import subprocess
import time

import msgspec
import pytest

from cubelake.config import NodeConfig, TlsConfig, load_config, save_config
from cubelake.deploy import init_federation, read_description
from cubelake.errors import BadRequest, Unauthorized
from cubelake.security import tls, tokens
from cubelake.security.keys import Keys
from cubelake.security.sessions import Tls, _ffi, _lib

HOSTS = """
sites:
  orca:
    gateways: [a.test]
    nodes: [a.test, b.test, {host: b.test, data: /mnt/second, domain: rack-2}]
    catalog: [a.test, b.test, 10.0.0.3]
"""
GATEWAY, NODE = "orca-gateway-a.test", "orca-node-b.test"


def init(folder, text=HOSTS):
    folder.mkdir(exist_ok=True)
    (folder / "hosts.yaml").write_text(text)
    return init_federation(read_description(folder / "hosts.yaml"), folder / "out")


def installed(federation, host):
    """The config as a machine that holds only its own bundle sees it."""
    bundle = federation.bundles[host]
    config = load_config(bundle / "lake.yaml")
    return msgspec.structs.replace(config, tls=TlsConfig(folder=str(bundle / "tls")))


def tls_of(federation, host, name):
    return Tls(tls.TlsFiles.of(installed(federation, host).tls.folder, name))


def shake_hands(client, server, hostname, session=None):
    """Python's own TLS calls ours. Returns the session, with which it could come back."""
    up, down, room = ssl.MemoryBIO(), ssl.MemoryBIO(), memoryview(bytearray(9))
    caller = client.wrap_bio(down, up, server_hostname=hostname, session=session)
    for _ in range(3):
        with contextlib.suppress(ssl.SSLWantReadError):
            caller.do_handshake()
        server.shake_hands(up.read())
        down.write(server.outgoing())
    caller.write(b"hello")
    assert server.decrypt(up.read(), room) == (5, False) and room[:5] == b"hello"
    down.write(server.encrypt(b"hi"))
    assert caller.read() == b"hi"
    return caller.session


def test_a_site_is_new_until_any_machine_says_that_it_was_created(tmp_path):
    init(tmp_path)
    config = installed(init(tmp_path), "a.test")
    assert list(config.new_sites) == ["orca"]
    (fetched := tmp_path / "out" / "installed").mkdir()
    save_config(config, fetched / "b.test.yaml")
    save_config(msgspec.structs.replace(config, new_sites={}), fetched / "a.test.yaml")
    kestrel = "  kestrel: {gateways: [k.test], nodes: [k.test], copies: 1}\n"
    for hosts in HOSTS + kestrel, "sites:\n" + kestrel, HOSTS + kestrel:
        assert list(installed(init(tmp_path, hosts), "k.test").new_sites) == ["kestrel"]


def test_a_bundle_holds_its_own_keys_and_no_others(tmp_path):
    bundle = init(tmp_path).bundles["b.test"]
    names = {NODE, f"{NODE}-2", "orca-catalog-b.test"}
    assert {path.stem for path in bundle.rglob("*.key")} == names
    assert not list(bundle.rglob("token"))
    unit = (bundle / "systemd" / f"cubelake-{NODE}-2.service").read_text()
    assert f"serve /etc/cubelake/lake.yaml {NODE}-2\n" in unit
    assert "RequiresMountsFor=/mnt/second\n" in unit
    for pattern in ("*.key", "*.keys", "secret", "token"):
        assert {path.stat().st_mode & 0o777 for path in tmp_path.rglob(pattern)} == {0o600}


def test_only_a_machine_with_a_gateway_can_sign_tokens(tmp_path):
    bundles = init(tmp_path).bundles
    admin, secret = ((tmp_path / "out" / name).read_bytes() for name in ("token", "secret"))
    on_gateway = (bundles["a.test"] / "secret").read_bytes()
    assert tokens.verify(on_gateway, admin.decode(), time.time()).role == "admin"
    on_storage = [path for path in bundles["b.test"].rglob("*") if path.is_file()]
    assert not any(secret in path.read_bytes() for path in on_storage)
    keys = msgspec.json.decode((bundles["b.test"] / f"{NODE}.keys").read_bytes(), type=Keys)
    assert len(keys) == 2
    for key in keys.values():
        with pytest.raises(Unauthorized):
            tokens.verify(secret, tokens.issue(key, "eve", "admin", lifetime=60), time.time())


def test_a_nodes_certificate_opens_neither_a_gateway_nor_etcd(tmp_path):
    federation = init(tmp_path)
    node = tls.client_context(installed(federation, "b.test"), NODE)
    gateway = tls_of(federation, "a.test", GATEWAY).answering(mutual=True)
    with pytest.raises(ConnectionError, match="verify failed"):
        shake_hands(node, gateway, "a.test")
    session = gateway._connection._ssl
    reason = _lib.X509_verify_cert_error_string(_lib.SSL_get_verify_result(session))
    assert b"purpose" in _ffi.string(reason)


def test_only_members_of_the_federation_pass_mutual_tls(tmp_path):
    ours, theirs = init(tmp_path / "ours"), init(tmp_path / "theirs")
    server = functools.partial(tls_of(ours, "b.test", NODE).answering, mutual=True)
    client = tls.client_context(installed(ours, "a.test"), GATEWAY)
    client.verify_flags |= ssl.VERIFY_X509_STRICT
    shake_hands(client, server(), "b.test")

    authority = ours.bundles["a.test"] / "tls" / "ca.pem"
    analyst = ssl.create_default_context(cafile=authority)
    stranger = tls.client_context(installed(theirs, "a.test"), GATEWAY)
    stranger.load_verify_locations(authority)
    for refused, hostname in [(analyst, "b.test"), (stranger, "b.test"), (client, "a.test")]:
        with pytest.raises((ssl.SSLCertVerificationError, ConnectionError)):
            shake_hands(refused, server(), hostname)
    public = tls_of(ours, "a.test", GATEWAY).answering()
    shake_hands(analyst, public, "a.test")


def test_a_session_of_the_public_port_does_not_open_the_mutual_one(tmp_path):
    """Both have the same keys for tickets, and a resumed session shows no certificate."""
    federation = init(tmp_path)
    gateway = tls_of(federation, "a.test", GATEWAY)
    analyst = ssl.create_default_context(cafile=federation.bundles["a.test"] / "tls" / "ca.pem")
    session = shake_hands(analyst, gateway.answering(), "a.test")
    assert session.has_ticket
    shake_hands(analyst, gateway.answering(), "a.test", session)
    with pytest.raises(ConnectionError):
        shake_hands(analyst, gateway.answering(mutual=True), "a.test", session)


def test_all_that_a_session_has_to_say_itself_goes_before_the_next_bytes(tmp_path):
    """A record stands in for answers to changes of keys, which Python cannot ask for."""
    gateway = tls_of(init(tmp_path), "a.test", GATEWAY)
    caller, server = gateway.calling("a.test"), gateway.answering(mutual=True)
    caller.shake_hands()
    while not server.shake_hands(caller.outgoing()):
        caller.shake_hands(server.outgoing())
    server._connection.sendall(waiting := b"w" * 9000)
    plain, room = bytes(range(256)) * 200, memoryview(bytearray(1 << 16))
    count, ended = caller.decrypt(server.encrypt(plain), room)
    assert not ended and room[:count] == waiting + plain


def test_growing_a_federation_leaves_running_processes_as_they_are(tmp_path):
    before = init(tmp_path)
    secret = (tmp_path / "out" / "secret").read_bytes()
    server = tls_of(before, "b.test", NODE).answering(mutual=True)
    lynx = "sites:\n  lynx: {gateways: [a.test], nodes: [c.test], copies: 1}"
    after = init(tmp_path, HOSTS.replace("sites:", lynx))
    assert after.issued == ["lynx-gateway-a.test", "lynx-node-c.test"]
    assert after.config.sites["orca"] == before.config.sites["orca"]
    assert after.config.sites["lynx"].gateways[0].port == 7406
    assert (after.bundles["a.test"] / "secret").read_bytes() == secret
    newcomer = tls.client_context(installed(after, "a.test"), "lynx-gateway-a.test")
    shake_hands(newcomer, server, "b.test")


def test_a_process_that_moves_gets_a_certificate_for_its_new_host(tmp_path):
    init(tmp_path, HOSTS.replace("[a.test]", "[{host: a.test, name: front}]"))
    moved = init(tmp_path, HOSTS.replace("[a.test]", "[{host: c.test, name: front}]"))
    assert moved.issued == ["front"]
    assert not list(moved.bundles["a.test"].rglob("front.key"))


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("[a.test]", "[../up]", "gateways"),
        ("/mnt/second", "'/mnt/a b'", "data"),
        ("catalog:", "katalog:", "katalog"),
        ("catalog:", "copies: 4\n    catalog:", "3 nodes for 4 copies"),
        ("[a.test]", f"[{{host: a.test, name: {NODE}}}]", "2 processes are named"),
        ("[a.test]", "[{host: a.test, name: ca}]", "authority"),
    ],
)
def test_a_bad_description_names_its_cause(tmp_path, old, new, cause):
    with pytest.raises(BadRequest, match=cause):
        init(tmp_path, HOSTS.replace(old, new))


def test_plain_text_stays_on_loopback(tmp_path):
    secured = init(tmp_path).config
    plain = msgspec.structs.replace(secured, tls=None)
    assert tls.client_context(plain, NODE) is None

    def node(host, bind=None):
        return NodeConfig(name="n", host=host, bind=bind, port=1, data="/d")

    for host in ("127.0.0.2", "::1", "localhost"):
        assert tls.listen_address(plain, node(host)) == host
    for exposed in (node("10.0.0.3"), node("127.0.0.1", "0.0.0.0"), node("localhost.test")):
        assert tls.listen_address(secured, exposed) == (exposed.bind or exposed.host)
        with pytest.raises(BadRequest, match="without TLS"):
            tls.listen_address(plain, exposed)


def test_a_node_that_is_given_a_name_keeps_its_folder(tmp_path):
    def folders(text):
        return [node.data for node in init(tmp_path, text).config.sites["orca"].nodes]

    before = folders(HOSTS)
    named = HOSTS.replace("nodes: [a.test, b.test", "nodes: [a.test, {host: b.test, name: b1}")
    assert folders(named) == folders(named) == before
    assert folders(named.replace("b1", "b2")) == before
    with pytest.raises(BadRequest, match="give each new one its `data`"):
        folders(named.replace("name: b1}", "name: b3}, {host: b.test, name: b4}"))


def names_and_folders(folder, *nodes):
    site = {"gateways": ["a"], "nodes": list(nodes), "catalog": [], "copies": 1}
    made = init(folder, msgspec.yaml.encode({"sites": {"orca": site}}).decode())
    return {n.name.removeprefix("orca-node-"): n.data for n in made.config.sites["orca"].nodes}


def test_a_node_keeps_its_name_when_other_disks_of_its_host_come_and_go(tmp_path):
    one, two, three, four = ({"host": "a", "data": f"/mnt/{n}"} for n in range(1, 5))
    assert list(names_and_folders(tmp_path, one, two, three)) == ["a", "a-2", "a-3"]
    assert names_and_folders(tmp_path, two, three) == {"a-2": "/mnt/2", "a-3": "/mnt/3"}
    grown = names_and_folders(tmp_path, three, four, two)
    assert grown == {"a-3": "/mnt/3", "a-4": "/mnt/4", "a-2": "/mnt/2"}


def test_a_disk_may_be_marked_as_flash(tmp_path):
    node = {"host": "a", "disks": ["/mnt/a", {"data": "/mnt/b", "flash": True}]}
    site = {"gateways": ["a"], "nodes": [node], "catalog": [], "copies": 1}
    made = init(tmp_path, msgspec.yaml.encode({"sites": {"orca": site}}).decode())
    assert [disk.flash for _, _, disk in made.config.disks()] == [False, True]


def test_entries_that_are_alike_do_not_say_which_node_goes(tmp_path):
    before = names_and_folders(tmp_path, "a", "a")
    with pytest.raises(BadRequest, match="give each one that stays its name"):
        names_and_folders(tmp_path, "a")
    kept = {"a-2": before["a-2"]}
    assert names_and_folders(tmp_path, {"host": "a", "name": "orca-node-a-2"}) == kept
    assert names_and_folders(tmp_path, "a") == kept


def test_a_unit_leaves_the_mode_of_an_existing_folder_alone(tmp_path):
    data, user = tmp_path / "data", getpass.getuser()
    bundle = init(tmp_path, f"data: {data}\nuser: {user}" + HOSTS).bundles["a.test"]
    unit = (bundle / "systemd" / "cubelake-orca-node-a.test.service").read_text()
    folder = data / "orca-node-a.test"
    for mode in (0o700, 0o750):
        for command in re.findall(r"ExecStartPre=\+(.*)", unit):
            subprocess.run(command.split(), check=True)
        assert folder.stat().st_mode & 0o777 == mode
        folder.chmod(0o750)
    assert "OOMPolicy=continue\n" in unit


def test_a_gateway_waits_for_the_disk_of_its_catalog(tmp_path):
    site = "{gateways: [{host: a, data: /scratch}], nodes: [a], copies: 1}"
    bundle = init(tmp_path, f"data: /disk\nsites: {{orca: {site}}}").bundles["a"]
    unit = (bundle / "systemd" / "cubelake-orca-gateway-a.service").read_text()
    assert "RequiresMountsFor=/scratch /disk/orca-catalog.sqlite\n" in unit


def catalog_hosts(folder, **site):
    (folder / "hosts.yaml").write_bytes(msgspec.yaml.encode({"sites": {"orca": site}}))
    made = init_federation(read_description(folder / "hosts.yaml"), folder / "out")
    assert bool(made.config.sites["orca"].sqlite) != bool(made.config.sites["orca"].members)
    return "".join(member.host for member in made.config.sites["orca"].members)


@pytest.mark.parametrize(
    ("site", "members"),
    [
        ({"nodes": list("aaabbbccc")}, "abc"),
        ({"nodes": list("bbc")}, "bca"),
        ({"nodes": list("aab")}, ""),
        ({"nodes": list("abc"), "catalog": []}, ""),
        ({"nodes": [{"host": h, "domain": d} for h, d in zip("abcd", "xxyz", strict=True)]}, "acd"),
    ],
)
def test_a_new_site_of_three_machines_gets_etcd(tmp_path, site, members):
    assert catalog_hosts(tmp_path, gateways=["a"], **site) == members


@pytest.mark.parametrize(("first", "members"), [("aab", ""), ("abc", "abc")])
def test_a_site_keeps_the_catalog_that_it_has(tmp_path, first, members):
    catalog_hosts(tmp_path, gateways=["a"], nodes=list(first))
    assert catalog_hosts(tmp_path, gateways=["a"], nodes=list("edbaa")) == members


def test_a_domain_that_one_node_names_is_that_of_its_whole_machine(tmp_path):
    site = init(tmp_path).config.sites["orca"]
    assert [site.domain_of(node) for node in site.nodes] == ["a.test", "rack-2", "rack-2"]


@pytest.mark.parametrize(
    ("old", "new", "rises"),
    [
        ("nodes: [", "nodes: [c.test, ", 0),
        ("sites:", "sites:\n  lynx: {gateways: [c.test], nodes: [c.test], copies: 1}", 0),
        ("orca:", "lynx:", 1),
        ("gateways: [a.test]", "gateways: [b.test]", 1),
        ("nodes: [a.test,", "nodes: [c.test,", 1),
        ("sites:", "sign_in: {issuer: 'https://id.test', client_id: lake, grants: []}\nsites:", 1),
    ],
)
def test_the_revision_rises_with_each_change_that_no_gateway_may_miss(tmp_path, old, new, rises):
    init(tmp_path)
    first, second = (init(tmp_path, HOSTS.replace(old, new)).config.revisions for _ in range(2))
    assert first == second and ("orca" in first) == rises
    # An earlier release, which may still run on some machine, refuses keys that it does not know.
    assert "revisions" not in msgspec.yaml.decode((tmp_path / "out" / "lake.yaml").read_bytes())


def test_a_revision_outlives_a_yaml_tool_and_rises_from_a_restored_folder(tmp_path, monkeypatch):
    init(tmp_path)
    path = tmp_path / "out" / "lake.yaml"
    backup = path.read_bytes()
    for host in "10.0.0.4", "10.0.0.5":
        last = init(tmp_path, HOSTS.replace("[a.test]", f"[{host}]")).config.revisions
    path.write_bytes(msgspec.yaml.encode(msgspec.yaml.decode(path.read_bytes())))
    assert load_config(path).revisions == last

    path.write_bytes(backup)
    later = time.time() + 60
    monkeypatch.setattr(time, "time", lambda: later)
    restored = init(tmp_path, HOSTS.replace("[a.test]", "[10.0.0.6]")).config.revisions
    assert restored["orca"] > last["orca"]


def test_a_node_is_given_another_folder_only_by_name(tmp_path):
    hosts = "sites: {orca: {gateways: [a.test], nodes: [a.test], copies: 1}}"
    before = init(tmp_path, hosts).config
    with pytest.raises(BadRequest, match="would start empty in /srv"):
        init(tmp_path, f"data: /srv\n{hosts}")
    assert load_config(tmp_path / "out" / "lake.yaml") == before
    init(tmp_path, hosts.replace("nodes: [a.test]", "nodes: [{host: a.test, data: /srv/moved}]"))
