"""Reading GRIB: cutting files into fields, naming each field, and decoding it whole."""

from cubelake.grib.codes import decode
from cubelake.grib.messages.files import is_compressed
from cubelake.grib.messages.sections import MAX_MESSAGE_BYTES
from cubelake.grib.messages.splitting import Splitter, locate, scan
from cubelake.grib.naming.headers import (
    describe,
    describe_stored,
    glance,
    identify,
    packing_of,
    peek,
    place,
    recognize,
)
from cubelake.grib.values.validation import validate
from cubelake.grib.writer import FieldWriter
from cubelake.model.arrays import Buffer
