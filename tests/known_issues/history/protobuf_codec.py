"""Encodes and decodes protobuf messages that have only varint and length-delimited fields."""

import collections


def encode_varint(number):
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + encode_varint(number >> 7)
    )


def encode_message(*fields):
    """Encodes (field_number, value) pairs, whose values are integers or bytes, as protobuf."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields
    )


def decode_varint(data, offset):
    number = shift = 0
    while data[offset] & 128:
        number, shift, offset = number | (data[offset] & 127) << shift, shift + 7, offset + 1
    return number | data[offset] << shift, offset + 1


def decode_message(data):
    """Returns the values of each field number."""
    fields, offset = collections.defaultdict(list), 0
    while offset < len(data):
        tag, offset = decode_varint(data, offset)
        value, offset = decode_varint(data, offset)
        if tag & 7 == 2:
            value, offset = data[offset : offset + value], offset + value
        fields[tag >> 3].append(value)
    return fields
