import http.client
import json
import ssl
from types import SimpleNamespace

import pytest


@pytest.fixture(scope="session")
def ask():
    """One HTTP call to a named gateway, as curl would make it."""

    def call(cluster, gateway, method, path, body=None, token="admin", headers=None):
        section = cluster.config.locate(gateway)[2]
        connection = http.client.HTTPConnection(section.host, section.port, timeout=120)
        if cluster.config.tls:
            trust = ssl.create_default_context(cafile=cluster.folder / "tls" / "ca.pem")
            connection = http.client.HTTPSConnection(section.host, section.port, context=trust)
        token = cluster.token if token == "admin" else token
        headers = ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {})
        try:
            connection.request(
                method, path, json.dumps(body) if isinstance(body, dict) else body, headers
            )
            response = connection.getresponse()
            content = response.read()
        finally:
            connection.close()
        return SimpleNamespace(
            status=response.status,
            content=content,
            json=lambda: json.loads(content),
            headers=response.headers,
            id=response.headers["X-Request-Id"],
        )

    return call
