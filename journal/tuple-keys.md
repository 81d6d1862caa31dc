# Tuple key encoding

The first sketch escaped a zero byte in a string as 0x00 0xFF and ended the string with 0x00, as FoundationDB does. That
encoding is ordered but not prefix-free: the bytes of ("a") are a prefix of those of ("a\0b"). A tuple's range then differs
from its byte prefix range, and `Key` would need two kinds of prefix scan, since the command line's keys are plain text.
Choosing the wrong one returns another tuple's rows only for rare strings.

Chosen: escape 0x00 as 0x01 0x01 and 0x01 as 0x01 0x02, so 0x00 only ever ends an element. One prefix range serves both
kinds of key. Random binary elements grow by 2/256 instead of 1/256. The decoder accepts only canonical encodings, which
lets the fuzz test assert that every accepted input encodes back to itself.
