"""Messages in complex packing with any choice that the format allows. ecCodes makes few."""

import numpy as np

from cubelake.grib.messages.sections import only_field
from tests import gribs


def bits(numbers, widths):
    text = "".join(f"{n:0{w}b}" for n, w in np.broadcast(numbers, widths) if w)
    return np.packbits(np.array(list(text), np.uint8)).tobytes()


def signed(number, octets):
    return (abs(int(number)) | int(number < 0) << 8 * octets - 1).to_bytes(octets)


def section(number, content):
    return (5 + len(content)).to_bytes(4) + bytes([number]) + content


def random_message(rng, cells):
    def upto(*tops):
        return int(rng.integers(rng.choice(tops) + 1))

    present = rng.random(cells) >= rng.choice([0, 0, 0.3, 0.97])
    count, order, marks = int(present.sum()), upto(2), upto(1)
    least_length, step, length_bits = upto(1, 9), 1 + upto(0, 3), 1 + upto(5)
    scaled = rng.integers(0, 1 << length_bits, 4 * cells + 50)
    lengths = least_length + step * scaled
    groups = int(np.searchsorted(lengths.cumsum(), count)) + 1
    scaled, lengths = scaled[:groups], lengths[:groups]
    lengths[-1] -= lengths.sum() - count
    widest = 4 if order == 2 else 16 if order else 31
    least_width, width_bits, reference_bits = upto(0, widest // 2), upto(3), 1 + upto(2, widest - 1)
    widths = rng.integers(0, 1 << width_bits, groups)
    each = np.repeat(least_width + widths, lengths)
    octets = 1 + upto(3)
    starts = np.sort(rng.integers(0, 1 << 8 * octets, order))
    data = b"".join(int(start).to_bytes(octets) for start in starts)
    data += signed(upto(3) - 2, octets) if order else b""
    data += bits(rng.integers(0, 1 << reference_bits, groups), reference_bits)
    data += bits(widths, width_bits) + bits(scaled, length_bits)
    data += bits(rng.integers(0, 1 << each), each)
    reference = rng.choice([0.0, -0.0, 1, 1e-30, 1e30]) * rng.normal(0, 300)
    five = count.to_bytes(4) + (3 if order else 2).to_bytes(2)
    five += np.array(reference, ">f4").tobytes()
    five += b"".join(signed(upto(0, 9, 100) * rng.choice([-1, 1]), 2) for _ in "ED")
    five += bytes([reference_bits, upto(1), 1, marks]) + rng.bytes(8) + groups.to_bytes(4)
    five += bytes([least_width, width_bits]) + least_length.to_bytes(4) + bytes([step])
    five += int(lengths[-1]).to_bytes(4) + bytes([length_bits, *([order, octets] if order else [])])
    six = b"\xff" if present.all() else b"\0" + np.packbits(present).tobytes()
    plain = gribs.message({"Ni": cells, "Nj": 1, "numberOfDataPoints": cells})
    field = only_field(plain)
    head = plain[16 : field.data_offset - len(field.bitmap) - len(field.representation)]
    rest = head + section(5, five) + section(6, six) + section(7, data) + b"7777"
    return plain[:8] + (16 + len(rest)).to_bytes(8) + rest
