"""Objects in S3. The address and the keys come from AWS's usual variables and files."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import PurePosixPath
from typing import Any

import boto3
import botocore.config
from botocore.exceptions import BotoCoreError, ClientError

from cubelake.errors import BadGrib, BadRequest
from cubelake.grib.messages.files import is_hidden

PIECE_BYTES = 1 << 20
CONNECTIONS = 32


@dataclass(frozen=True)
class S3Object:
    bucket: str
    key: str
    size: int
    tag: str  # of the version that was listed. No other is read.
    client: Any = field(compare=False)

    def __str__(self) -> str:
        return f"s3://{self.bucket}/{self.key}"

    def pieces(self, offset: int, length: int) -> Iterator[bytes]:
        if not length:
            return
        span = f"bytes={offset}-{offset + length - 1}"
        try:
            got = self.client.get_object(
                Bucket=self.bucket, Key=self.key, Range=span, IfMatch=self.tag
            )
            with contextlib.closing(got["Body"]) as body:
                yield from body.iter_chunks(PIECE_BYTES)
        except (BotoCoreError, ClientError) as error:
            raise BadGrib(f"cannot read {self}: {error}") from error


def objects_under(address: str) -> list[S3Object]:
    """A prefix means one object or a folder, and not all keys that begin like it."""
    bucket, _, prefix = address.removeprefix("s3://").partition("/")
    folder, found = f"{prefix.rstrip('/')}/".lstrip("/"), []
    try:
        client = _client()
        for page in client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix):
            for one in page.get("Contents", ()):
                key = one["Key"]
                below = map(PurePosixPath, key.removeprefix(folder).split("/"))
                is_inside = key.startswith(folder) and not any(map(is_hidden, below))
                if (key == prefix or is_inside) and not key.endswith("/"):
                    found.append(S3Object(bucket, key, one["Size"], one["ETag"], client))
    except (BotoCoreError, ClientError) as error:
        raise BadRequest(f"cannot list {address}: {error}") from error
    return found


def _client() -> Any:
    """Without any keys, it can still read a public bucket."""
    session = boto3.Session()
    signature = None if session.get_credentials() else botocore.UNSIGNED
    options = botocore.config.Config(signature_version=signature, max_pool_connections=CONNECTIONS)
    return session.client("s3", config=options)
