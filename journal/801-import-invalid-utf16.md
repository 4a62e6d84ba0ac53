# 801: Import merged ids with invalid UTF-16

**Found by.** The independent test of the clients.

**Symptom.** Two ids that differed in an unpaired surrogate became one item.

**Cause.** `encoding_rs_io` replaces invalid input with U+FFFD.

**Fix.** `LineDecoder` uses `String::from_utf16`, and the error names the line. Refusing U+FFFD after decoding would
also refuse valid text.

**Cost and limits.** One dependency less. The speed of UTF-16 input was not measured.

**Tests.** `test_utf16_is_decoded_without_replacement`.
