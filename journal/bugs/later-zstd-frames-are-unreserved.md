# The later frames of a ZSTD page had no reservation

- **Found by.** A model that read the fix for [decompression windows](unreserved-windows-and-copies.md).
- **Symptom.** A streamed page reserved the window of its first frame, although a later one may have a larger window. No crash was seen, and no writer of such pages is known.
- **Fix.** `ZstdFrameInput` follows the headers of frames and blocks as the decoder reads them, and reserves each frame's window first.
- **Cost.** Three bytes are parsed for each block of up to 128 kB. The time was not measured.
- **Test.** `StreamWindowsTest`, which fails without the fix.
